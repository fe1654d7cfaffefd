package com.saltmarsh.protocol;

import java.time.Duration;

/** Paces periodic work, and measures silence in a time that omits local pauses, so a resumed node accuses no peer. */
public final class Ticker {
    /** The longest sleep of an idle node. It exceeds the heartbeat interval, so a bidder ticks when a heartbeat wakes it. */
    public static final long IDLE_INTERVAL_NANOS = Timeouts.HEARTBEAT_NANOS + 2 * Timeouts.TICK_NANOS;

    private static final long DEFAULT_MAX_STEP_NANOS = 5 * Timeouts.TICK_NANOS;

    private final Clock clock;
    private final long maxStepNanos;
    private long lastTickNanos;
    private long dueNanos;
    private long runningNanos;

    public Ticker(Clock clock) {
        this(clock, DEFAULT_MAX_STEP_NANOS);
    }

    /** The time between two ticks that exceeds {@code maxStepNanos} counts as a local pause. */
    public Ticker(Clock clock, long maxStepNanos) {
        this.maxStepNanos = maxStepNanos;
        this.clock = clock;
        this.lastTickNanos = clock.getNanos();
    }

    /** Starts the next tick if it is due. */
    public boolean tryTick() {
        long elapsedNanos = clock.getNanos() - lastTickNanos;
        if (elapsedNanos < Timeouts.TICK_NANOS) {
            return false;
        }
        dueNanos = lastTickNanos + Timeouts.TICK_NANOS;
        lastTickNanos += elapsedNanos;
        runningNanos += Math.min(elapsedNanos, maxStepNanos);
        return true;
    }

    /** Returns when the latest tick was due, which precedes a local pause that delayed it. */
    public long getDueNanos() {
        return dueNanos;
    }

    public long getNanosUntilTick() {
        return getNanosUntilTick(Timeouts.TICK_NANOS);
    }

    /** Returns the delay of a node that skips the ticks within {@code intervalNanos} of the last one. */
    public long getNanosUntilTick(long intervalNanos) {
        return Math.max(0, lastTickNanos + intervalNanos - clock.getNanos());
    }

    /** Returns how long this node has been running, as of the latest tick. */
    public long getRunningNanos() {
        return runningNanos;
    }

    public boolean hasElapsed(long sinceRunningNanos, Duration duration) {
        return runningNanos - sinceRunningNanos >= duration.toNanos();
    }
}
