package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.OfferId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway's handling of grants that a bidder has requested for the winner of each offer. */
class BidderGrantTest extends PipelineFixture {
    @BeforeEach
    void requestWinner() {
        requestedCount = 1;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void grantFundsItsOfferInEitherOrderWithoutARequestOfTheGateway(boolean isGrantFirst) {
        if (isGrantFirst) {
            receiveGrant(WINNER);
        }
        receiveOffer();
        advanceMillis(1);
        if (!isGrantFirst) {
            receiveGrant(WINNER);
        }
        finishSync();

        assertThat(answers).containsExactly("bid " + WINNER);
        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
    }

    @Test
    void unusedGrantFundsOnlyAnOfferWhoseBiddersRequestIsAnswered() {
        receiveOffer();
        finishSync();
        advanceMillis(10);
        receiveGrant(WINNER);

        receiveOffer();
        finishSync();
        assertThat(answers).containsExactly("budget");

        receiveRefusal(1);
        assertThat(answers).containsExactly("budget", "bid " + WINNER);
    }

    @Test
    void grantWhoseOfferHasNotArrivedFundsNoOtherOffer() {
        pipeline.onGrantReply(createGrantReply(5, WINNER));
        requestedCount = 0;
        receiveOffer();
        finishSync();
        advanceMillis(200);

        assertThat(answers).containsExactly("budget");
        assertThat(unusedGrants.cancelGrants()).isEmpty();
    }

    @Test
    void grantWhoseOfferHasNotArrivedIsDiscardedAtATermSwitch() {
        receiveGrant(WINNER);
        link.tryFollow(leader, new LeaderAnnouncement(2, 0, 0));
        receiveOffer();
        finishSync();
        advanceMillis(6);
        advanceMillis(4);

        assertThat(answers).containsExactly("budget");
        assertThat(leader.takeMessages(GrantBatch.class))
                .as("the ledger may hold the first grant")
                .isEmpty();
    }

    @Test
    void grantForAnOfferThatTheCellFundedIsCancelled() {
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);
        receiveOffer();
        finishSync();
        assertThat(answers).containsExactly("bid " + WINNER);

        receiveGrant(WINNER);
        assertThat(unusedGrants.cancelGrants()).containsExactly(Grant.createCancellation(1, 0, WINNER));
    }

    @Test
    void gatewayAsksOnceForTheCandidatesThatARefusedRequestLacked() {
        receiveOffer();
        receiveRefusal(0);
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);

        receiveRefusal(0);
        advanceMillis(1);
        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
    }

    @Test
    void bidderMayAskOnlyWhileNoRequestIsUnanswered() {
        assertThat(mayBidderAsk()).isTrue();
        receiveOffer();
        assertThat(mayBidderAsk()).isFalse();
        receiveGrant(WINNER);
        assertThat(mayBidderAsk()).isTrue();
    }

    @Test
    void bidderMayNotAskForFiveSecondsAfterALostRequest() {
        receiveOffer();
        advanceMillis(200);
        clock.advanceTime(Duration.ofMillis(4999));
        assertThat(mayBidderAsk()).isFalse();
        clock.advanceTime(Duration.ofMillis(1));
        assertThat(mayBidderAsk()).isTrue();
    }

    private boolean mayBidderAsk() {
        grants.permitBidderRequests(stream, clock.getNanos());
        return stream.grantTimeoutNanos > 0;
    }

    private void receiveRefusal(long sequence) {
        pipeline.onGrantReply(new GrantReply(1, List.of(), List.of(new OfferId(1, sequence))));
        advanceMillis(0);
    }
}
