package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bid that waits behind an earlier request of its connection is charged only when it can be written. */
class BlockedResponseTest extends PipelineFixture {
    private boolean isBlocked = true;

    @Override
    public boolean tryUnblockResponse() {
        return !isBlocked;
    }

    @BeforeEach
    void storeBid() {
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);
        finishSync();
        advanceMillis(1);

        assertThat(answers).isEmpty();
        assertThat(logRecords).containsExactly("receipt 0");
    }

    @Test
    void sendsBidOnceUnblocked() {
        isBlocked = false;
        advanceMillis(1);

        assertThat(answers).containsExactly("bid " + WINNER);
        assertThat(logRecords).hasSize(2).doesNotContain("void");
    }

    @Test
    void voidsBidThatIsBlockedAtItsCutoff() {
        advanceMillis((int) (DEADLINE_NANOS / 1_000_000) - 2);
        isBlocked = false;
        advanceMillis(0);

        assertThat(answers).containsExactly("timeout");
        assertThat(logRecords).containsExactly("receipt 0", "void");
    }
}
