package com.saltmarsh.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the time at which the request that an event loop is reading reached the machine. The loop polls its sockets
 * between two ticks, so a request that has waited through a pause of the process counts from before that pause. Only
 * that loop may use it.
 */
final class ArrivalClock {
    static final Duration TICK_INTERVAL = Duration.ofMillis(25);

    /** A request on a new connection takes several polls to be accepted and read. */
    private static final int TICK_COUNT = 4;

    private final Queue<Long> tickNanos = new ArrayDeque<>();

    ArrivalClock(long startNanos) {
        tickNanos.add(startNanos);
    }

    void recordTick(long nowNanos) {
        if (tickNanos.size() == TICK_COUNT) {
            tickNanos.remove();
        }
        tickNanos.add(nowNanos);
    }

    long getEarliestArrivalNanos() {
        return tickNanos.element();
    }
}
