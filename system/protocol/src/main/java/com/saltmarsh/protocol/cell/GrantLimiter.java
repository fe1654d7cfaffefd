package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;

/**
 * Bounds the rate of a cell's late grant batches, which may be what overloads the leader. Each batch takes a token, and a
 * reply in time for all of its offers refunds two. Timely batches are thus not limited, and the tokens that a stall has taken
 * are back within a few round trips.
 */
final class GrantLimiter {
    private static final long TOKEN_INTERVAL_NANOS = 50_000_000;
    private static final int MAX_SAMPLE_COUNT = 32;
    /** A high share of late grants causes few grants, so it must not last until the next sample. */
    private static final long SAMPLE_TTL_NANOS = 10_000_000_000L;

    private final Clock clock;
    /** The number of batches that a cell can send within one deadline. */
    private final long tokenCapacity;

    /** The time at which the bucket is full. */
    private long bucketFullNanos;

    private double lateShare;
    private int sampleCount;
    private long lastSampleNanos;

    GrantLimiter(Clock clock, long deadlineNanos) {
        this.clock = clock;
        this.bucketFullNanos = clock.getNanos();
        this.tokenCapacity = Math.max(1, deadlineNanos / WalletBatcher.MIN_INTERVAL_NANOS);
    }

    boolean hasToken() {
        return bucketFullNanos - clock.getNanos() <= (tokenCapacity - 1) * TOKEN_INTERVAL_NANOS;
    }

    void takeToken() {
        bucketFullNanos = clock.getNanos() + Math.max(0, bucketFullNanos - clock.getNanos()) + TOKEN_INTERVAL_NANOS;
    }

    void refundTokens() {
        bucketFullNanos -= 2 * TOKEN_INTERVAL_NANOS;
    }

    /** Adds at most one sample in each batch interval, so the replies that a stall releases together count as one. */
    void addSample(boolean isLate) {
        long nowNanos = clock.getNanos();
        if (sampleCount > 0 && nowNanos - lastSampleNanos < WalletBatcher.MIN_INTERVAL_NANOS) {
            return;
        }
        sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
        lateShare += ((isLate ? 1 : 0) - lateShare) / sampleCount;
        lastSampleNanos = nowNanos;
    }

    /** Returns the moving average of the share of needed grants that were late or had no token. */
    int getLatePercent() {
        return clock.getNanos() - lastSampleNanos > SAMPLE_TTL_NANOS ? 0 : (int) Math.round(100 * lateShare);
    }
}
