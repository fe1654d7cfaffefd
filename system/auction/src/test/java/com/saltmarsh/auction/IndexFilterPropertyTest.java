package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.auction.BruteForceMatcher.Match;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.TestRequests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Compares the index with a scan that evaluates every campaign. The inputs reach each filter and price order: long
 * lists, more values than a signature has bits, seats, fixed prices, and floors that depend on a video's duration.
 */
class IndexFilterPropertyTest {
    private static final String[] COUNTRIES = Locale.getISOCountries();

    private final Terms terms = new Terms(0);
    private final CampaignEncoder encoder = new CampaignEncoder(terms);
    private final TreeMap<Integer, IndexedCampaign> activeCampaigns = new TreeMap<>();
    private final BitSet exhausted = new BitSet();
    private CampaignIndex index;
    private SplittableRandom random;
    private int priceCount;
    private int valueCount;

    @Property(tries = 12, seed = "1", shrinking = ShrinkingMode.OFF)
    void agreesWithScanWhileTheCatalogGrowsAndShrinks(@ForAll long seed) {
        random = new SplittableRandom(seed);
        priceCount = List.of(2, 9, 500).get(random.nextInt(3));
        valueCount = random.nextBoolean() ? 4 : 40;
        index = new CampaignIndex(seed);
        activeCampaigns.clear();
        exhausted.clear();
        int matchCount = 0;
        for (int step = 0; step < 150; step++) {
            boolean isShrinking = step >= 50 && step < 120;
            for (int edit = 0; edit < 60; edit++) {
                editCampaign(random.nextInt(1500), random.nextInt(10) < (isShrinking ? 1 : 9));
                int campaignIndex = random.nextInt(1500);
                exhausted.set(campaignIndex, random.nextInt(4) == 0);
                index.setExhausted(campaignIndex, exhausted.get(campaignIndex));
                // Requests that are one edit apart find the bitmaps of the previous request.
                matchCount += edit < 3 ? checkRandomRequest() : 0;
            }
        }
        assertThat(matchCount).isGreaterThan(500);
    }

    private void editCampaign(int campaignIndex, boolean isActive) {
        Campaign campaign = drawCampaign(isActive);
        index.put(campaignIndex, campaign);
        activeCampaigns.compute(campaignIndex, (_, _) -> isActive ? encoder.encode(campaignIndex, campaign) : null);
    }

    private int checkRandomRequest() {
        BidRequest request = TestRequests.parseRequest(drawRequest());
        long epochMillis = random.nextInt(10);
        var query = new Query(terms);
        query.loadRequest(request, Long.MAX_VALUE);
        index.loadRequest(request, epochMillis);
        int matchCount = 0;
        for (int impressionIndex = 0; impressionIndex < 2; impressionIndex++) {
            query.selectImpression(impressionIndex);
            List<Match> expected = scanCampaigns(query, epochMillis);
            boolean hasExhaustedMatch = expected.removeIf(match -> exhausted.get(match.campaignIndex()));

            MatchCursor cursor = index.match(impressionIndex);
            List<Match> actual = new ArrayList<>();
            while (cursor.next()) {
                actual.add(new Match(
                        cursor.campaignIndex(), cursor.creativeIndex(), cursor.priceMicros(), cursor.dealId()));
            }

            assertThat(actual)
                    .isSortedAccordingTo(
                            Comparator.comparingLong(Match::priceMicros).reversed());
            actual.sort(Comparator.comparingInt(Match::campaignIndex));
            assertThat(actual).isEqualTo(expected);
            assertThat(cursor.hasExhaustedMatch()).isEqualTo(hasExhaustedMatch);
            matchCount += actual.size();
        }
        return matchCount;
    }

    private List<Match> scanCampaigns(Query query, long epochMillis) {
        var evaluator = new Evaluator(query);
        List<Match> matches = new ArrayList<>();
        activeCampaigns.forEach((campaignIndex, campaign) -> {
            if (campaign.isScheduledAt(epochMillis) && evaluator.evaluate(campaign) == null) {
                String dealId = query.getDealId(evaluator.dealIndex());
                matches.add(new Match(campaignIndex, evaluator.creativeIndex(), evaluator.priceMicros(), dealId));
            }
        });
        return matches;
    }

