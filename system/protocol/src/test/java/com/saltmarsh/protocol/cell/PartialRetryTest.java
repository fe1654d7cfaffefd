package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionReply.Rejection;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The winner of impression 1 is paused while its receipt is being stored, and impression 2 has a bid. */
class PartialRetryTest extends PipelineFixture {
    private final RecordingConnection bidder = new RecordingConnection();

    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        bids.forEach(bid -> answers.add(bid.receipt().impressionId()));
    }

    @BeforeEach
    void voidFirstOffer() {
        stream.connection = bidder;
        wallet.creditAccount(wallet.getAccount(WINNER), 10 * PRICE);
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), 10 * PRICE);
        pipeline.onRequest(new byte[0], clock.getNanos(), this);
        receiveOffers(createOffer("1", WINNER), createOffer("2", RUNNER_UP));
        bidder.takeMessages(AuctionBatch.class);
        pauseCampaign(WINNER);
        advanceMillis(2);
        finishSync();
        advanceMillis(0);
    }

    @Test
    void addsRunnerUpToStoredBid() {
        AuctionBatch batch = bidder.takeMessages(AuctionBatch.class).getFirst();
        AuctionRequest request = batch.requests().getFirst();
        assertThat(batch.intervalNanos()).isEqualTo(2_000_000);
        assertThat(request.timeoutNanos()).isEqualTo(7_000_000);
        assertThat(request.storedBids()).containsExactly(new StoredBid("2", createCandidate(RUNNER_UP)));

        receiveOffers(createOffer("1", RUNNER_UP));
        assertThat(answers).isEmpty();
        finishSync();

        assertThat(answers).containsExactlyInAnyOrder("1", "2");
        assertThat(logRecords).containsExactly("receipt 0", "receipt 1", "void", "receipt 1", "sent", "sent");
    }

    @Test
    void sendsStoredBidIfThereIsNoRunnerUp() {
        receiveReply(new NoOffer(NoBidReason.NO_MATCH));
        assertThat(answers).containsExactly("2");
    }

    @Test
    void sendsStoredBidIfSecondAuctionExceedsWorkLimit() {
        receiveReply(new Rejection("work limit"));
        assertThat(answers).containsExactly("2");
    }

    @Test
    void sendsStoredBidAfterLastDispatch() {
        receiveOffers(createOffer("1", WINNER));
        assertThat(answers).isEmpty();
        receiveOffers(createOffer("1", WINNER));
        assertThat(answers).containsExactly("2");
    }

    @Test
    void sendsStoredBidBeforeCutoffIfSecondReceiptIsLate() {
        receiveOffers(createOffer("1", RUNNER_UP));
        advanceMillis(6);
        finishSync();

        assertThat(answers).containsExactly("2");
        assertThat(logRecords).endsWith("receipt 1", "void", "sent");
    }

    @Test
    void voidsStoredBidWhoseCampaignIsPausedMeanwhile() {
        pauseCampaign(RUNNER_UP);
        advanceMillis(6);

        assertThat(answers).containsExactly("budget");
        assertThat(logRecords).endsWith("void", "void");
    }

    @Test
    void voidsStoredBidOnAbort() {
        pipeline.abortRequests();

        assertThat(answers).containsExactly("unavailable");
        assertThat(logRecords).endsWith("void", "void");
    }

    private void pauseCampaign(int campaignIndex) {
        CellAccount account = wallet.getAccount(campaignIndex);
        account.minFundableRevision = ++account.revision;
        account.entry = new CatalogEntry(account.campaignIndex, account.revision, account.entry.definition());
    }

    private void receiveOffers(Offer... offers) {
        receiveReply(new Offers("request", 0, List.of(offers)));
    }

    private void receiveReply(AuctionReply reply) {
        if (stream.hasOpenBatch()) {
            stream.sendBatch(clock.getNanos());
        }
        pipeline.onReplies(stream, new ReplyBatch(0, 0, 0, List.of(reply)));
    }

    private Offer createOffer(String impressionId, int campaignIndex) {
        return new Offer(nextSequence++, impressionId, false, 0, List.of(createCandidate(campaignIndex)));
    }

    private static Candidate createCandidate(int campaignIndex) {
        return new Candidate(campaignIndex, 1, 0, PRICE, "");
    }
}
