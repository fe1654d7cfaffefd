package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgedRetryTest extends PipelineFixture {
    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        bids.forEach(bid -> answers.add(bid.receipt().impressionId()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auctionsAVoidImpressionAgainAndDiscardsTheLateReplyOfTheFirstBidder(boolean retriesFirstBidder) {
        var hedgeStream = new BidderStream(2, log, WitnessPolicy.NONE, GatewayTuning.create(DEADLINE_NANOS));
        hedgeStream.state = BidderStream.State.READY;
        streams.add(hedgeStream);
        wallet.creditAccount(wallet.getAccount(WINNER), 10 * PRICE);
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), 10 * PRICE);
        pipeline.onRequest(new byte[0], clock.getNanos(), this);
        // A first bidder whose batch leaves late has no backlog, so the router prefers it again.
        if (!retriesFirstBidder) {
            advanceMillis(2);
        }
        advanceMillis(retriesFirstBidder ? 4 : 2);
        receiveOffers(hedgeStream, createOffer(0, "1", WINNER), createOffer(1, "2", RUNNER_UP));
        CellAccount paused = wallet.getAccount(WINNER);
        paused.minFundableRevision = ++paused.revision;
        paused.entry = new CatalogEntry(paused.campaignIndex, paused.revision, paused.entry.definition());
        finishSync();

        receiveOffers(stream, createOffer(0, "1", RUNNER_UP), createOffer(1, "2", RUNNER_UP));
        finishSync();
        assertThat(answers).isEmpty();
        receiveOffers(retriesFirstBidder ? stream : hedgeStream, createOffer(2, "1", RUNNER_UP));
        finishSync();

        assertThat(answers).containsExactlyInAnyOrder("1", "2");
        assertThat(wallet.getAccount(RUNNER_UP).heldMicros).isEqualTo(8 * PRICE);
    }

    private void receiveOffers(BidderStream sender, Offer... offers) {
        if (sender.hasOpenBatch()) {
            sender.sendBatch(clock.getNanos());
        }
        pipeline.onReplies(sender, new ReplyBatch(0, 0, 0, List.of(new Offers("request", 0, List.of(offers)))));
    }

    private static Offer createOffer(long sequence, String impressionId, int campaignIndex) {
        return new Offer(sequence, impressionId, false, 0, List.of(new Candidate(campaignIndex, 1, 0, PRICE, "")));
    }
}
