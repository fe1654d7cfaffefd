package com.saltmarsh.receipt.storage;

/** The epoch milliseconds from {@code fromMillis} up to, and excluding, {@code toMillis}. */
public record TimeRange(long fromMillis, long toMillis) {
    public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public boolean containsTime(long timeMillis) {
        return fromMillis <= timeMillis && timeMillis < toMillis;
    }

    boolean overlapsRange(TimeRange other) {
        return Math.max(fromMillis, other.fromMillis) < Math.min(toMillis, other.toMillis);
    }
}
