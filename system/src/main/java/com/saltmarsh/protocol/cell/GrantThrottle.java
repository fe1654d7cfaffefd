package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Ticker;
import java.util.function.BooleanSupplier;

/**
 * Detects that a cell's on-demand grants are late, and then limits their rate, because they may be what overloads the
 * leader. A throttled cell cannot tell whether the full rate would be late again, so it retries with exponential backoff.
 *
 * <p>A stall of the wallet or the gateway makes many grants late at once, and is over when their replies arrive. Grants
 * are therefore sampled when a reply arrives, and all late grants of one sample count as one.
 */
final class GrantThrottle {
    /** Out of the latest 32 grants. */
    private static final int LATE_GRANT_THRESHOLD = 4;

    /** The threshold while most offers need grants. Advances miss a third of such traffic. */
    private static final int BURST_LATE_GRANT_THRESHOLD = 12;

    private static final long MIN_SAMPLE_INTERVAL_NANOS = 5_000_000;
    private static final long MIN_DURATION_NANOS = 250_000_000;
    private static final long MAX_DURATION_NANOS = 16_000_000_000L;
    private static final long GRANT_INTERVAL_NANOS = 20_000_000;
    private static final int GRANT_BURST_SIZE = 4;

    private final Ticker ticker;
    private final Clock clock;
    private final BooleanSupplier isBurst;
    /** One bit for each of the latest grants, which is set if it was late. */
    private int lateGrantBits;

    private int timelyGrantCount;
    private int lateGrantCount;
    private long lastSampleNanos;
    private long durationNanos;
    private long endNanos;
    private long nextGrantNanos;

    GrantThrottle(Ticker ticker, Clock clock, BooleanSupplier isBurst) {
        this.isBurst = isBurst;
        this.ticker = ticker;
        this.clock = clock;
        this.lastSampleNanos = clock.getNanos();
    }

    boolean isActive() {
        return ticker.getRunningNanos() < endNanos;
    }

    /** Returns whether more than one stall has made recent grants late. */
    boolean hasRepeatedLateGrants() {
        return Integer.bitCount(lateGrantBits) > 1;
    }

    void recordTimelyGrant() {
        timelyGrantCount++;
    }

    void recordLateGrant() {
        lateGrantCount++;
    }

    void onWalletReply() {
        int grantCount = timelyGrantCount + lateGrantCount;
        if (grantCount == 0 || clock.getNanos() - lastSampleNanos < MIN_SAMPLE_INTERVAL_NANOS) {
            return;
        }
        int threshold = isBurst.getAsBoolean() ? BURST_LATE_GRANT_THRESHOLD : LATE_GRANT_THRESHOLD;
        if (lateGrantCount * Integer.SIZE < grantCount * threshold) {
            lateGrantBits = grantCount < Integer.SIZE ? lateGrantBits << grantCount : 0;
        } else {
            lateGrantBits = (lateGrantBits << 1) | 1;
            if (Integer.bitCount(lateGrantBits) >= threshold) {
                extendThrottle();
            }
        }
        lastSampleNanos = clock.getNanos();
        timelyGrantCount = 0;
        lateGrantCount = 0;
    }

    private void extendThrottle() {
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
