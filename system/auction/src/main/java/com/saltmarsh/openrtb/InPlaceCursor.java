package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.JsonLexer.skipWhitespace;

import com.saltmarsh.openrtb.JsonLexer.SyntaxException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads UTF-8 JSON without allocation. It copies the body into a reused buffer, and decodes strings where they are. */
public final class InPlaceCursor implements JsonCursor {
    private static final long BYTE_ORDER_MARK = 0xBFBBEF;
    private static final int FIELD_COUNT = Field.values().length;

    /** The depth of {@code imp[].pmp.deals[].durfloors[]}, the deepest object that is read. */
    private static final int MAX_SCHEMA_DEPTH = 8;

    /** The caller's bytes, from which errors take their location, because decoding changes {@link #text}. */
    private byte[] body = {};

    private int bodyOffset;
    private int bodyLength;
    private byte[] text = {};
    private int position;
    private int depth;
    private boolean isAtContainerStart;
    private long lastToken;

    /** By depth, the serial number of the open container. */
    private final long[] containerNumbers = new long[MAX_SCHEMA_DEPTH + 1];

    // By depth and field, the container that last had the name, and the index of the name's first byte.
    private final long[] nameContainerNumbers = new long[containerNumbers.length * FIELD_COUNT];
    private final int[] nameIndexes = new int[nameContainerNumbers.length];

    private final IntArrayList supersededNameIndexes = new IntArrayList();
    private long containerCount;

    /**
     * Returns a copy of a document in which each member that a later one supersedes has an unknown name, or null if
     * there is no such member or the document is malformed. Every byte keeps its position.
     */
    byte @Nullable [] hideSupersededMembers(byte[] document, int offset, int length) {
        try {
            openDocument(document, offset, length);
            visitKnownMembers();
        } catch (InvalidRequestException _) {
            return null;
        }
        if (!hasRepeatedName()) {
            return null;
        }
        byte[] copy = Arrays.copyOfRange(document, offset, offset + length);
        supersededNameIndexes.forEach(index -> copy[index] = '#');
        return copy;
    }

    private void visitKnownMembers() throws InvalidRequestException {
        if (depth < MAX_SCHEMA_DEPTH && peekType() == ValueType.OBJECT) {
            enterObject();
            while (nextField() != null) {
                visitKnownMembers();
            }
        } else if (depth < MAX_SCHEMA_DEPTH && peekType() == ValueType.ARRAY) {
            enterArray();
            while (nextElement()) {
                visitKnownMembers();
            }
        } else {
            skipValue();
        }
    }

    @Override
    public boolean hasRepeatedName() {
        return !supersededNameIndexes.isEmpty();
    }

    private void recordName(Field field, int nameIndex) {
        int slot = depth * FIELD_COUNT + field.ordinal();
        if (nameContainerNumbers[slot] == containerNumbers[depth]) {
            supersededNameIndexes.add(nameIndexes[slot]);
        }
        nameContainerNumbers[slot] = containerNumbers[depth];
        nameIndexes[slot] = nameIndex;
    }

    @Override
    public void openDocument(byte[] newBody, int offset, int length) throws InvalidRequestException {
        body = newBody;
        bodyOffset = offset;
        bodyLength = length;
        if (text.length < length + Words.PADDING_BYTES) {
            text = new byte[Math.max(length + Words.PADDING_BYTES, 2 * text.length)];
        }
        System.arraycopy(body, offset, text, 0, length);
        text[length] = 0;
        depth = 0;
        supersededNameIndexes.clear();
        position = skipWhitespace(text, Words.readPrefix(text, 0, 3) == BYTE_ORDER_MARK ? 3 : 0);
        if (position == length) {
            throw createError("", "body is empty");
        }
    }

    @Override
    public void closeDocument() throws InvalidRequestException {
        if (skipWhitespace(text, position) != bodyLength) {
            throw createError("", "malformed JSON: data follows the request object");
        }
    }

    @Override
    public ValueType peekType() {
        return switch (text[position]) {
            case '{' -> ValueType.OBJECT;
            case '[' -> ValueType.ARRAY;
            case '"' -> ValueType.STRING;
            case 't' -> ValueType.TRUE;
            case 'f' -> ValueType.FALSE;
            default -> ValueType.NUMBER;
        };
    }

    @Override
    public void enterObject() throws InvalidRequestException {
        if (text[position] == '[') {
            int closingIndex = skipWhitespace(text, position + 1);
            if (depth == 0 || text[closingIndex] != ']') {
                throw createError("", "must be an object, not an array");
            }
            text[closingIndex] = '}';
        } else if (text[position] != '{') {
            throw createTypeError("must be an object");
        }
        enterContainer();
    }

    @Override
    public void enterArray() throws InvalidRequestException {
        if (text[position] != '[') {
            throw createTypeError("must be an array");
        }
        enterContainer();
    }

