package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.Words.HIGH_BITS;
import static com.saltmarsh.openrtb.Words.LOW_BITS;

import java.util.HexFormat;

/**
 * The grammar of RFC 8259. Each {@code skip} method validates what starts at an index, and returns the index after it.
 * The text must end with a zero byte and padding. No token contains that byte, so no loop needs a length check.
 */
final class JsonLexer {
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
    private static final int UNICODE_ESCAPE_LENGTH = 6;
    private static final long TRUE_BYTES = 't' | ('r' << 8) | ('u' << 16) | ('e' << 24);
    private static final long NULL_BYTES = 'n' | ('u' << 8) | ('l' << 16) | ('l' << 24);
    private static final long FALSE_BYTES = 'f' | ('a' << 8) | ('l' << 16) | ('s' << 24) | ((long) 'e' << 32);

    /** The text is malformed at {@code index}, and valid before it. */
    static final class SyntaxException extends Exception {
        final int index;

        SyntaxException(int index, String message) {
            super(message, null, false, false);
            this.index = index;
        }
    }

    private JsonLexer() {}

    static int skipWhitespace(byte[] text, int index) {
        return text[index] > ' ' ? index : skipWhitespaceRun(text, index);
    }

    /** Skips the character {@code expected} and the whitespace around it. */
    static int skipSeparator(byte[] text, int start, char expected, String errorMessage) throws SyntaxException {
        int index = skipWhitespace(text, start);
        if (text[index] != expected) {
            throw new SyntaxException(index, errorMessage);
        }
        return skipWhitespace(text, index + 1);
    }

    static int skipColon(byte[] text, int index) throws SyntaxException {
        return skipSeparator(text, index, ':', "expected ':'");
    }

    static int skipComma(byte[] text, int index, boolean isInObject) throws SyntaxException {
        return skipSeparator(text, index, ',', isInObject ? "expected ',' or '}'" : "expected ',' or ']'");
    }

    static void checkFieldName(byte[] text, int index) throws SyntaxException {
        if (text[index] != '"') {
            throw new SyntaxException(index, "expected a field name in double quotes");
        }
    }

    static void checkDepth(int depth, int index) throws SyntaxException {
        if (depth > JsonCursor.MAX_NESTING_DEPTH) {
            throw new SyntaxException(index, "nesting depth exceeds the limit of " + JsonCursor.MAX_NESTING_DEPTH);
        }
    }

    /** Skips a value that is inside {@code outerDepth} containers. */
    static int skipValue(byte[] text, int index, int outerDepth) throws SyntaxException {
        byte first = text[index];
        if (first == '"') {
            return skipBytes(text, index);
        }
        return isContainerStart(first) ? skipContainer(text, index, outerDepth) : skipScalar(text, index);
    }

    static boolean isContainerStart(byte value) {
        return value == '{' || value == '[';
    }

    static int skipScalar(byte[] text, int index) throws SyntaxException {
        byte first = text[index];
        if (first == '"') {
            return skipBytes(text, index);
        }
        return Decimals.isDigit(first) || first == '-' ? skipNumber(text, index) : skipLiteral(text, index);
    }

    /** Returns the index of the next quote, backslash, control byte or non-ASCII byte. */
    static int findSpecialByte(byte[] text, int start) {
        for (int index = start; ; index += Long.BYTES) {
            long flags = flagSpecialBytes(Words.readWord(text, index));
            if (flags != 0) {
                return index + (Long.numberOfTrailingZeros(flags) >>> 3);
            }
        }
    }

    /** Sets the high bit of the first special byte. A borrow can flag the bytes above it too. */
    static long flagSpecialBytes(long word) {
        // XOR with 2 maps the quote to 0x20 and keeps control bytes below it, so one subtraction finds both.
        long quotesAndControls = (word ^ (2 * LOW_BITS)) - 0x21 * LOW_BITS;
        long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
        return (quotesAndControls | backslashes | word) & HIGH_BITS;
    }

