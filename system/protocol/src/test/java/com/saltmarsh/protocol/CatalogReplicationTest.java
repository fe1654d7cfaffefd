package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Campaign.Status;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replicates edits from the ledger through gateways to bidders. */
class CatalogReplicationTest {
    private static final int CAMPAIGN_COUNT = 8;
    private static final int LIST_COUNT = 2;

    private final Replica ledger = new Replica();
    private List<Creative> creatives = List.of(createCreative(1, "<b>"));

    /** A catalog that can follow another and be followed, with the index that a bidder would build. */
    private static final class Replica {
        final Catalog catalog = new Catalog();
        final IndexMatcher matcher = new IndexMatcher(1);
        final CatalogDeltaCache cache = new CatalogDeltaCache(2, UnaryOperator.identity());
        final CatalogFollower follower = new CatalogFollower(this::applyChange);
        final Map<Set<CampaignPart>, Integer> countsByOmittedParts = new HashMap<>();

        /** Copies one delta, and returns its encoded size. */
        int copyDelta(Replica source) {
            var connection = new RecordingConnection();
            follower.requestChanges(connection);
            CatalogRequest request =
                    connection.takeMessages(CatalogRequest.class).getFirst();
            if (request.afterVersion() >= source.catalog.getVersion()) {
                return 0;
            }
            byte[] bytes = MessageCodec.INSTANCE.encode(source.cache.getDelta(source.catalog, request));
            follower.onDelta(connection, (CatalogDelta) MessageCodec.INSTANCE.decode(bytes));
            follower.applyEntries(Integer.MAX_VALUE);
            return bytes.length;
        }

        private void applyChange(CatalogEntry change) {
            catalog.applyChange(change);
            catalog.setLedgerVersion(follower.getLedgerVersion());
            matcher.putCampaign(change);
            countsByOmittedParts.merge(change.definition().findOmittedParts(), 1, Integer::sum);
        }
    }

    @Test
    void sendsAPriceEditWithoutTheDomainList() {
        var gateway = new Replica();
        var bidder = new Replica();
        putCampaign(0, Status.ACTIVE, 1000, 0, 5000);
        assertThat(gateway.copyDelta(ledger)).isGreaterThan(1000);
        assertThat(bidder.copyDelta(gateway)).isGreaterThan(1000);

        putCampaign(0, Status.ACTIVE, 2000, 0, 5000);

        assertThat(gateway.copyDelta(ledger)).isBetween(1, 100);
        assertThat(bidder.copyDelta(gateway)).isBetween(1, 100);
        assertThat(listCandidates(bidder.matcher, 0))
                .extracting(Candidate::priceMicros)
                .containsExactly(2000L);
    }

    @Test
    void sendsCreativeEditsAndResumptionsWithoutTheDomainList() {
        var gateway = new Replica();
        var bidder = new Replica();
        putCampaign(0, Status.PAUSED, 1000, 0, 5000);
        gateway.copyDelta(ledger);
        bidder.copyDelta(gateway);

        for (Status status : List.of(Status.ACTIVE, Status.ACTIVE, Status.PAUSED, Status.PAUSED, Status.ACTIVE)) {
            creatives = Stream.concat(Stream.of(createCreative(2, "<b>")), creatives.stream())
                    .toList();
            putCampaign(0, status, 1000, 0, 5000);

            assertThat(gateway.copyDelta(ledger)).isBetween(1, 200);
            assertThat(bidder.copyDelta(gateway)).isBetween(1, 200);
            assertThat(listCandidates(bidder.matcher, 0))
                    .extracting(Candidate::creativeIndex)
                    .isEqualTo(status == Status.ACTIVE ? List.of(creatives.size() - 1) : List.of());
            assertThat(listCandidates(bidder.matcher, 1)).isEmpty();
        }
    }

    @Test
    void sendsATargetingEditWithoutTheMarkup() {
        var gateway = new Replica();
        creatives = List.of(
                createCreative(1, IntStream.range(0, 5000).boxed().toList().toString()));
        putCampaign(0, Status.ACTIVE, 1000, 0, 1);
        assertThat(gateway.copyDelta(ledger)).isGreaterThan(1000);

        putCampaign(0, Status.ACTIVE, 1000, 1, 1);

        assertThat(gateway.copyDelta(ledger)).isBetween(1, 100);
        assertThat(gateway.catalog.getEntry(0).definition().toCampaign(0))
                .isEqualTo(ledger.catalog.getEntry(0).definition().toCampaign(0));
    }

