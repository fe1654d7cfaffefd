package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private final InFlightLimit limit = new InFlightLimit(10_000_000);
    private long nowNanos;

    @Test
    void fallsToItsMinimumUnderOverloadAndRecovers() {
        recordAnswers(10_000, 40_000, 8_000_000);
        assertThat(limit.getLimit()).isEqualTo(142);
        assertThat(limit.isCongested()).isTrue();

        recordAnswers(1_000, 40_000, 9_000_000);
        assertThat(limit.getLimit()).as("after timeouts").isEqualTo(47);
        recordAnswers(1_000, 40_000, 8_000_000);
        assertThat(limit.getLimit()).as("late answers do not raise it").isEqualTo(47);

        recordAnswers(2_000, 20_000, 3_000_000);
        assertThat(limit.getLimit()).isEqualTo(500);
    }

    @Test
    void staysHighAfterOneStall() {
        recordAnswers(2_000, 20_000, 3_000_000);
        recordAnswers(100, 20_000, 15_000_000);

        assertThat(limit.getLimit()).isEqualTo(450);
        assertThat(limit.isCongested()).isFalse();
    }

    @Test
    void ignoresLateAnswersAtALowRate() {
        recordAnswers(10_000, 8_000, 9_000_000);

        assertThat(limit.getLimit()).isEqualTo(500);
    }

    @Test
    void refusesRequestsWithLessTimeThanAnAuctionTakes() {
        recordAnswers(5_000, 40_000, 3_000_000);

        assertThat(limit.isTooLate(2_900_000)).isTrue();
        assertThat(limit.isTooLate(3_100_000)).isFalse();
    }

    @Test
    void admitsNewRequestsAfterAStall() {
        recordAnswers(5_000, 40_000, 400_000_000);

        assertThat(limit.isTooLate(5_000_000)).isFalse();
    }

    @Test
    void triesLateRequestsAtALowRate() {
        recordAnswers(5_000, 8_000, 3_000_000);

        assertThat(limit.isTooLate(1_000_000)).isFalse();
    }

    private void recordAnswers(int count, int requestsPerSecond, long latencyNanos) {
        for (int index = 0; index < count; index++) {
            nowNanos += 1_000_000_000 / requestsPerSecond;
            limit.recordArrival(nowNanos);
            limit.recordAnswer(latencyNanos, latencyNanos);
        }
    }
}
