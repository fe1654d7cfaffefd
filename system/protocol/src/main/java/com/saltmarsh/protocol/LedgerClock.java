package com.saltmarsh.protocol;

import com.saltmarsh.protocol.model.LedgerTime;

/**
 * A node's estimate of ledger time: the last stamp plus the monotonic time since. It never reads a wall clock. One thread
 * may change it, and any thread may read it.
 */
public final class LedgerClock implements Clock {
    /** A slew changes the clock's rate by a tenth. That exceeds the 8.3% by which chrony can change a monotonic clock. */
    private static final long SLEW_DIVISOR = 10;

    /** The clock had the value {@code micros} at the monotonic time {@code nanos}, and has yet to gain {@code slewMicros}. */
    private record Anchor(long correctionCount, long micros, long nanos, long slewMicros) {
        long getMicros(long nowNanos) {
            long elapsedMicros = Math.max(0, nowNanos - nanos) / 1000;
            long maxSlewMicros = elapsedMicros / SLEW_DIVISOR;
            return micros == 0 ? 0 : micros + elapsedMicros + Math.clamp(slewMicros, -maxSlewMicros, maxSlewMicros);
        }
    }

    private final Clock localClock;
    private volatile Anchor anchor = new Anchor(0, 0, 0, 0);

    public LedgerClock(Clock localClock) {
        this.localClock = localClock;
    }

    @Override
    public long getNanos() {
        return localClock.getNanos();
    }

    /** Returns ledger time, or 0 before the first stamp. */
    @Override
    public long getEpochMillis() {
        return anchor.getMicros(getNanos()) / 1000;
    }

    public LedgerTime getTime() {
        Anchor current = anchor;
        return new LedgerTime(current.correctionCount(), current.getMicros(getNanos()) / 1000);
    }

    /**
     * Moves the estimate by the least amount that makes it consistent with a {@code stamp} that was taken at most {@code
     * maxAgeNanos} ago. A delayed stamp therefore does not set the clock back. A stamp from before a correction is ignored.
     */
    public void synchronize(LedgerTime stamp, long maxAgeNanos) {
        long nowNanos = getNanos();
        long micros = anchor.getMicros(nowNanos);
        long minMicros = stamp.millis() * 1000;
        // The stamp was rounded down to a millisecond.
        long maxMicros = minMicros + 1000 + maxAgeNanos / 1000;
        if (stamp.correctionCount() > anchor.correctionCount()) {
            anchor = new Anchor(stamp.correctionCount(), minMicros, nowNanos, 0);
        } else if (stamp.correctionCount() == anchor.correctionCount() && (micros < minMicros || micros > maxMicros)) {
            anchor = new Anchor(stamp.correctionCount(), Math.clamp(micros, minMicros, maxMicros), nowNanos, 0);
        }
    }

    /** Adopts a {@code stamp} of unknown age as a lower bound. */
    public void advanceTo(LedgerTime stamp) {
        synchronize(stamp, Long.MAX_VALUE);
    }

    /** Gains {@code offsetMillis}, which may be negative, gradually. It replaces the previous slew. */
    public void startSlew(long offsetMillis) {
        if (offsetMillis != 0 || anchor.slewMicros() != 0) {
            long nowNanos = getNanos();
            anchor = new Anchor(anchor.correctionCount(), anchor.getMicros(nowNanos), nowNanos, offsetMillis * 1000);
        }
    }
}
