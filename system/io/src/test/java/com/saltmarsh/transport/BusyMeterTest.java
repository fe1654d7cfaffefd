package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class BusyMeterTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final BusyMeter meter = new BusyMeter(0);
    private long nowNanos;

    @Test
    void followsTheShareOfTimeWithWork() {
        runIterations(400, 0.3);
        assertThat(meter.getBusyShare()).isCloseTo(0.3, within(0.01));

        runIterations(40, 1);
        assertThat(meter.getBusyShare()).isGreaterThan(0.9);
    }

    @Test
    void oneStallIsNoSaturation() {
        runIterations(400, 0.3);
        runIterations(10, 1);

        assertThat(meter.getBusyShare()).isBetween(0.5, 0.6);
    }

    @Test
    void oneLongWaitEndsSaturation() {
        runIterations(400, 1);

        meter.recordIteration(200 * MILLISECOND_NANOS, nowNanos + 200 * MILLISECOND_NANOS);

        assertThat(meter.getBusyShare()).isLessThan(0.01);
    }

    private void runIterations(int durationMillis, double busyShare) {
        for (int index = 0; index < durationMillis; index++) {
            nowNanos += MILLISECOND_NANOS;
            meter.recordIteration(Math.round((1 - busyShare) * MILLISECOND_NANOS), nowNanos);
        }
    }
}
