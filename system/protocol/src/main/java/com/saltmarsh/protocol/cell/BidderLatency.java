package com.saltmarsh.protocol.cell;

/**
 * Estimates a bidder's round trip time as the larger of two averages. The recent one reacts to a stall and then decays.
 * The baseline covers half a second, so that a bidder on a slow host does not look fast again. See journal/routing.md.
 */
final class BidderLatency {
    private static final int RECENT_SAMPLE_COUNT = 4;
    private static final int RECENT_DECAY_TICKS = 32;

    /** A sample's weight in the baseline is the share of this time that has passed since the previous one. */
    private static final int BASELINE_TICKS = 32;

    private static final int MAX_SAMPLE_TICKS = BASELINE_TICKS / 4;

    /** Corrects a baseline that gets no samples. */
    private static final int BASELINE_DECAY_TICKS = 1024;

    /** One stall must not exclude a bidder for long, so a sample counts as at most this multiple of the baseline. */
    private static final int MAX_SAMPLE_RATIO = 4;

    /** The limit of a sample while the baseline is near 0. A new bidder's first replies come from cold code. */
    private static final long MIN_SAMPLE_LIMIT_NANOS = 5_000_000;

    private long recentNanos;
    private long baselineNanos;
    private int ticksSinceSample;

    long getEstimateNanos() {
        return Math.max(recentNanos, baselineNanos);
    }

    void recordSample(long latencyNanos) {
        recentNanos += (latencyNanos - recentNanos) / RECENT_SAMPLE_COUNT;
        long limitNanos = Math.max(MAX_SAMPLE_RATIO * baselineNanos, MIN_SAMPLE_LIMIT_NANOS);
        int weight = baselineNanos == 0 ? BASELINE_TICKS : ticksSinceSample;
        baselineNanos += (Math.min(latencyNanos, limitNanos) - baselineNanos) * weight / BASELINE_TICKS;
        ticksSinceSample = 0;
    }

    void onTick() {
        ticksSinceSample = Math.min(ticksSinceSample + 1, MAX_SAMPLE_TICKS);
        recentNanos -= recentNanos / RECENT_DECAY_TICKS;
        baselineNanos -= baselineNanos / BASELINE_DECAY_TICKS;
    }
}
