package com.saltmarsh.openrtb;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Reads JSON values as exchanges send them: a number may be quoted, a string may be a number, and null means absent.
 * Every method reads the value at the parser's current token.
 */
final class JsonCursor {
    static final int MAX_NUMBER_LENGTH = 100;

    private static final BigDecimal MAX_MAGNITUDE = BigDecimal.valueOf(Long.MAX_VALUE, 3);
    private static final BigDecimal MIN_MAGNITUDE = BigDecimal.valueOf(1, 3);
    private static final int MAX_QUOTED_VALUE_LENGTH = 40;

    private final JsonParser parser;
    private String fieldName = "";
    private boolean isAtEmptyObject;

    JsonCursor(JsonParser parser) {
        this.parser = parser;
    }

    /** Also accepts {@code []} below the root, which is how PHP encodes an empty object. */
    void requireObject() throws IOException, InvalidRequestException {
        if (parser.isExpectedStartObjectToken()) {
            return;
        }
        if (!isArray()) {
            throw createValueError("must be an object");
        }
        JsonStreamContext parent = parser.getParsingContext().getParent();
        if (parent.inRoot() || parser.nextToken() != JsonToken.END_ARRAY) {
            throw createError(parent, "", "must be an object, not an array");
        }
        isAtEmptyObject = true;
    }

    void requireArray() throws IOException, InvalidRequestException {
        if (!isArray()) {
            throw createValueError("must be an array");
        }
    }

    boolean isArray() {
        return parser.isExpectedStartArrayToken();
    }

    /** Moves to the next value of the current object that is not null, or returns false at the object's end. */
    boolean nextField() throws IOException {
        if (isAtEmptyObject) {
            isAtEmptyObject = false;
            return false;
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                fieldName = name;
                return true;
            }
        }
        return false;
    }

    String getFieldName() {
        return fieldName;
    }

    /** Moves to the next element of the current array that is not null, or returns false at the array's end. */
    boolean nextElement() throws IOException {
        JsonToken token = parser.nextToken();
        while (token == JsonToken.VALUE_NULL) {
            token = parser.nextToken();
        }
        return token != JsonToken.END_ARRAY;
    }

    /** Skips a value of any type, and still checks its syntax. */
    void skipValue() throws IOException {
        parser.skipChildren();
    }

    String readString() throws IOException, InvalidRequestException {
        if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.currentToken().isNumeric()) {
            throw createValueError("must be a string");
        }
        return parser.getText();
    }

    boolean readFlag() throws IOException, InvalidRequestException {
        return parser.currentToken().isBoolean() ? parser.getBooleanValue() : readInt() != 0;
    }

    /** Reads a number, truncates its fraction, and clamps it to 32 bits. */
    int readInt() throws IOException, InvalidRequestException {
        if (parser.isExpectedNumberIntToken() && parser.getNumberType() == JsonParser.NumberType.INT) {
            return parser.getIntValue();
        }
        return Math.clamp(readThousandths(RoundingMode.DOWN) / 1000, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** Reads the code of an enumerated value, or returns 0 for a value that is no number. */
    int readEnumCode() throws IOException {
        try {
            return readInt();
        } catch (InvalidRequestException unknownValue) {
            skipValue();
            return 0;
        }
    }

    /** Reads a number, multiplies it by 1,000 without floating point, and clamps it to 64 bits. */
    long readThousandths(RoundingMode rounding) throws IOException, InvalidRequestException {
        BigDecimal value = readDecimal();
        // Rescaling takes time in proportion to the exponent, so 1e999999999 and 1e-999999999 must not reach it.
        if (value.abs().compareTo(MAX_MAGNITUDE) >= 0) {
            return value.signum() * Long.MAX_VALUE;
        }
        if (value.abs().compareTo(MIN_MAGNITUDE) < 0) {
            value = BigDecimal.valueOf(value.signum(), 4);
        }
        return value.movePointRight(3).setScale(0, rounding).longValue();
    }

    InvalidRequestException createValueError(String rule) throws IOException {
        String text = parser.getText();
        return createError(
                "", "value=" + text.substring(0, Math.min(text.length(), MAX_QUOTED_VALUE_LENGTH)) + " " + rule);
    }

    /** Creates an error for the current value, or for its field {@code childName} if that is not empty. */
    InvalidRequestException createError(String childName, String message) {
        return createError(parser.getParsingContext(), childName, message);
    }

    private static InvalidRequestException createError(JsonStreamContext location, String childName, String message) {
        var path = new StringBuilder(childName.isEmpty() ? "" : "." + childName);
        for (JsonStreamContext context = location; context != null; context = context.getParent()) {
            if (context.inArray() && context.hasCurrentIndex()) {
                path.insert(0, "[" + context.getCurrentIndex() + "]");
            } else if (context.hasCurrentName()) {
                path.insert(0, "." + context.getCurrentName());
            }
        }
        path.setLength(Math.min(path.length(), InvalidRequestException.MAX_MESSAGE_LENGTH / 3));
        return new InvalidRequestException((path.isEmpty() ? "request" : path.substring(1)) + ": " + message);
    }

    private BigDecimal readDecimal() throws IOException, InvalidRequestException {
        try {
            if (parser.currentToken().isNumeric()) {
                return parser.getDecimalValue();
            }
            if (parser.hasToken(JsonToken.VALUE_STRING) && parser.getTextLength() <= MAX_NUMBER_LENGTH) {
                String text = parser.getText().strip();
                return text.isEmpty() ? BigDecimal.ZERO : new BigDecimal(text);
            }
        } catch (NumberFormatException e) {
            throw createValueError("must be a decimal number");
        }
        throw createValueError("must be a number");
    }
}
