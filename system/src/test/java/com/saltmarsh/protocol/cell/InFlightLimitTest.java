package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private final InFlightLimit limit = new InFlightLimit(10_000_000);

    @Test
    void fallsToItsMinimumUnderOverloadAndRecovers() {
        recordAnswers(10_000, 9_000_000);
        assertThat(limit.getLimit()).isEqualTo(142);

        recordAnswers(2_000, 3_000_000);
        assertThat(limit.getLimit()).isEqualTo(500);
    }

    @Test
    void staysHighAfterOneStall() {
        recordAnswers(100, 15_000_000);

        assertThat(limit.getLimit()).isGreaterThan(400);
    }

    private void recordAnswers(int count, long latencyNanos) {
        for (int index = 0; index < count; index++) {
            limit.recordAnswer(latencyNanos);
        }
    }
}
