package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.NoBidReason;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A bid is charged only if its response could be prepared before the deadline. */
class ResponsePreparationTest extends PipelineFixture {
    private @Nullable AuctionReply refusal;
    private Duration preparationTime = Duration.ZERO;

    @Override
    public @Nullable AuctionReply prepareBids(String requestId, List<Bid> bids) {
        clock.advanceTime(preparationTime);
        return refusal;
    }

    @Override
    public void flushResponse() {
        logRecords.add("flush");
    }

    @Test
    void recordsOutcomeOnlyAfterItsResponseIsWritten() {
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);
        finishSync();

        assertThat(logRecords).hasSize(3).startsWith("receipt 0", "flush").doesNotContain("void");
    }

    @Test
    void voidsBidThatCannotBeRendered() {
        refusal = new AuctionReply.NoOffer(NoBidReason.UNAVAILABLE);
        assertVoidedWithAnswer("unavailable");
    }

    @Test
    void voidsBidOfOversizedResponse() {
        refusal = new AuctionReply.Rejection("too large");
        assertVoidedWithAnswer("too large");
    }

    @Test
    void voidsBidWhoseRenderingPassesTheDeadline() {
        preparationTime = Duration.ofNanos(DEADLINE_NANOS);
        assertVoidedWithAnswer("timeout");
    }

    private void assertVoidedWithAnswer(String expected) {
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);
        finishSync();

        assertThat(answers).containsExactly(expected);
        assertThat(logRecords).containsExactly("receipt 0", "void");
    }
}
