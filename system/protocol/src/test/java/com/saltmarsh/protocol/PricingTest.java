package com.saltmarsh.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.pricing.Candidate;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.PricerExecutor;
import com.saltmarsh.protocol.bidder.PricingResult;
import com.saltmarsh.protocol.bidder.PricingTask;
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
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Offer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bidder with the production index and a pricer. Campaign i bids 3000 - i, and at most 5000. */
class PricingTest implements PricerExecutor, BidPricer {
    private static final int CAMPAIGN_COUNT = 20;
    private static final String OPEN_IMPRESSION = "'video': {}";

    private final ManualClock clock = new ManualClock();
    private final RecordingConnection gateway = new RecordingConnection();
    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private final ArrayDeque<PricingTask> tasks = new ArrayDeque<>();
    private final List<Auction> auctions = new ArrayList<>();
    private Consumer<Candidate> priceSetter = _ -> {};
    private Amounts slices = new Amounts();
    private Amounts refusedPrices = new Amounts();
    private Bidder bidder;

    @Override
    public String getName() {
        return "test";
    }

    @Override
    public void priceAuction(Auction auction) {
        auctions.add(auction);
        auction.impressions().forEach(impression -> impression.candidates().forEach(priceSetter));
    }

    @Override
    public void execute(PricingTask task, Runnable onDone) {
        tasks.add(task);
        jobs.add(() -> {
            while (task.trySelectAuction(clock.getNanos())) {
                task.priceAuction(this, clock, _ -> {});
            }
            onDone.run();
        });
    }

