package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Timeouts;

/**
 * Detects a witness that misses the deadline repeatedly. A leaky bucket counts its overdue ticks, and leaks 5% of all ticks.
 * The witness is slow from an excess of 250 ms until 5 s after its last overdue tick.
 */
final class SlowWitnessDetector {
    private static final long MAX_SCORE = 5_000_000_000L / Timeouts.TICK_NANOS;
    private static final long SCORE_PER_OVERDUE_TICK = 20;

    /** One reply counts as overdue for at most this long, so that a single stall cannot fill the bucket. */
    private static final long MAX_OVERDUE_NANOS = 100_000_000;

    private long score;
    private boolean isSlow;

    /** The bidder last reached the witness while the gateway did not, so the delay is on the gateway's link. */
    boolean isRelayed;

    /** {@code overdueNanos} is the age of the witness's oldest outstanding reply, minus the deadline. */
    void onTick(long overdueNanos) {
        if (overdueNanos >= 0 && overdueNanos < MAX_OVERDUE_NANOS) {
            score = isSlow ? MAX_SCORE : Math.min(MAX_SCORE, score + SCORE_PER_OVERDUE_TICK);
        } else {
            score = Math.max(0, score - 1);
        }
        isSlow = isSlow ? score > 0 : score == MAX_SCORE;
    }

    /** Returns whether the witness was overdue recently. */
    boolean isSuspect() {
        return score > 0;
    }

    boolean isSlow() {
        return isSlow;
    }
}
