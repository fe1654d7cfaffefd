package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemClockTest {
    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void followsAStepOfTheWallClock(long stepMillis) {
        var wallMillis = new AtomicLong(1_800_000_000_000L);
        var clock = new SystemClock(() -> Instant.ofEpochMilli(wallMillis.get()));

        long steppedMillis = wallMillis.addAndGet(stepMillis);

        assertThat(clock.getEpochMillis()).isEqualTo(steppedMillis);
    }
}
