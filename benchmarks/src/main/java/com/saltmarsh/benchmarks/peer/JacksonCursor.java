package com.saltmarsh.benchmarks.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.saltmarsh.campaign.JsonErrors;
import com.saltmarsh.openrtb.Field;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.JsonCursor;
import com.saltmarsh.openrtb.Spans;
import com.saltmarsh.openrtb.Words;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads requests with Jackson's streaming API: in the stock peer, and as the oracle for the product's cursor. */
public final class JacksonCursor implements JsonCursor {
    private static final BigDecimal MAX_MAGNITUDE = BigDecimal.valueOf(Long.MAX_VALUE / 10 + 1, EXACT_DECIMAL_COUNT);
    private static final BigDecimal MIN_MAGNITUDE = BigDecimal.valueOf(1, EXACT_DECIMAL_COUNT);
    private static final Map<String, Field> FIELDS_BY_NAME =
            Arrays.stream(Field.values()).collect(Collectors.toMap(Field::getJsonName, field -> field));
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .build();

    private @Nullable JsonParser openParser;
    private boolean isAtEmptyObject;
    private byte[] text = new byte[1024];
    private int textLength;
    private boolean hasRepeatedName;

    /** By depth, the names of the open object. */
    private final List<EnumSet<Field>> seenFields = Stream.generate(() -> EnumSet.noneOf(Field.class))
            .limit(MAX_NESTING_DEPTH)
            .toList();