    private Campaign drawCampaign(boolean isActive) {
        long priceMicros = 1000L * (1 + random.nextInt(priceCount));
        return new Campaign(
                "campaign",
                "advertiser",
                isActive ? Campaign.Status.ACTIVE : Campaign.Status.PAUSED,
                0,
                priceMicros,
                priceMicros + 1000L * random.nextInt(priceCount),
                random.nextInt(4) == 0 ? Instant.ofEpochMilli(random.nextInt(5)) : null,
                random.nextInt(4) == 0 ? Instant.ofEpochMilli(random.nextInt(5, 10)) : null,
                new Targeting(
                        drawTargets(value -> "deal" + value),
                        drawTargets(value -> COUNTRIES[value]),
                        drawTargets(value -> "site" + value + ".example"),
                        drawTargets(value -> value),
                        drawTargets(value -> "segment" + value)),
                drawValues(random.nextInt(1, 4), this::drawCreative),
                "seat" + random.nextInt(3));
    }

    private Creative drawCreative(int sizeIndex) {
        boolean isVideo = random.nextBoolean();
        return new Creative(
                "creative",
                isVideo ? Creative.Format.VIDEO : Creative.Format.BANNER,
                1 + sizeIndex,
                1,
                isVideo ? random.nextInt(1, 5) : 0,
                "video/mp4",
                isVideo || random.nextBoolean() ? "" : "<img src='http://cdn.example/a.png'>",
                "brand" + random.nextInt(4) + ".example",
                drawValues(random.nextInt(3), value -> "IAB" + value));
    }

    private String drawRequest() {
        return """
                {'id': 'r', 'imp': [%s, %s], 'site': {'domain': 'site%d.example'}, 'user': {'data': [{'segment': %s}]},
                 'device': {'devicetype': %d, 'geo': {'country': '%s'}}, 'bcat': %s, 'badv': %s, 'bseat': %s}""".formatted(
                        drawImpression("1"),
                        drawImpression("2"),
                        random.nextInt(valueCount),
                        drawValues(random.nextInt(5), "{'id': 'segment%d'}"::formatted),
                        random.nextInt(valueCount),
                        COUNTRIES[random.nextInt(valueCount)],
                        drawValues(random.nextInt(3), "'IAB%d'"::formatted),
                        drawValues(random.nextInt(2), "'brand%d.example'"::formatted),
                        drawValues(random.nextInt(2), "'seat%d'"::formatted));
    }

    private String drawImpression(String id) {
        String video = "'video': {'mimes': ['video/mp4'], 'maxduration': %d %s},"
                .formatted(random.nextInt(5), drawDurationFloors());
        return "{'id': '%s', 'bidfloor': %d, 'secure': %d, %s 'banner': {'format': %s}, 'pmp': {'deals': %s}}"
                .formatted(
                        id,
                        drawFloor(),
                        random.nextInt(2),
                        random.nextBoolean() ? video : "",
                        drawValues(3, value -> "{'w': %d, 'h': 1}".formatted(1 + value)),
                        drawValues(random.nextInt(4), this::drawDeal));
    }

    private String drawDeal(int dealIndex) {
        return "{'id': 'deal%d', 'bidfloor': %d, 'at': %d, 'wseat': %s %s}"
                .formatted(
                        dealIndex,
                        drawFloor(),
                        random.nextInt(1, 4),
                        drawValues(random.nextInt(2), value -> "'seat%d'".formatted(value % 3)),
                        drawDurationFloors());
    }

    private String drawDurationFloors() {
        return switch (random.nextInt(4)) {
            case 0 -> ", 'mincpmpersec': " + (1 + drawFloor() / 3);
            case 1 -> ", 'durfloors': [{'mindur': 2, 'maxdur': 3, 'bidfloor': %d}]".formatted(drawFloor());
            default -> "";
        };
    }

    private int drawFloor() {
        return Math.max(0, random.nextInt(-priceCount, 2 * priceCount));
    }

    private <T> List<T> drawTargets(IntFunction<T> formatter) {
        int firstValue = random.nextInt(valueCount);
        return switch (random.nextInt(12)) {
            case 0 ->
                IntStream.range(firstValue, firstValue + random.nextInt(127, 132))
                        .mapToObj(formatter)
                        .toList();
            case 1, 2, 3, 4 -> drawValues(random.nextInt(1, 9), formatter);
            default -> List.of();
        };
    }

    private <T> List<T> drawValues(int count, IntFunction<T> formatter) {
        return random.ints(count, 0, valueCount).mapToObj(formatter).toList();
    }
}
