package com.saltmarsh.node;

import com.saltmarsh.protocol.Clock;
import java.util.concurrent.TimeUnit;

/** Epoch time is the wall time at construction plus the monotonic time since, so a clock step has no effect. */
public final class SystemClock implements Clock {
    private final long startEpochMillis = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
        return startEpochMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
