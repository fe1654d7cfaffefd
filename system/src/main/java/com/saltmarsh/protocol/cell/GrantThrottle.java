package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;

/**
 * Detects that a cell's on-demand grants are late, and then limits their rate, because they may be what overloads the
 * leader. A throttled cell cannot tell whether the full rate would be late again, so it retries with exponential backoff.
 */
final class GrantThrottle {
    /** Out of the latest 32 grants. */
    private static final int LATE_GRANT_THRESHOLD = 4;

    private static final long MIN_DURATION_NANOS = 250_000_000;
    private static final long MAX_DURATION_NANOS = 16_000_000_000L;
    private static final long GRANT_INTERVAL_NANOS = 20_000_000;
    private static final int GRANT_BURST_SIZE = 4;

    private final Ticker ticker;
    /** One bit for each of the latest grants, which is set if it was late. */
    private int lateGrantBits;

    private long durationNanos;
    private long endNanos;
    private long nextGrantNanos;

    GrantThrottle(Ticker ticker) {
        this.ticker = ticker;
    }

    boolean isActive() {
        return ticker.getRunningNanos() < endNanos;
    }

    void recordTimelyGrant() {
        lateGrantBits <<= 1;
    }

    void recordLateGrant() {
        lateGrantBits = (lateGrantBits << 1) | 1;
        if (Integer.bitCount(lateGrantBits) < LATE_GRANT_THRESHOLD) {
            return;
        }
        long nowNanos = ticker.getRunningNanos();
        if (!isActive()) {
            boolean recurred =
                    nowNanos - endNanos < durationNanos || Integer.bitCount(lateGrantBits) > Integer.SIZE / 2;
            durationNanos = recurred ? Math.min(4 * durationNanos, MAX_DURATION_NANOS) : MIN_DURATION_NANOS;
        }
        endNanos = nowNanos + durationNanos;
    }

    boolean tryAcquireGrant() {
        if (!isActive()) {
            return true;
        }
        long nowNanos = ticker.getRunningNanos();
        if (nowNanos < nextGrantNanos) {
            return false;
        }
        nextGrantNanos =
                Math.max(nextGrantNanos, nowNanos - GRANT_BURST_SIZE * GRANT_INTERVAL_NANOS) + GRANT_INTERVAL_NANOS;
        return true;
    }
}
