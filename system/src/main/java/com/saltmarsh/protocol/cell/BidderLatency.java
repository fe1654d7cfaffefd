package com.saltmarsh.protocol.cell;

/**
 * Estimates a bidder's round trip time as the larger of two averages. The recent one reacts to a stall and then decays.
 * The baseline covers seconds, so that a bidder on a slow host does not look fast again. See journal/routing.md.
 */
final class BidderLatency {
    private static final int RECENT_SAMPLE_COUNT = 8;
    private static final int RECENT_DECAY_TICKS = 32;
    private static final int BASELINE_SAMPLE_COUNT = 16;

    /** Corrects a baseline when traffic is too light for probes. */
    private static final int BASELINE_DECAY_TICKS = 1024;

    /** One stall must not exclude a bidder for long, so a sample counts as at most this multiple of the baseline. */
    private static final int MAX_SAMPLE_RATIO = 4;

    /** The limit of a sample while the baseline is near 0. A new bidder's first replies come from cold code. */
    private static final long MIN_SAMPLE_LIMIT_NANOS = 5_000_000;

    private long recentNanos;
    private long baselineNanos;
    private int baselineSampleCount;

    /** The baseline takes one sample per tick, or a single burst would replace it. */
    private boolean isSampledInTick;

    long getEstimateNanos() {
        return Math.max(recentNanos, baselineNanos);
    }

    void recordSample(long latencyNanos, int requestCount) {
        recentNanos += (latencyNanos - recentNanos) * requestCount / (RECENT_SAMPLE_COUNT - 1 + requestCount);
        if (!isSampledInTick) {
            isSampledInTick = true;
            baselineSampleCount = Math.min(baselineSampleCount + 1, BASELINE_SAMPLE_COUNT);
            long limitNanos = Math.max(MAX_SAMPLE_RATIO * baselineNanos, MIN_SAMPLE_LIMIT_NANOS);
            baselineNanos += (Math.min(latencyNanos, limitNanos) - baselineNanos) / baselineSampleCount;
        }
    }

    void onTick() {
        isSampledInTick = false;
        recentNanos -= recentNanos / RECENT_DECAY_TICKS;
        baselineNanos -= baselineNanos / BASELINE_DECAY_TICKS;
    }
}
