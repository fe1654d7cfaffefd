package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantThrottleTest {
    private final ManualClock clock = new ManualClock();
    private boolean isBurst;
    private final GrantThrottle throttle = new GrantThrottle(new Ticker(clock), clock, () -> isBurst);

    @Test
    void ignoresLateGrantsWhoseRepliesArriveTogether() {
        clock.advanceTime(Duration.ofMillis(50));
        for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
            receiveReply(10, 0);
        }

        assertThat(throttle.isActive()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "10, 70, true", "10, 71, false"})
    void throttlesAfterFourSamplesWithAnEighthLate(int lateCount, int timelyCount, boolean expected) {
        for (int sampleIndex = 0; sampleIndex < 4; sampleIndex++) {
            assertThat(throttle.isActive()).isFalse();
            clock.advanceTime(Duration.ofMillis(5));
            receiveReply(lateCount, timelyCount);
        }

        assertThat(throttle.isActive()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"11, 0, false", "12, 5, true", "12, 6, false"})
    void throttlesABurstAfterTwelveSamplesWithThreeEighthsLate(int sampleCount, int timelyCount, boolean expected) {
        isBurst = true;
        for (int sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
            clock.advanceTime(Duration.ofMillis(5));
            receiveReply(3, timelyCount);
        }

        assertThat(throttle.isActive()).isEqualTo(expected);
    }

    private void receiveReply(int lateCount, int timelyCount) {
        for (int index = 0; index < lateCount; index++) {
            throttle.recordLateGrant();
        }
        for (int index = 0; index < timelyCount; index++) {
            throttle.recordTimelyGrant();
        }
        throttle.onWalletReply();
    }
}
