package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarningLimiterTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final WarningLimiter limiter = new WarningLimiter(nowNanos::get);

    @Test
    void admitsEachCauseOncePerIntervalAndCountsTheRest() {
        assertThat(limiter.tryAdmitWarning("version")).hasValue(0);
        assertThat(limiter.tryAdmitWarning("addressee")).hasValue(0);
        nowNanos.set(WarningLimiter.INTERVAL_NANOS - 1);
        assertThat(limiter.tryAdmitWarning("version")).isEmpty();
        assertThat(limiter.tryAdmitWarning("addressee")).isEmpty();

        nowNanos.incrementAndGet();
        assertThat(limiter.tryAdmitWarning("version")).hasValue(2);
    }

    @Test
    void limitsDistinctCauses() {
        assertThat(IntStream.range(0, 1000)
                        .filter(index ->
                                limiter.tryAdmitWarning("cause-" + index).isPresent()))
                .hasSize(WarningLimiter.MAX_CAUSES_PER_INTERVAL);
    }
}
