package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.JsonCursor.NOT_A_NUMBER;

/** Converts decimal text to the fixed-point form of {@link JsonCursor#tryReadDecimal}, in time linear in its length. */
final class Decimals {
    /** Above the length of any body, so that clamping an exponent to it does not change the result. */
    private static final int MAX_EXPONENT = 100_000_000;

    private Decimals() {}

    /** Accepts the ASCII forms of {@link java.math.BigDecimal} between whitespace. Blank text is 0. */
    static long parseDecimal(byte[] text, long span) {
        int start = Spans.getStart(span);
        int end = Spans.getEnd(span);
        while (start < end && Character.isWhitespace(text[start] & 0xFF)) {
            start++;
        }
        while (start < end && Character.isWhitespace(text[end - 1] & 0xFF)) {
            end--;
        }
        if (start == end) {
            return 0;
        }
        int digitsStart = skipSign(text, start);
        int integerEnd = skipDigits(text, digitsStart, end);
        boolean hasPoint = integerEnd < end && text[integerEnd] == '.';
        int digitsEnd = hasPoint ? skipDigits(text, integerEnd + 1, end) : integerEnd;
        long exponent = digitsEnd == end ? 0 : parseExponent(text, digitsEnd, end);
        if (digitsEnd - digitsStart == (hasPoint ? 1 : 0) || exponent == NOT_A_NUMBER) {
            return NOT_A_NUMBER;
        }
        long exactDigitCount = integerEnd - digitsStart + exponent + JsonCursor.EXACT_DECIMAL_COUNT;
        long magnitude = computeMagnitude(text, digitsStart, digitsEnd, exactDigitCount);
        return text[start] == '-' ? -magnitude : magnitude;
    }

    static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    static int skipSign(byte[] text, int index) {
        return text[index] == '-' || text[index] == '+' ? index + 1 : index;
    }

    private static int skipDigits(byte[] text, int start, int end) {
        int index = start;
        while (index < end && isDigit(text[index])) {
            index++;
        }
        return index;
    }

    private static long parseExponent(byte[] text, int start, int end) {
        int digitsStart = skipSign(text, start + 1);
        if ((text[start] | 0x20) != 'e' || digitsStart >= end || skipDigits(text, digitsStart, end) != end) {
            return NOT_A_NUMBER;
        }
        long exponent = 0;
        for (int index = digitsStart; index < end; index++) {
            exponent = Math.min(10 * exponent + text[index] - '0', MAX_EXPONENT);
        }
        return text[start + 1] == '-' ? -exponent : exponent;
    }

    private static long computeMagnitude(byte[] text, int start, int end, long exactDigitCount) {
        long magnitude = 0;
        long remainingCount = exactDigitCount;
        boolean isInexact = false;
        for (int index = start; index < end; index++) {
            if (text[index] == '.') {
                continue;
            }
            if (remainingCount-- > 0) {
                magnitude = appendDigit(magnitude, text[index] - '0');
            } else {
                isInexact |= text[index] != '0';
            }
        }
        for (; remainingCount > 0 && magnitude != 0 && magnitude != Long.MAX_VALUE; remainingCount--) {
            magnitude = appendDigit(magnitude, 0);
        }
        return appendDigit(magnitude, isInexact ? 1 : 0);
    }

    private static long appendDigit(long magnitude, int digit) {
        long result = 10 * magnitude + digit;
        return magnitude > Long.MAX_VALUE / 10 || result < 0 ? Long.MAX_VALUE : result;
    }
}