    @Test
    void limitsADeltaByTheListsThatItCarriesOrKeeps() {
        IntStream.range(0, 40).forEach(index -> putCampaign(index, Status.ACTIVE, 1000, 0, 5000));
        var cache = new CatalogDeltaCache(256, UnaryOperator.identity());
        assertThat(cache.getDelta(ledger.catalog, new CatalogRequest(0, 0)).getEntries())
                .hasSize(1);

        IntStream.range(0, 40).forEach(index -> putCampaign(index, Status.ACTIVE, 2000, 0, 5000));

        assertThat(cache.getDelta(ledger.catalog, new CatalogRequest(40, 40)).getEntries())
                .hasSizeBetween(16, 32);
    }

    @Test
    void bidderThatChangesItsGatewayEqualsTheLedgerAtItsVersion() {
        var random = new SplittableRandom(1);
        List<Replica> gateways = Stream.generate(Replica::new).limit(3).toList();
        List<Replica> bidders = Stream.generate(Replica::new).limit(3).toList();
        IntStream.range(0, CAMPAIGN_COUNT).forEach(index -> putCampaign(index, Status.ACTIVE, 1 + index, 0, 1));
        int comparisonCount = 0;
        for (int step = 0; step < 50_000; step++) {
            for (int editCount = random.nextInt(25) == 0 ? random.nextInt(8) : 0; editCount > 0; editCount--) {
                int index = random.nextInt(CAMPAIGN_COUNT);
                Status status = random.nextInt(8) == 0 ? Status.PAUSED : Status.ACTIVE;
                creatives = List.of(
                        createCreative(1 + random.nextInt(2), "<b>"),
                        createCreative(1, random.nextInt(4) == 0 ? "<i>" : "<b>"));
                putCampaign(
                        index, status, 1 + index + CAMPAIGN_COUNT * random.nextLong(9), random.nextInt(LIST_COUNT), 1);
            }
            gateways.get(random.nextInt(gateways.size())).copyDelta(ledger);
            Replica bidder = bidders.get(random.nextInt(bidders.size()));
            if (bidder.copyDelta(gateways.get(random.nextInt(gateways.size()))) > 0
                    && bidder.catalog.getVersion() == ledger.catalog.getVersion()) {
                assertEqualToLedger(bidder);
                comparisonCount++;
            }
        }
        assertThat(comparisonCount).isGreaterThan(1000);
        assertThat(bidders.getFirst().countsByOmittedParts.values()).hasSize(4).allMatch(count -> count > 100);
    }

    private void assertEqualToLedger(Replica bidder) {
        for (int index = 0; index < CAMPAIGN_COUNT; index++) {
            assertThat(bidder.catalog.getEntry(index).definition().toCampaign(0))
                    .isEqualTo(ledger.catalog.getEntry(index).definition().toCampaign(0));
        }
        for (int listIndex = 0; listIndex < LIST_COUNT; listIndex++) {
            assertThat(listCandidates(bidder.matcher, listIndex)).isEqualTo(listCandidates(ledger.matcher, listIndex));
        }
    }

    private static List<Candidate> listCandidates(IndexMatcher matcher, int listIndex) {
        String request =
                "{'id': 'r', 'imp': [{'id': '1', 'banner': {'w': 1, 'h': 1}}], 'site': {'domain': '%d-0.example'}}"
                        .formatted(listIndex);
        matcher.startMatch(TestRequests.parseRequest(request), 0, 0);
        return Stream.generate(matcher::nextCandidate)
                .takeWhile(Objects::nonNull)
                .toList();
    }

    private static Creative createCreative(int width, String markup) {
        return new Creative("c", Creative.Format.BANNER, width, 1, 0, "", markup, "", List.of());
    }

    private void putCampaign(int campaignIndex, Status status, long priceMicros, int listIndex, int domainCount) {
        List<String> domains = IntStream.range(0, domainCount)
                .mapToObj(index -> listIndex + "-" + index + ".example")
                .toList();
        var targeting = new Targeting(List.of(), List.of(), domains, List.of(), List.of());
        ledger.catalog.putDefinition(
                campaignIndex,
                CampaignDefinition.of(new Campaign(
                        "id", "advertiser", status, 1, priceMicros, priceMicros, null, null, targeting, creatives)));
        ledger.matcher.putCampaign(ledger.catalog.getEntry(campaignIndex));
    }
}
