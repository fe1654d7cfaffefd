package com.saltmarsh.openrtb;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads text eight bytes at a time. The first byte is the lowest byte of a word. */
public final class Words {
    /** The bytes that must follow the text in its array, so that reading a word needs no length check. */
    public static final int PADDING_BYTES = 24;

    public static final long LOW_BITS = 0x0101010101010101L;
    public static final long HIGH_BITS = 0x8080808080808080L;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle SHORT_VIEW =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    static short readPair(byte[] text, int index) {
        return (short) SHORT_VIEW.get(text, index);
    }

    public static long readWord(byte[] text, int index) {
        return (long) LONG_VIEW.get(text, index);
    }

    /** Reads a word, and clears its bytes after the first {@code length}. */
    public static long readPrefix(byte[] text, int index, int length) {
        // Two shifts, because Java reduces a shift distance of 64 to 0.
        int halfBitCount = 4 * Math.min(length, Long.BYTES);
        return readWord(text, index) & ~(-1L << halfBitCount << halfBitCount);
    }

    public static boolean isAscii(byte[] text, long span) {
        long bits = 0;
        for (int index = Spans.getStart(span), end = Spans.getEnd(span); index < end; index += Long.BYTES) {
            bits |= readPrefix(text, index, end - index);
        }
        return (bits & HIGH_BITS) == 0;
    }

    /** Returns the high bit of each byte that is not an ASCII letter, a digit, or one of {@code -._`}. */
    private static long flagNonNameBytes(long word) {
        long asciiWord = word & ~HIGH_BITS;
        long nameBytes = flagRange(asciiWord, '_', 'z')
                | flagRange(asciiWord, 'A', 'Z')
                | flagRange(asciiWord, '0', '9')
                | flagRange(asciiWord, '-', '.');
        return (~nameBytes | word) & HIGH_BITS;
    }

    /** Returns the index of the first byte from {@code start} that {@link #flagNonNameBytes} flags, or {@code end}. */
    public static int findNameEnd(byte[] text, int start, int end) {
        for (int index = start; index < end; index += Long.BYTES) {
            long flags = flagNonNameBytes(readWord(text, index));
            if (flags != 0) {
                return Math.min(end, index + (Long.numberOfTrailingZeros(flags) >>> 3));
            }
        }
        return end;
    }

    /** Returns the high bit of each byte from {@code min} to {@code max}. All bytes must be ASCII. */
    public static long flagRange(long word, char min, char max) {
        return (word + (0x80 - min) * LOW_BITS) & ~(word + (0x7F - max) * LOW_BITS) & HIGH_BITS;
    }
}
