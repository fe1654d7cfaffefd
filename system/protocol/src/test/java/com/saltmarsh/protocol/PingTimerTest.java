package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PingTimerTest {
    private final PingTimer timer = new PingTimer();

    @Test
    void pingsAnIdleConnectionOncePerInterval() {
        timer.raiseInterval(PingTimer.computeInterval(432));

        assertThat(IntStream.rangeClosed(0, 21).filter(_ -> timer.runCheck())).containsExactly(7, 14, 21);
    }

    @Test
    void answersAMessageWithAPingOnlyIfNoMessageFollowsWithinOneCheck() {
        timer.raiseInterval(20);
        timer.onMessageReceived();
        assertThat(timer.runCheck()).isFalse();
        timer.onSend();
        timer.onMessageReceived();
        assertThat(timer.runCheck()).isFalse();

        assertThat(timer.runCheck()).isTrue();
        assertThat(timer.runCheck()).isFalse();
    }
}
