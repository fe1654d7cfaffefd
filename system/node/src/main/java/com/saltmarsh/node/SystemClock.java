package com.saltmarsh.node;

import com.saltmarsh.protocol.Clock;
import java.time.InstantSource;

/** The clocks of the operating system. Epoch time follows every step of the wall clock, also backward. */
public final class SystemClock implements Clock {
    private final InstantSource wallClock;

    public SystemClock() {
        this(InstantSource.system());
    }

    SystemClock(InstantSource wallClock) {
        this.wallClock = wallClock;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
        return wallClock.millis();
    }
}
