package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An offer's grant and the sync of its receipt overlap. */
class PredictedReceiptTest extends PipelineFixture {
    @Test
    void bidsWhenTheGrantFollowsTheSync() {
        receiveOffer();
        finishSync();
        advanceMillis(8);
        assertThat(answers).isEmpty();

        receiveGrant(WINNER);

        assertThat(answers).containsExactly("bid 0");
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    @Test
    void sendsTheFundedBidWhenTheGrantOfAnotherImpressionIsLate() {
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);
        pipeline.onRequest(new byte[0], clock.getNanos(), this);
        stream.sendBatch(clock.getNanos());
        pipeline.onReplies(
                stream,
                new ReplyBatch(0, 0, 0, List.of(new Offers("request", 0, List.of(createOffer(), createOffer())))));
        finishSync();

        clock.advanceTime(Duration.ofNanos(8_600_000));
        advanceMillis(0);

        assertThat(answers).containsExactly("bid 0");
    }

    @Test
    void awaitsTheBiddersGrantAfterTheExhaustionThatItCauses() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        var exhaustionChanges = new Amounts();
        exhaustionChanges.add(WINNER, 1);
        wallet.applyNotice(new BudgetNotice(new Amounts(), exhaustionChanges, false));
        requestedCount = 1;

        receiveOffer();
        receiveGrant(WINNER);
        finishSync();

        assertThat(answers).containsExactly("bid 0");
    }

    @Test
    void sendsNoBidForACampaignThatIsEndedDuringTheSync() {
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);
        receiveOffer();
        var ended =
                new CatalogEntry(WINNER, 2, new CampaignDefinition("c0", PRICE, PRICE, 1, new byte[0], new byte[0]));
        supersededEntries.setTime(clock.getEpochMillis());
        supersededEntries.supersedeEntry(wallet.getAccount(WINNER), ended);
        wallet.putCampaign(ended);

        finishSync();

        assertThat(logRecords).containsExactly("receipt 0", "void");
    }

    @Test
    void bidsWhenTheSyncFollowsTheGrant() {
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);
        assertThat(answers).isEmpty();

        finishSync();

        assertThat(answers).containsExactly("bid 0");
        assertThat(logRecords).containsExactly("receipt 0", "sent");
    }

    @Test
    void replacesAPredictionThatFailsDuringItsSync() {
        receiveOffer();
        advanceMillis(0);
        long predictedPosition = logPosition;
        receiveGrant(RUNNER_UP);
        assertThat(logRecords).containsExactly("receipt 0", "void", "receipt 1");
        log.onSynced(predictedPosition);
        pipeline.onLogSynced();
        advanceMillis(0);
        assertThat(answers).isEmpty();

        finishSync();

        assertThat(answers).containsExactly("bid 1");
        assertThat(logRecords).containsExactly("receipt 0", "void", "receipt 1", "sent");
    }

    @Test
    void requestsAGrantWithinATmaxFarBelowTheDeadline() {
        tmaxMillis = 1;
        receiveOffer();
        finishSync();
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);

        receiveGrant(WINNER);
        assertThat(answers).containsExactly("bid 0");
    }

    @Test
    void fallsBackInTimeToStoreTheRunnerUp() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        receiveOffer();
        finishSync();
        clock.advanceTime(Duration.ofNanos(8_600_000));
        advanceMillis(0);
        finishSync();
        advanceMillis(1);

        assertThat(answers).containsExactly("bid 1");
    }

    @Test
    void keepsTheGrantOfAnOfferWhoseSyncTimesOut() {
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);

        advanceMillis(9);

        assertThat(answers).containsExactly("timeout");
        assertThat(wallet.getAccount(WINNER).unusedGrantMicros).isEqualTo(PRICE);
    }
}
