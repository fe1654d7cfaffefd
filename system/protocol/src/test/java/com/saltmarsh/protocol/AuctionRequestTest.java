package com.saltmarsh.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bidder applies the timeout and the stored bids of an {@link AuctionRequest}. */
class AuctionRequestTest implements Clock {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int CAMPAIGN_COUNT = 128;
    private static final long TOP_PRICE = 1000;
    private static final NoOffer TIMEOUT = new NoOffer(NoBidReason.TIMEOUT);

    private final RecordingConnection gateway = new RecordingConnection();
    private Bidder bidder;
    private long nowNanos;
    private long sliceMicros;

    /** Each reading takes a millisecond. */
    @Override
    public long getNanos() {
        nowNanos += MILLISECOND_NANOS;
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }

    @BeforeEach
    void startStream() {
        var node = new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "");
        bidder = new Bidder(node, Timeouts.DEFAULT, this, new IndexMatcher(1), _ -> gateway, (_, _) -> {});
        var leader = new RecordingConnection();
        bidder.onMessage(leader, new LeaderAnnouncement(2, 0, 0));
        bidder.onMessage(leader, new StreamAssignment(1, 7, "gateway"));
        for (int index = 0; index < CAMPAIGN_COUNT; index++) {
            var definition = CampaignDefinition.of(CampaignJson.parse("""
                    {"id": "c", "advertiser_id": "a", "budget_micros": 1, "bid_price_micros": %d, "creatives": [
                     {"id": "v%d", "format": "video", "duration_seconds": 15, "mime_type": "video/mp4",
                      "markup": "<VAST version='3.0'/>"}]}""".formatted(TOP_PRICE - index, index)));
            bidder.onMessage(
                    gateway, new CatalogDelta(List.of(new CatalogEntry(index, index + 1, definition)), index + 1));
            bidder.poll();
        }
    }

    @Test
    void endsMatchAtTimeoutAndUndoesItsDebits() {
        sliceMicros = TOP_PRICE;
        assertThat(runAuction(SECOND_NANOS, createRequest(128, "", 0, 2))).isEqualTo(TIMEOUT);

        assertThat(bidder.getRetainedOfferCount()).isZero();
        assertThat(listOffers(createRequest(128, "", 0, 1000)))
                .hasSize(128)
                .filteredOn(Offer::funded)
                .hasSize(1);
    }

    @Test
    void endsMatchAtTmax() {
        assertThat(runAuction(SECOND_NANOS, createRequest(128, "", 2, 1000))).isEqualTo(TIMEOUT);
    }

    @Test
    void skipsRequestThatExpiredBehindEarlierBatch() {
        listOffers(createRequest(128, "", 0, 1000));

        assertThat(runAuction(MILLISECOND_NANOS, createRequest(1, "", 0, 10))).isEqualTo(TIMEOUT);
        assertThat(listOffers(createRequest(1, "", 0, 10))).hasSize(1);
    }

    @Test
    void omitsImpressionWithStoredBid() {
        assertThat(listOffers(createRequest(3, "", 0, 1000, createStoredBid("0", 1))))
                .extracting(Offer::impressionId)
                .containsExactly("1", "2");
    }

    @Test
    void countsStoredBidInItsPod() {
        String pod = "'podid': 1, 'poddedupe': [3], 'maxseq': 2";
        List<Offer> offers = listOffers(createRequest(3, pod, 0, 1000, createStoredBid("2", 1)));

        assertThat(offers).extracting(Offer::impressionId).containsExactly("0");
        assertThat(offers.getFirst().candidates())
                .extracting(Candidate::campaignIndex)
                .containsExactly(1, 2, 3);
    }

    @Test
    void addsNothingToPodWhoseStoredBidHasAnotherRevision() {
        assertThat(runAuction(SECOND_NANOS, createRequest(2, "'podid': 1", 0, 1000, createStoredBid("0", 999))))
                .isEqualTo(new NoOffer(NoBidReason.UNAVAILABLE));
    }

    @Test
    void offersWorkersRankingWithoutParsingTheRequest() {
        sliceMicros = TOP_PRICE;
        var unparsable = new AuctionRequest(ByteRange.wrap(new byte[1]), SECOND_NANOS, List.of(), rankWinnerOnly(1));

        assertThat(listOffers(unparsable)).singleElement().matches(Offer::funded);
    }

    @Test
    void matchesAgainForRunnersUpIfTheSliceCannotFundEveryRankedWinner() {
        sliceMicros = TOP_PRICE;
        List<Offer> offers = listOffers(
                new AuctionRequest(createRequest(2, "", 0, 1000).body(), SECOND_NANOS, List.of(), rankWinnerOnly(2)));

        assertThat(offers).extracting(Offer::funded).containsExactly(true, false);
        assertThat(offers.getLast().candidates()).hasSize(3);
    }

    private static Ranking rankWinnerOnly(int impressionCount) {
        List<Ranking.Impression> impressions = IntStream.range(0, impressionCount)
                .mapToObj(index -> new Ranking.Impression(
                        Integer.toString(index), List.of(new Candidate(0, 1, 0, TOP_PRICE, "")), false))
                .toList();
        return new Ranking("r", 0, impressions, NoBidReason.NO_MATCH, null);
    }

    private static StoredBid createStoredBid(String impressionId, long revision) {
        return new StoredBid(impressionId, new Candidate(0, revision, 0, TOP_PRICE, ""));
    }

    private static AuctionRequest createRequest(
            int impressionCount, String videoFields, int tmaxMillis, int timeoutMillis, StoredBid... storedBids) {
        List<String> impressions = IntStream.range(0, impressionCount)
                .mapToObj(index -> "{'id': %d, 'video': {%s}}".formatted(index, videoFields))
                .toList();
        String body = "{'id': 'r', 'tmax': %d, 'imp': %s}"
                .formatted(tmaxMillis, impressions)
                .replace('\'', '"');
        return new AuctionRequest(
                ByteRange.wrap(body.getBytes(UTF_8)), timeoutMillis * MILLISECOND_NANOS, List.of(storedBids));
    }

    private List<Offer> listOffers(AuctionRequest request) {
        return ((Offers) runAuction(SECOND_NANOS, request)).offers();
    }

    private AuctionReply runAuction(long intervalNanos, AuctionRequest request) {
        var slices = new Amounts();
        slices.add(0, sliceMicros);
        sliceMicros = 0;
        var update = new StreamUpdate(List.of(), slices, new Amounts(), new Amounts(), 0, 0);
        bidder.onMessage(
                gateway, new AuctionBatch(update, 3, 0, intervalNanos, getEpochMillis(), false, List.of(request)));
        return gateway.takeMessages(ReplyBatch.class).getFirst().replies().getFirst();
    }
}
