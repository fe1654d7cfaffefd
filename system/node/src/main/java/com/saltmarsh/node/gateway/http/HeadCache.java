package com.saltmarsh.node.gateway.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest HTTP/1 heads that one event loop has parsed. A caller's heads usually differ only in the digits of {@code
 * Content-Length}, so a comparison of bytes replaces the parser. Confined to the loop.
 */
final class HeadCache {
    private static final int ENTRY_COUNT = 4;
    private static final int MAX_HEAD_BYTES = 1024;
    private static final int MAX_DIGIT_COUNT = 9;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** A head that was found, and the index after its last byte. */
    record Match(RequestHead head, Persistence persistence, int end) {}

    /** A valid head, whose bytes are {@code prefix}, the digits of its length, and {@code suffix}. */
    private record Entry(byte[] prefix, byte[] suffix, RequestHead head, Persistence persistence) {}

    private final @Nullable Entry[] entries = new Entry[ENTRY_COUNT];
    private int nextIndex;

    /** Remembers the head from {@code start} to {@code end}, whose {@code Content-Length} line ends at {@code lengthEnd}. */
    void addHead(byte[] bytes, int start, int lengthEnd, int end, RequestHead head, Persistence persistence) {
        int digitsStart = lengthEnd;
        while (isDigit(bytes[digitsStart - 1])) {
            digitsStart--;
        }
        if (digitsStart < lengthEnd && end - start <= MAX_HEAD_BYTES) {
            entries[nextIndex] = new Entry(
                    Arrays.copyOfRange(bytes, start, digitsStart),
                    Arrays.copyOfRange(bytes, lengthEnd, end),
                    head,
                    persistence);
            nextIndex = (nextIndex + 1) % ENTRY_COUNT;
        }
    }

    /** Returns null unless the input starts with a whole head that is known. */
    @Nullable
    Match findHead(byte[] bytes, int start, int end) {
        for (Entry entry : entries) {
            if (entry != null && startsWith(bytes, start, end, entry.prefix())) {
                int digitsStart = start + entry.prefix().length;
                int index = digitsStart;
                long length = 0;
                for (; index < Math.min(end, digitsStart + MAX_DIGIT_COUNT) && isDigit(bytes[index]); index++) {
                    length = 10 * length + bytes[index] - '0';
                }
                if (index > digitsStart && startsWith(bytes, index, end, entry.suffix())) {
                    return new Match(
                            entry.head().withContentLength(length), entry.persistence(), index + entry.suffix().length);
                }
            }
        }
        return null;
    }

    /** Takes the same time wherever the bytes differ, because {@code expected} can hold another caller's token. */
    private static boolean startsWith(byte[] bytes, int start, int end, byte[] expected) {
        if (end - start < expected.length) {
            return false;
        }
        long difference = 0;
        int index = 0;
        for (; index + Long.BYTES <= expected.length; index += Long.BYTES) {
            difference |= (long) LONGS.get(bytes, start + index) ^ (long) LONGS.get(expected, index);
        }
        for (; index < expected.length; index++) {
            difference |= bytes[start + index] ^ expected[index];
        }
        return difference == 0;
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }
}
