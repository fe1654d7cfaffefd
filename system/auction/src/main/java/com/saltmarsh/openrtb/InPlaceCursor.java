package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.JsonLexer.skipWhitespace;

import com.saltmarsh.openrtb.JsonLexer.SyntaxException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads UTF-8 JSON without allocation. It copies the body into a reused buffer, and decodes strings where they are. */
public final class InPlaceCursor implements JsonCursor {
    private static final long BYTE_ORDER_MARK = 0xBFBBEF;
    private static final short COMMA_AND_QUOTE = ',' | ('"' << 8);
    private static final short QUOTE_AND_COLON = '"' | (':' << 8);
    private static final int FIELD_COUNT = Field.values().length;

    /** An integer of this many digits, times {@link #DECIMAL_ONE}, fits into a {@code long}. */
    private static final int MAX_PLAIN_DIGIT_COUNT = 9;

    /** The depth of {@code imp[].native.request.native.assets[].img.mimes}, the deepest container that is read. */
    private static final int MAX_SCHEMA_DEPTH = 10;

    /** The caller's bytes, from which errors take their location, because decoding changes {@link #text}. */
    private byte[] body = {};

    private int bodyOffset;
    private int bodyLength;
    private byte[] text = {};
    private int position;
    private int depth;
    private long lastToken;

    /** The total length of the earlier documents. An offset is an index plus this, so it is never reused. */
    private long documentOffset;

    /** By depth, the offset of the open container. */
    private final long[] containerOffsets = new long[MAX_SCHEMA_DEPTH + 1];

    /** By depth and field, the offset of the name's last occurrence. */
    private final long[] nameOffsets = new long[containerOffsets.length * FIELD_COUNT];

    private final IntArrayList supersededNameIndexes = new IntArrayList();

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

    private void recordName(int ordinal, int nameIndex) {
        int slot = depth * FIELD_COUNT + ordinal;
        if (nameOffsets[slot] > containerOffsets[depth]) {
            supersededNameIndexes.add((int) (nameOffsets[slot] - documentOffset));
        }
        nameOffsets[slot] = documentOffset + nameIndex;
    }

    @Override
    public void openDocument(byte[] newBody, int offset, int length) throws InvalidRequestException {
        body = newBody;
        bodyOffset = offset;
        documentOffset += bodyLength + 1;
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
        containerOffsets[depth + 1] = documentOffset + position;
        enterContainer('}');
    }

    @Override
    public void enterArray() throws InvalidRequestException {
        if (text[position] != '[') {
            throw createTypeError("must be an array");
        }
        enterContainer(']');
    }

    @Override
    public @Nullable Field nextField() throws InvalidRequestException {
        byte[] bytes = text;
        int index = position;
        try {
            while (true) {
                if (Words.readPair(bytes, index) == COMMA_AND_QUOTE) {
                    index++;
                } else {
                    index = skipWhitespace(bytes, index);
                    if (bytes[index] == '}') {
                        leaveContainer(index);
                        return null;
                    }
                    index = JsonLexer.skipComma(bytes, index, /* isInObject= */ true);
                    JsonLexer.checkFieldName(bytes, index);
                }
                int nameIndex = index + 1;
                long lowWord = Words.readWord(bytes, nameIndex);
                long flags = JsonLexer.flagSpecialBytes(lowWord);
                long highWord = 0;
                int length = 0;
                if (flags != 0) {
                    lowWord &= getBytesBelow(flags);
                } else {
                    highWord = Words.readWord(bytes, nameIndex + Long.BYTES);
                    flags = JsonLexer.flagSpecialBytes(highWord);
                    highWord &= getBytesBelow(flags);
                    length = Long.BYTES;
                }
                length += Long.numberOfTrailingZeros(flags) >>> 3;
                int ordinal;
                if (flags != 0 && Words.readPair(bytes, nameIndex + length) == QUOTE_AND_COLON) {
                    ordinal = FieldTable.findOrdinal(lowWord, highWord, length);
                    index = skipWhitespace(bytes, nameIndex + length + 2);
                } else {
                    position = index;
                    ordinal = FieldTable.findOrdinal(bytes, readQuotedString());
                    index = JsonLexer.skipColon(bytes, position);
                }
                if (ordinal != FieldTable.UNKNOWN) {
                    recordName(ordinal, nameIndex);
                    if (bytes[index] != 'n') {
                        position = index;
                        return FieldTable.FIELDS[ordinal];
                    }
                }
                index = JsonLexer.skipValue(bytes, index, depth);
            }
        } catch (SyntaxException exception) {
            throw createSyntaxError(exception);
        }
    }

