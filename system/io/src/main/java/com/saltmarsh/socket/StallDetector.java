package com.saltmarsh.socket;

/**
 * Remembers the latest period in which an event loop did not run. The kernel merges a socket's unread segments and keeps
 * the newest timestamp, so bytes with a timestamp inside a stall may have arrived at its start.
 */
public final class StallDetector {
    public static final long TICK_NANOS = 10_000_000;
    private static final long MIN_STALL_NANOS = 2 * TICK_NANOS;

    private long lastTickNanos;
    private long stallStartNanos;
    private long stallEndNanos;

    StallDetector(long nowNanos) {
        lastTickNanos = nowNanos;
        stallStartNanos = nowNanos;
        stallEndNanos = nowNanos;
    }

    /** Returns a detector for a loop that has not been ticking, which takes over this one's history. */
    StallDetector copyDetector() {
        var copy = new StallDetector(lastTickNanos);
        copy.stallStartNanos = stallStartNanos;
        copy.stallEndNanos = stallEndNanos;
        return copy;
    }

    /** Records that the loop runs. A running loop calls this at least every {@link #TICK_NANOS}. */
    void recordTick(long nowNanos) {
        if (nowNanos - lastTickNanos > MIN_STALL_NANOS) {
            stallStartNanos = lastTickNanos;
            stallEndNanos = nowNanos;
        }
        lastTickNanos = nowNanos;
    }

    long getEarliestArrivalNanos(long timestampNanos) {
        boolean isInStall = timestampNanos - stallStartNanos > 0 && timestampNanos - stallEndNanos <= 0;
        return isInStall ? stallStartNanos : timestampNanos;
    }
}