    @Override
    public void openDocument(byte[] body, int offset, int length) throws InvalidRequestException {
        textLength = 0;
        hasRepeatedName = false;
        isAtEmptyObject = false;
        try {
            openParser = FACTORY.createParser(body, offset, length);
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
        if (nextToken() == null) {
            throw createError("", "body is empty");
        }
    }

    @Override
    public void closeDocument() throws InvalidRequestException {
        try (JsonParser parser = getParser()) {
            if (parser.nextToken() != null) {
                throw createError("", "malformed JSON: data follows the request object");
            }
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public ValueType peekType() {
        return switch (getParser().currentToken()) {
            case START_OBJECT -> ValueType.OBJECT;
            case START_ARRAY -> ValueType.ARRAY;
            case VALUE_STRING -> ValueType.STRING;
            case VALUE_TRUE -> ValueType.TRUE;
            case VALUE_FALSE -> ValueType.FALSE;
            default -> ValueType.NUMBER;
        };
    }

    @Override
    public void enterObject() throws InvalidRequestException {
        if (peekType() == ValueType.OBJECT) {
            getSeenFields().clear();
            return;
        }
        if (peekType() != ValueType.ARRAY) {
            throw createValueError("must be an object");
        }
        JsonStreamContext parent = getParser().getParsingContext().getParent();
        if (parent.inRoot() || nextToken() != JsonToken.END_ARRAY) {
            throw new InvalidRequestException(formatPath(parent), "", "must be an object, not an array");
        }
        isAtEmptyObject = true;
    }

    @Override
    public void enterArray() throws InvalidRequestException {
        if (peekType() != ValueType.ARRAY) {
            throw createValueError("must be an array");
        }
    }

    @Override
    public @Nullable Field nextField() throws InvalidRequestException {
        if (isAtEmptyObject) {
            isAtEmptyObject = false;
            return null;
        }
        try {
            for (String name; (name = getParser().nextFieldName()) != null; ) {
                Field field = FIELDS_BY_NAME.get(name);
                hasRepeatedName |= field != null && !getSeenFields().add(field);
                if (nextToken() != JsonToken.VALUE_NULL && field != null) {
                    return field;
                }
                skipValue();
            }
            return null;
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public boolean hasRepeatedName() {
        return hasRepeatedName;
    }

    private EnumSet<Field> getSeenFields() {
        return seenFields.get(getParser().getParsingContext().getNestingDepth());
    }

    @Override
    public boolean nextElement() throws InvalidRequestException {
        JsonToken token = nextToken();
        while (token == JsonToken.VALUE_NULL) {
            token = nextToken();
        }
        return token != JsonToken.END_ARRAY;
    }

    @Override
    public void skipValue() throws InvalidRequestException {
        try {
            getParser().skipChildren();
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public long readString() throws InvalidRequestException {
        if (peekType() != ValueType.STRING && peekType() != ValueType.NUMBER) {
            throw createValueError("must be a string");
        }
        byte[] bytes = replaceUnpairedSurrogates(readTokenText()).getBytes(UTF_8);
        int start = textLength;
        textLength += bytes.length;
        if (text.length < textLength + Words.PADDING_BYTES) {
            text = Arrays.copyOf(text, 2 * textLength);
        }
        System.arraycopy(bytes, 0, text, start, bytes.length);
        return Spans.createSpan(start, textLength);
    }

    private static String replaceUnpairedSurrogates(String value) {
        for (int index = 0; index < value.length(); index++) {
            if (Character.isSurrogate(value.charAt(index))) {
                return value.replaceAll("\\p{Cs}", String.valueOf(UNPAIRED_SURROGATE));
            }
        }
        return value;
    }

    @Override
    public long tryReadDecimal() throws InvalidRequestException {
        JsonParser parser = getParser();
        try {
            if (parser.isExpectedNumberIntToken() && parser.getNumberType() == JsonParser.NumberType.INT) {
                return parser.getIntValue() * DECIMAL_ONE;
            }
            if (!mayBeNumber()) {
                skipValue();
                return NOT_A_NUMBER;
            }
            String number = readTokenText().strip();
            return number.isEmpty() ? 0 : convertDecimal(new BigDecimal(number));
        } catch (NumberFormatException _) {
            return NOT_A_NUMBER;
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public long readDecimal() throws InvalidRequestException {
        if (!mayBeNumber()) {
            throw createValueError("must be a number");
        }
        long value = tryReadDecimal();
        if (value == NOT_A_NUMBER) {
            throw createValueError("must be a decimal number");
        }
        return value;
    }

    @Override
    public byte[] getText() {
        return text;
    }

    @Override
    public InvalidRequestException createValueError(String rule) {
        try {
            return createError("", InvalidRequestException.describeValue(readTokenText(), rule));
        } catch (InvalidRequestException syntaxError) {
            return syntaxError;
        }
    }

    @Override
    public InvalidRequestException createError(String childName, String message) {
        String path = openParser == null ? "" : formatPath(openParser.getParsingContext());
        return new InvalidRequestException(path, childName, message);
    }

    private JsonParser getParser() {
        return Objects.requireNonNull(openParser);
    }

    private @Nullable JsonToken nextToken() throws InvalidRequestException {
        try {
            return getParser().nextToken();
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    private String readTokenText() throws InvalidRequestException {
        try {
            return getParser().getText();
        } catch (IOException exception) {
            throw createSyntaxError(exception);
        }
    }

    private boolean mayBeNumber() throws InvalidRequestException {
        return peekType() == ValueType.NUMBER
                || (peekType() == ValueType.STRING && readTokenText().length() <= MAX_QUOTED_NUMBER_LENGTH);
    }

    private InvalidRequestException createSyntaxError(IOException exception) {
        String cause = exception instanceof JsonProcessingException jsonException
                ? JsonErrors.describeError(jsonException)
                : exception.getMessage();
        return createError("", "malformed JSON: " + cause);
    }

    private static long convertDecimal(BigDecimal value) {
        // Rescaling takes time in proportion to the exponent, so 1e999999999 and 1e-999999999 must not reach it.
        if (value.abs().compareTo(MAX_MAGNITUDE) >= 0) {
            return value.signum() * Long.MAX_VALUE;
        }
        if (value.abs().compareTo(MIN_MAGNITUDE) < 0) {
            return value.signum();
        }
        BigDecimal truncated = value.setScale(EXACT_DECIMAL_COUNT, RoundingMode.DOWN);
        return 10 * truncated.unscaledValue().longValueExact() + Integer.signum(value.compareTo(truncated));
    }

    private static String formatPath(JsonStreamContext location) {
        var path = new StringBuilder();
        for (JsonStreamContext context = location; context != null; context = context.getParent()) {
            if (context.inArray() && context.hasCurrentIndex()) {
                path.insert(0, "[" + context.getCurrentIndex() + "]");
            } else if (context.hasCurrentName()) {
                path.insert(0, "." + context.getCurrentName());
            }
        }
        return path.toString();
    }
}
