package com.saltmarsh.http;

/**
 * When the headers of a request reached the machine, as values of {@link System#nanoTime}.
 *
 * @param earliestNanos a lower bound, which is normally up to 25 ms early
 * @param estimatedNanos when the kernel last received data on the connection before the headers were read, to within two
 *     of its ticks
 * @param hasLaterData whether that data may have followed the headers, because the unread input was not exactly one TCP segment
 */
public record ArrivalTime(long earliestNanos, long estimatedNanos, boolean hasLaterData) {
    public ArrivalTime(long earliestNanos, long estimatedNanos) {
        this(earliestNanos, estimatedNanos, false);
    }

    public static ArrivalTime createCurrent() {
        long nanos = System.nanoTime();
        return new ArrivalTime(nanos, nanos);
    }
}
