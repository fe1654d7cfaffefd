package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A span is a range of array indexes, packed into a {@code long} so that it needs no object. */
public final class Spans {
    public static final long EMPTY = 0;

    private Spans() {}

    /** Returns the span from {@code start} to the exclusive {@code end}. Every empty span is {@link #EMPTY}. */
    public static long createSpan(int start, int end) {
        return start == end ? EMPTY : ((long) start << Integer.SIZE) | end;
    }

    public static int getStart(long span) {
        return (int) (span >>> Integer.SIZE);
    }

    public static int getEnd(long span) {
        return (int) span;
    }

    public static int getLength(long span) {
        return getEnd(span) - getStart(span);
    }

    public static String decodeString(byte[] text, long span) {
        return span == EMPTY ? "" : new String(text, getStart(span), getLength(span), UTF_8);
    }
}
