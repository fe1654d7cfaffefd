package com.saltmarsh.protocol;

import java.time.Duration;

/** Paces periodic work, and measures silence in a time that omits local pauses, so a resumed node accuses no peer. */
public final class Ticker {
    private static final long MAX_STEP_NANOS = 5 * Timeouts.TICK_NANOS;

    private final Clock clock;
    private long lastTickNanos;
    private long runningNanos;

    public Ticker(Clock clock) {
        this.clock = clock;
        this.lastTickNanos = clock.getNanos();
    }

    /** Starts the next tick if it is due. */
    public boolean tryTick() {
        long elapsedNanos = clock.getNanos() - lastTickNanos;
        if (elapsedNanos < Timeouts.TICK_NANOS) {
            return false;
        }
        lastTickNanos += elapsedNanos;
        runningNanos += Math.min(elapsedNanos, MAX_STEP_NANOS);
        return true;
    }

    public long getNanosUntilTick() {
        return Math.max(0, lastTickNanos + Timeouts.TICK_NANOS - clock.getNanos());
    }

    /** Returns how long this node has been running, as of the latest tick. */
    public long getRunningNanos() {
        return runningNanos;
    }

    public boolean hasElapsed(long sinceRunningNanos, Duration duration) {
        return runningNanos - sinceRunningNanos >= duration.toNanos();
    }
}