    @Override
    public @Nullable Field nextField() throws InvalidRequestException {
        try {
            while (moveToNextMember(/* isInObject= */ true)) {
                JsonLexer.checkFieldName(text, position);
                int nameIndex = position + 1;
                Field field = FieldTable.findField(text, readQuotedString());
                if (field != null) {
                    recordName(field, nameIndex);
                }
                position = JsonLexer.skipColon(text, position);
                if (field != null && text[position] != 'n') {
                    return field;
                }
                position = JsonLexer.skipValue(text, position, depth);
            }
            return null;
        } catch (SyntaxException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public boolean nextElement() throws InvalidRequestException {
        try {
            while (moveToNextMember(/* isInObject= */ false)) {
                if (text[position] != 'n') {
                    return true;
                }
                position = JsonLexer.skipScalar(text, position);
            }
            return false;
        } catch (SyntaxException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public void skipValue() throws InvalidRequestException {
        try {
            position = JsonLexer.skipValue(text, position, depth);
        } catch (SyntaxException exception) {
            throw createSyntaxError(exception);
        }
    }

    @Override
    public long readString() throws InvalidRequestException {
        if (!isAtStringOrNumber()) {
            throw createTypeError("must be a string");
        }
        return readScalar();
    }

    @Override
    public long tryReadDecimal() throws InvalidRequestException {
        if (!isAtStringOrNumber()) {
            skipValue();
            return NOT_A_NUMBER;
        }
        boolean isQuoted = text[position] == '"';
        long span = readScalar();
        return isQuoted && Spans.getLength(span) > MAX_QUOTED_NUMBER_LENGTH
                ? NOT_A_NUMBER
                : Decimals.parseDecimal(text, span);
    }

    @Override
    public long readDecimal() throws InvalidRequestException {
        if (!isAtStringOrNumber()) {
            throw createTypeError("must be a number");
        }
        long value = tryReadDecimal();
        if (value == NOT_A_NUMBER) {
            boolean isTooLong = Spans.getLength(lastToken) > MAX_QUOTED_NUMBER_LENGTH;
            throw createValueError(isTooLong ? "must be a number" : "must be a decimal number");
        }
        return value;
    }

    @Override
    public byte[] getText() {
        return text;
    }

    @Override
    public InvalidRequestException createValueError(String rule) {
        String value = Spans.decodeString(text, lastToken);
        return createError("", InvalidRequestException.describeValue(value, rule));
    }

    @Override
    public InvalidRequestException createError(String childName, String message) {
        return new InvalidRequestException(
                JsonLocations.findPath(body, bodyOffset, bodyOffset + position), childName, message);
    }

    /** Brackets and the first letters of literals are above the quote, the minus sign and the digits. */
    private boolean isAtStringOrNumber() {
        return text[position] <= '9';
    }

    /** The schema is far shallower than the limit on depth, so only skipped values need to check it. */
    private void enterContainer() {
        position++;
        containerNumbers[++depth] = ++containerCount;
        isAtContainerStart = true;
    }

    private boolean moveToNextMember(boolean isInObject) throws SyntaxException {
        int index = skipWhitespace(text, position);
        boolean isFirst = isAtContainerStart;
        isAtContainerStart = false;
        if (text[index] == (isInObject ? '}' : ']')) {
            position = index + 1;
            depth--;
            return false;
        }
        position = isFirst ? index : JsonLexer.skipComma(text, index, isInObject);
        return true;
    }

    private long readScalar() throws InvalidRequestException {
        try {
            int start = position;
            if (text[start] == '"') {
                lastToken = readQuotedString();
            } else {
                position = JsonLexer.skipScalar(text, start);
                lastToken = Spans.createSpan(start, position);
            }
            return lastToken;
        } catch (SyntaxException exception) {
            throw createSyntaxError(exception);
        }
    }

    private long readQuotedString() throws SyntaxException {
        int start = position + 1;
        int end = JsonLexer.findSpecialByte(text, start);
        if (text[end] == '"') {
            position = end + 1;
            return Spans.createSpan(start, end);
        }
        position = JsonLexer.skipScalar(text, position);
        return Spans.createSpan(start, JsonLexer.decodeInPlace(text, end, position - 1));
    }

    private InvalidRequestException createTypeError(String rule) throws InvalidRequestException {
        boolean isContainer = JsonLexer.isContainerStart(text[position]);
        lastToken = isContainer ? Spans.createSpan(position, position + 1) : readScalar();
        return createValueError(rule);
    }

    private InvalidRequestException createSyntaxError(SyntaxException exception) {
        position = exception.index;
        String cause = position == bodyLength ? "Unexpected end of input" : exception.getMessage();
        String location = JsonLocations.describePosition(body, bodyOffset, bodyOffset + position);
        return createError("", "malformed JSON: " + cause + " (" + location + ")");
    }
}
