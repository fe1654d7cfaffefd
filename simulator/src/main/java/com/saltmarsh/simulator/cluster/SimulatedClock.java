package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.Clock;
import java.time.Duration;

/** A process's clocks. The monotonic clock has a random origin, so it can be negative. */
public final class SimulatedClock implements Clock {
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final long originNanos;
    private long rateChangeNanos;
    private long offsetNanos;
    private double drift;

    SimulatedClock(Scheduler scheduler, SimulatedNode node) {
        this.node = node;
        this.scheduler = scheduler;
        this.originNanos = scheduler.getRandom().nextLong();
    }

    @Override
    public long getNanos() {
        return originNanos + getElapsedNanos();
    }

    @Override
    public long getEpochMillis() {
        return Scheduler.START_EPOCH_MILLIS + node.wallOffsetMillis + getElapsedNanos() / 1_000_000;
    }

    /** Sets the speed of both clocks: 1 is exact, and 0 stops them, as the suspension of a virtual machine does. */
    public void setRate(double rate) {
        offsetNanos = getElapsedNanos() - scheduler.getNanos();
        rateChangeNanos = scheduler.getNanos();
        drift = rate - 1;
    }

    public void stepWallClock(long deltaMillis) {
        node.wallOffsetMillis += deltaMillis;
    }

    public void advanceBothClocks(Duration duration) {
        offsetNanos += duration.toNanos();
    }

    /** Returns whether the monotonic clock has always been exact. */
    boolean isExact() {
        return drift == 0 && offsetNanos == 0;
    }

    private long getElapsedNanos() {
        return scheduler.getNanos() + offsetNanos + (long) (drift * (double) (scheduler.getNanos() - rateChangeNanos));
    }
}