    /** Returns a mask of the bytes below the lowest flag. */
    private static long getBytesBelow(long flags) {
        return (flags ^ (flags - 1)) >>> Byte.SIZE;
    }

    @Override
    public boolean nextElement() throws InvalidRequestException {
        byte[] bytes = text;
        int index = position;
        try {
            while (true) {
                index = skipWhitespace(bytes, index);
                if (bytes[index] == ']') {
                    leaveContainer(index);
                    return false;
                }
                index = JsonLexer.skipComma(bytes, index, /* isInObject= */ false);
                if (bytes[index] != 'n') {
                    position = index;
                    return true;
                }
                index = JsonLexer.skipScalar(bytes, index);
            }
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
        byte[] bytes = text;
        int start = position + 1;
        if (bytes[position] == '"') {
            int end = JsonLexer.findSpecialByte(bytes, start);
            if (bytes[end] == '"') {
                position = end + 1;
                lastToken = Spans.createSpan(start, end);
                return lastToken;
            }
        }
        if (!isAtStringOrNumber()) {
            throw createTypeError("must be a string");
        }
        return readScalar();
    }

    @Override
    public long tryReadDecimal() throws InvalidRequestException {
        long value = readPlainDecimal();
        return value == NOT_A_NUMBER ? tryReadAnyDecimal() : value;
    }

    /** Reads a short number without sign or exponent in one pass, or returns {@link #NOT_A_NUMBER} and does not move. */
    private long readPlainDecimal() {
        byte[] bytes = text;
        int start = position;
        int index = start;
        long value = 0;
        byte next = bytes[index];
        for (; Decimals.isDigit(next); next = bytes[++index]) {
            value = 10 * value + next - '0';
        }
        int digitCount = index - start;
        if (digitCount != 1 && (digitCount == 0 || digitCount > MAX_PLAIN_DIGIT_COUNT || bytes[start] == '0')) {
            return NOT_A_NUMBER;
        }
        long unit = DECIMAL_ONE;
        if (next == '.') {
            int pointIndex = index;
            for (next = bytes[++index]; Decimals.isDigit(next); next = bytes[++index]) {
                value = 10 * value + next - '0';
                unit /= 10;
            }
            if (index == pointIndex + 1 || index > pointIndex + 1 + EXACT_DECIMAL_COUNT) {
                return NOT_A_NUMBER;
            }
        }
        if ((next | 0x20) == 'e') {
            return NOT_A_NUMBER;
        }
        position = index;
        lastToken = Spans.createSpan(start, index);
        return value * unit;
    }

    private long tryReadAnyDecimal() throws InvalidRequestException {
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
        long value = readPlainDecimal();
        return value == NOT_A_NUMBER ? readAnyDecimal() : value;
    }

    private long readAnyDecimal() throws InvalidRequestException {
        if (!isAtStringOrNumber()) {
            throw createTypeError("must be a number");
        }
        long value = tryReadAnyDecimal();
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

    /**
     * Writes a comma before the first member, so that every member is read alike. The schema is far shallower than the
     * limit on depth, so only skipped values need to check it.
     */
    private void enterContainer(char closingBracket) {
        byte[] bytes = text;
        int index = skipWhitespace(bytes, position + 1);
        if (bytes[index] != closingBracket) {
            bytes[--index] = ',';
        }
        position = index;
        depth++;
    }

    private void leaveContainer(int bracketIndex) {
        position = bracketIndex + 1;
        depth--;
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