    @BeforeEach
    void startStream() {
        var node = new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "");
        bidder = new Bidder(node, Timeouts.DEFAULT, clock, new IndexMatcher(1), this, _ -> gateway, (_, _) -> {});
        var leader = new RecordingConnection();
        bidder.onMessage(leader, new LeaderAnnouncement(2, 0, 0));
        bidder.onMessage(leader, new StreamAssignment(1, 7, "gateway"));
        for (int index = 0; index < CAMPAIGN_COUNT; index++) {
            putCampaign(new CatalogEntry(index, index + 1, createDefinition(index, "")));
        }
        putCampaign(new CatalogEntry(20, 21, createDefinition(20, "\"deal\"")));
    }

    @Test
    void ranksAndDebitsByThePricersPrices() {
        priceSetter = candidate -> candidate.setPriceMicros(4000 - candidate.getPriceMicros());
        slices.add(15, 1015);

        Offer funded = getOffer(runAuction(OPEN_IMPRESSION));
        Offer unfunded = getOffer(runAuction(OPEN_IMPRESSION));

        assertThat(funded.funded()).isTrue();
        assertThat(formatCandidates(funded)).containsExactly("15 at 1015");
        assertThat(unfunded.funded()).isFalse();
        assertThat(formatCandidates(unfunded)).containsExactly("15 at 1015", "14 at 1014", "13 at 1013");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'video': {}                                                                                |    1 | 5000
            'video': {}, 'bidfloor': 1.5                                                               | 1500 | 5000
            'video': {'mincpmpersec': 0.1}                                                             | 1500 | 5000
            'video': {'podid': 1, 'durfloors': [{'mindur': 10, 'bidfloor': 4}]}                        | 4000 | 5000
            'video': {}, 'pmp': {'private_auction': 1, 'deals': [{'id': 'deal', 'bidfloor': 2}]}          | 2000 | 5000
            'video': {}, 'pmp': {'private_auction': 1, 'deals': [{'id': 'deal', 'bidfloor': 2, 'at': 3}]} | 2000 | 2000
            """)
    void priceOutsideTheFloorAndTheMaximumDeclines(String impression, long minMicros, long maxMicros) {
        for (long priceMicros : new long[] {minMicros, maxMicros}) {
            priceSetter = candidate -> candidate.setPriceMicros(priceMicros);
            assertThat(getOffer(runAuction(impression)).candidates())
                    .allMatch(candidate -> candidate.priceMicros() == priceMicros);
        }
        for (long priceMicros : new long[] {minMicros - 1, maxMicros + 1, Long.MIN_VALUE, Long.MAX_VALUE}) {
            priceSetter = candidate -> candidate.setPriceMicros(priceMicros);
            assertThat(runAuction(impression)).isEqualTo(new NoOffer(NoBidReason.NO_MATCH));
        }
        assertThat(bidder.getCounters().getInvalidPriceCount()).isPositive();
    }

    @Test
    void raisedPriceThatTheWalletHasRefusedIsSkipped() {
        refusedPrices.add(0, 4000);
        priceSetter = candidate -> candidate.setPriceMicros(candidate.getPriceMicros() + 1000);

        assertThat(formatCandidates(getOffer(runAuction(OPEN_IMPRESSION))).getFirst())
                .isEqualTo("1 at 3999");
    }

    @Test
    void pricerSeesTheRequestAndTheIdsOfAnEditedCampaign() {
        putCampaign(new CatalogEntry(0, 22, createDefinition(0, "").withoutParts(Set.of(CampaignPart.CREATIVES))));

        runAuction(OPEN_IMPRESSION);

        Auction auction = auctions.getFirst();
        assertThat(auction.country()).isEqualTo("USA");
        assertThat(auction.segments()).containsExactly("sports");
        assertThat(new String(auction.json(), UTF_8)).contains("\"video\"");
        assertThat(auction.impressions().getFirst().candidates())
                .hasSize(16)
                .first()
                .extracting(Candidate::getTerms)
                .isEqualTo(new Candidate.Terms("c0", "acme", "v0", "", 3000, 1, 5000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'poddedupe': [3]", "'poddedupe': [3], 'poddur': 45", "'poddedupe': [3], 'maxseq': 3"})
    void podSlotsGetTheBestCampaignsThatThePricerKeeps(String rules) {
        priceSetter = candidate -> candidate.setPriceMicros(
                Set.of("c3", "c4").contains(candidate.getTerms().campaignId()) ? 1000 : Candidate.DECLINED);

        assertThat(runPod(3, rules)).containsExactly(List.of("3 at 1000"), List.of("4 at 1000"));
    }

    @Test
    void podRulesHoldForEveryCombinationOfRepricedCandidates() {
        priceSetter = candidate -> candidate.setPriceMicros(4000 - candidate.getPriceMicros());

        assertThat(runPod(3, "'poddedupe': [3], 'poddur': 30"))
                .containsExactly(
                        List.of("15 at 1015", "13 at 1013", "12 at 1012"),
                        List.of("14 at 1014", "11 at 1011", "10 at 1010", "9 at 1009"));
    }

    @Test
    void podWithMoreSlotsThanCandidatesPerSlotIsFilledAsWithoutAPricer() {
        assertThat(runPod(CAMPAIGN_COUNT, "'poddedupe': [3]"))
                .isEqualTo(IntStream.range(0, CAMPAIGN_COUNT)
                        .mapToObj(index -> List.of(index + " at " + (3000 - index)))
                        .toList());
        assertThat(auctions.getFirst().impressions())
                .allSatisfy(impression -> assertThat(impression.candidates())
                        .hasSize(16)
                        .map(candidate -> -candidate.getPriceMicros())
                        .isSorted());
    }

    /** Returns the candidates of each slot that got an offer. */
    private List<List<String>> runPod(int slotCount, String rules) {
        String video = "'video': {'podid': 1, %s}".formatted(rules);
        String slots = IntStream.rangeClosed(2, slotCount)
                .mapToObj(id -> "}, {'id': '%d', %s".formatted(id, video))
                .collect(Collectors.joining("", video, ""));
        return ((Offers) runAuction(slots))
                .offers().stream().map(PricingTest::formatCandidates).toList();
    }

    @Test
    void errorInThePricerCostsOneRequest() {
        priceSetter = _ -> {
            throw new StackOverflowError();
        };
        assertThat(runAuction(OPEN_IMPRESSION)).isEqualTo(new NoOffer(NoBidReason.UNAVAILABLE));

        priceSetter = _ -> {};
        assertThat(runAuction(OPEN_IMPRESSION)).isInstanceOf(Offers.class);
        assertThat(bidder.getCounters().getPricingCount(PricingResult.FAILED)).isEqualTo(1);
    }

    @Test
    void hungPricerDelaysNoReplyPastItsDeadlineAndGetsAtMostTwoTasks() {
        for (int count = 0; count < 4; count++) {
            sendBatch(OPEN_IMPRESSION, /* usesPricer= */ true);
        }
        sendBatch(OPEN_IMPRESSION, /* usesPricer= */ false);
        assertThat(tasks.getFirst().trySelectAuction(clock.getNanos())).isTrue();
        assertThat(bidder.poll()).isLessThanOrEqualTo(9_000_000);
        assertThat(gateway.takeMessages(ReplyBatch.class)).isEmpty();

        clock.advanceTime(Duration.ofMillis(9));
        bidder.poll();

        assertThat(gateway.takeMessages(ReplyBatch.class))
                .map(batch ->
                        batch.replies().getFirst() instanceof NoOffer(NoBidReason reason) ? reason.name() : "offer")
                .containsExactly("TIMEOUT", "UNAVAILABLE", "UNAVAILABLE", "UNAVAILABLE", "offer");
        assertThat(tasks).hasSize(2);
        assertThat(bidder.getRetainedOfferCount()).isEqualTo(1);
        assertThat(bidder.getCounters().getPricingCount(PricingResult.LATE)).isEqualTo(4);
    }

    private static CampaignDefinition createDefinition(int index, String dealIds) {
        return CampaignDefinition.of(CampaignJson.parse("""
                {"id": "c%d", "advertiser_id": "acme", "budget_micros": 1, "bid_price_micros": %d,
                 "max_bid_price_micros": 5000, "targeting": {"deal_ids": [%s]}, "creatives": [
                 {"id": "v%1$d", "format": "video", "duration_seconds": 15, "mime_type": "video/mp4",
                  "markup": "<VAST version='3.0'/>"}]}""".formatted(index, 3000 - index, dealIds)));
    }

    private void putCampaign(CatalogEntry entry) {
        bidder.onMessage(gateway, new CatalogDelta(List.of(entry), entry.revision()));
        bidder.poll();
    }

    private static Offer getOffer(AuctionReply reply) {
        return ((Offers) reply).offers().getFirst();
    }

    private static List<String> formatCandidates(Offer offer) {
        return offer.candidates().stream()
                .map(candidate -> candidate.campaignIndex() + " at " + candidate.priceMicros())
                .toList();
    }

    private AuctionReply runAuction(String impression) {
        sendBatch(impression, /* usesPricer= */ true);
        jobs.remove().run();
        bidder.poll();
        return gateway.takeMessages(ReplyBatch.class).getFirst().replies().getFirst();
    }

    private void sendBatch(String impression, boolean usesPricer) {
        String body = """
                {'id': 'r', 'imp': [{'id': '1', %s}], 'device': {'geo': {'country': 'USA'}},
                 'user': {'data': [{'segment': [{'id': 'sports'}]}]}}""".formatted(impression).replace('\'', '"');
        var request = new AuctionRequest(ByteRange.wrap(body.getBytes(UTF_8)), 9_000_000, List.of());
        var update = new StreamUpdate(List.of(), slices, refusedPrices, new Amounts(), 0, 0);
        slices = new Amounts();
        refusedPrices = new Amounts();
        bidder.onMessage(gateway, new AuctionBatch(update, 3, 0, 0, 0, usesPricer, List.of(request)));
    }
}
