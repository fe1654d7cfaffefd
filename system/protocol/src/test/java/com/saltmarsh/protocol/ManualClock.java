package com.saltmarsh.protocol;

import java.time.Duration;

/** A clock that only a test advances. */
public final class ManualClock implements Clock {
    private long nanos;

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getEpochMillis() {
        return 1_000_000 + nanos / 1_000_000;
    }

    public void advanceTime(Duration duration) {
        nanos += duration.toNanos();
    }

    /** Advances tick by tick, so that {@code node} does not take the time for a local pause. */
    void runNode(ProtocolNode node, Duration duration) {
        for (long endNanos = nanos + duration.toNanos(); nanos < endNanos; node.poll()) {
            nanos += Timeouts.TICK_NANOS;
        }
    }
}
