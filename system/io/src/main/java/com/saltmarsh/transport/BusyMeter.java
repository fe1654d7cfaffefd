package com.saltmarsh.transport;

/**
 * The share of the recent time in which an event loop had work, as opposed to waiting for an event. Unlike CPU time, it
 * reaches 1 for a saturated loop that gets only a part of a CPU. A late wake-up counts as waiting. See
 * journal/admission-by-busy-share.md.
 */
final class BusyMeter {
    /** The share changes once in this period, so that other threads rarely miss it in their caches. */
    private static final long WINDOW_NANOS = 2_000_000;

    /** One stall must not look like saturation, but a sudden overload builds a backlog until the share has risen. */
    private static final double TIME_CONSTANT_NANOS = 20_000_000;

    private long windowStartNanos;
    private long windowIdleNanos;
    private volatile double busyShare;

    BusyMeter(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Records one iteration of the loop, which waited for {@code idleNanos}. Only the loop may call this. */
    void recordIteration(long idleNanos, long nowNanos) {
        windowIdleNanos += idleNanos;
        double windowNanos = (double) (nowNanos - windowStartNanos);
        if (windowNanos >= WINDOW_NANOS) {
            double sample = Math.clamp(1 - (double) windowIdleNanos / windowNanos, 0, 1);
            busyShare = sample + (busyShare - sample) * Math.exp(-windowNanos / TIME_CONSTANT_NANOS);
            windowStartNanos = nowNanos;
            windowIdleNanos = 0;
        }
    }

    /** Returns a value from 0 to 1, as of the loop's last iteration. Any thread may call this. */
    double getBusyShare() {
        return busyShare;
    }
}
