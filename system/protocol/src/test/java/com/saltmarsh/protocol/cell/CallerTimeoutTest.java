package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallerTimeoutTest extends PipelineFixture {
    @Override
    public int getTmaxMillis() {
        return 3;
    }

    @Test
    void answersWithinTmaxWhileNoBidderReplies() {
        pipeline.onRequest(new byte[0], clock.getNanos(), this);
        advanceMillis(2);
        assertThat(answers).isEmpty();

        advanceMillis(1);
        assertThat(answers).containsExactly("timeout");
    }
}