    /**
     * Replaces the escape sequences in the content of a skipped string, and returns the content's new end. An unpaired
     * surrogate has no UTF-8 form and becomes {@link JsonCursor#UNPAIRED_SURROGATE}.
     */
    static int decodeInPlace(byte[] text, int start, int end) throws SyntaxException {
        int outputIndex = start;
        int index = start;
        while (index < end) {
            if (text[index] != '\\') {
                checkCodePoint(text, index);
                text[outputIndex++] = text[index++];
            } else if (text[index + 1] != 'u') {
                text[outputIndex++] = (byte) ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(text[index + 1]));
                index += 2;
            } else {
                char first = decodeUnicodeEscape(text, index);
                index += UNICODE_ESCAPE_LENGTH;
                char second = text[index] == '\\' && text[index + 1] == 'u' ? decodeUnicodeEscape(text, index) : 0;
                int codePoint = Character.isSurrogate(first) ? JsonCursor.UNPAIRED_SURROGATE : first;
                if (Character.isSurrogatePair(first, second)) {
                    codePoint = Character.toCodePoint(first, second);
                    index += UNICODE_ESCAPE_LENGTH;
                }
                outputIndex = encodeCodePoint(codePoint, text, outputIndex);
            }
        }
        return outputIndex;
    }

    private static int skipWhitespaceRun(byte[] text, int start) {
        int index = start;
        while (text[index] == ' ' || text[index] == '\n' || text[index] == '\r' || text[index] == '\t') {
            // Indentation is a run of spaces.
            index += 1 + (Long.numberOfTrailingZeros(Words.readWord(text, index + 1) ^ (' ' * LOW_BITS)) >>> 3);
        }
        return index;
    }

    /** Recurses at most {@link JsonCursor#MAX_NESTING_DEPTH} times. */
    private static int skipContainer(byte[] text, int start, int outerDepth) throws SyntaxException {
        checkDepth(outerDepth + 1, start);
        boolean isObject = text[start] == '{';
        char closingBracket = isObject ? '}' : ']';
        int index = skipWhitespace(text, start + 1);
        if (text[index] == closingBracket) {
            return index + 1;
        }
        while (true) {
            if (isObject) {
                checkFieldName(text, index);
                index = skipColon(text, skipBytes(text, index));
            }
            index = skipWhitespace(text, skipValue(text, index, outerDepth + 1));
            if (text[index] == closingBracket) {
                return index + 1;
            }
            index = skipComma(text, index, isObject);
        }
    }

    private static int skipLiteral(byte[] text, int index) throws SyntaxException {
        long prefix = Words.readPrefix(text, index, 4);
        if (prefix == TRUE_BYTES || prefix == NULL_BYTES) {
            return index + 4;
        }
        if (Words.readPrefix(text, index, 5) == FALSE_BYTES) {
            return index + 5;
        }
        throw new SyntaxException(index, "expected a value");
    }

    private static int skipNumber(byte[] text, int start) throws SyntaxException {
        int index = text[start] == '-' ? start + 1 : start;
        index = text[index] == '0' ? index + 1 : skipRequiredDigits(text, index);
        if (text[index] == '.') {
            index = skipRequiredDigits(text, index + 1);
        }
        return (text[index] | 0x20) == 'e' ? skipRequiredDigits(text, Decimals.skipSign(text, index + 1)) : index;
    }

    private static int skipRequiredDigits(byte[] text, int start) throws SyntaxException {
        int index = start;
        while (Decimals.isDigit(text[index])) {
            index++;
        }
        if (index == start) {
            throw new SyntaxException(index, "expected a digit");
        }
        return index;
    }

    private static int skipBytes(byte[] text, int quoteIndex) throws SyntaxException {
        int index = findSpecialByte(text, quoteIndex + 1);
        while (text[index] != '"') {
            index = findSpecialByte(text, text[index] == '\\' ? skipEscape(text, index) : skipMultibyte(text, index));
        }
        return index + 1;
    }

    private static int skipEscape(byte[] text, int start) throws SyntaxException {
        if (text[start + 1] != 'u') {
            if (ESCAPE_LETTERS.indexOf(text[start + 1]) < 0) {
                throw new SyntaxException(start + 1, "invalid escape sequence");
            }
            return start + 2;
        }
        for (int index = start + 2; index < start + UNICODE_ESCAPE_LENGTH; index++) {
            if (!HexFormat.isHexDigit(text[index])) {
                throw new SyntaxException(index, "expected a hexadecimal digit");
            }
        }
        return start + UNICODE_ESCAPE_LENGTH;
    }

    /** Checks only the sequence's structure, because user agents and titles often have surrogates in three bytes. */
    private static int skipMultibyte(byte[] text, int start) throws SyntaxException {
        int length = Integer.numberOfLeadingZeros(~text[start] << 24);
        if (length < 2 || length > 4) {
            throw new SyntaxException(start, length == 0 ? "unescaped control character" : "invalid UTF-8 start byte");
        }
        for (int index = start + 1; index < start + length; index++) {
            if ((text[index] & 0xC0) != 0x80) {
                throw new SyntaxException(index, "invalid UTF-8 continuation byte");
            }
        }
        return start + length;
    }

    /** Refuses the start of an overlong form, of a surrogate, or of a value above U+10FFFF (RFC 3629, section 4). */
    private static void checkCodePoint(byte[] text, int index) throws SyntaxException {
        int prefix = ((text[index] & 0xFF) << 8) | (text[index + 1] & 0xFF);
        if ((prefix >= 0xC000 && prefix < 0xC280)
                || (prefix >= 0xE000 && prefix < 0xE0A0)
                || (prefix >= 0xEDA0 && prefix < 0xEE00)
                || (prefix >= 0xF000 && prefix < 0xF090)
                || prefix >= 0xF490) {
            throw new SyntaxException(index, "invalid UTF-8 sequence");
        }
    }

    private static char decodeUnicodeEscape(byte[] text, int start) {
        int value = 0;
        for (int index = start + 2; index < start + UNICODE_ESCAPE_LENGTH; index++) {
            value = (value << 4) | HexFormat.fromHexDigit(text[index]);
        }
        return (char) value;
    }

    private static int encodeCodePoint(int codePoint, byte[] output, int start) {
        if (codePoint < 0x80) {
            output[start] = (byte) codePoint;
            return start + 1;
        }
        int length = codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
        output[start] = (byte) ((0xFF00 >> length) | (codePoint >> (6 * (length - 1))));
        for (int offset = 1; offset < length; offset++) {
            output[start + offset] = (byte) (0x80 | ((codePoint >> (6 * (length - 1 - offset))) & 0x3F));
        }
        return start + length;
    }
}
