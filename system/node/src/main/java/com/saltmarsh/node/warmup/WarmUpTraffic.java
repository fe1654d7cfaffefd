package com.saltmarsh.node.warmup;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.campaign.TimeZones;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Campaigns and request bodies that take every funding source, every kind of answer and the parser's rare paths. */
public record WarmUpTraffic(List<Campaign> campaigns, List<byte[]> bodies) {
    private static final int CAMPAIGN_COUNT = 600;
    private static final int BODY_COUNT = 512;
    private static final int IRREGULAR_BODY_INTERVAL = 24;
    private static final int SMALL_BUDGET_INTERVAL = 16;
    private static final int PACING_INTERVAL = 4;

    /** A cascade of small budgets, which on-demand grants fund. It fills several chunks of one list of the index. */
    private static final int ON_DEMAND_CAMPAIGN_COUNT = 600;

    /** They follow each other, so that the cell sees a burst of grants. */
    private static final int ON_DEMAND_BODY_COUNT = 64;

    private static final int MAX_ON_DEMAND_PRICES = 120;

    /** The wallet keeps one maximum price from a single cell, so this ratio to the bid price is the number of grants. */
    private static final int GRANTED_PRICES = 30;

    /** So high that no campaign of the {@link SyntheticMarket} outbids the cascade. */
    private static final long MAX_ON_DEMAND_PRICE_MICROS = 20_000;

    private static final Creative BANNER_CREATIVE = new Creative(
            "banner", Creative.Format.BANNER, 300, 250, 0, "", "<a href=\"é\">", "b.example", List.of("IAB1"));
    private static final String BANNER = "\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":300,\"h\":250}}]";

    private static final List<String> IRREGULAR_BODIES = List.of(
            """
            {"id": 7, "tmax": 999.5, "test": null, "cur": ["usd", "EUR"], "bcat": ["IAB25-3"], "badv": ["A.example"],
             "app": {"bundle": "Com.Example"}, "device": {"devicetype": "4", "geo": {"country": "us", "lat": -1.5e1}},
             "user": {"data": [{"segment": [{"id": 12}, null]}]}, "ext": {"a": [true, false, null, {"b": "é\\n"}]},
             "imp": [{"id": "é\\"1", "bidfloor": "0.01", "banner": {"format": [{"w": "300", "h": 250.0}]}},
                     {"id": 2, "video": {"mimes": ["video/mp4"], "minduration": 5, "maxduration": 30}},
                     {"id": "3", "bidfloor": 1, "bidfloorcur": "EUR", "native": {"request": "{\\"ver\\":1}"}},
                     {"id": "4", "banner": {"w": 300, "h": 250},
                      "pmp": {"private_auction": 1, "deals": [{"id": "warm-up", "bidfloor": 0.0125}]}}]}""",
            "{\"id\":\"a\"," + BANNER + "}",
            // The campaigns of this domain tie at the floor, so the match samples them.
            """
            {"id":"a","site":{"page":"http://on-demand.example:80?a"},
             "imp":[{"id":"1","bidfloor":30,"banner":{"w":300,"h":250}}]}""",
            // The first conversion to Punycode loads tables for 30 ms.
            "{\"id\":\"a\",\"badv\":[" + "\"Bücher.中国\",\"https://a.example/\",".repeat(32) + "\"\"]," + "\"bcat\":["
                    + "\"É\",".repeat(64) + "\"\"]," + BANNER + "}",
            "{\"id\":\"a\",\"test\":1," + BANNER + "}",
            "{\"id\":\"a\",\"tmax\":1," + BANNER + "}",
            "{\"id\":\"a\",\"cur\":[\"EUR\"]," + BANNER + "}",
            "{\"id\":\"a\",\"ext\":\"" + "x".repeat(70_000) + "\"," + BANNER + "}",
            "{\"id\":\"a\",\"ext\":" + "[".repeat(100),
            "{\"id\":\"a\",\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":1,\"h\":1}}]}",
            "{\"id\":\"a\",\"imp\":[{\"id\":\"1\",\"bidfloor\":\"high\"}]}",
            "{\"id\":\"a\",\"imp\":[]}",
            "{\"id\":\"a\",\"imp\":[{\"id",
            "{" + BANNER + "}",
            "not JSON",
            "");

    public static WarmUpTraffic generate() {
        var market = new SyntheticMarket();
        List<Campaign> campaigns = new ArrayList<>();
        for (int index = 0; index < CAMPAIGN_COUNT; index++) {
            Campaign campaign = market.drawCampaign(
                    "campaign-" + index, index % SMALL_BUDGET_INTERVAL == 0 ? 1 + index / 8 : 1_000_000);
            campaigns.add(index % PACING_INTERVAL == 1 ? addPacing(campaign, index / PACING_INTERVAL) : campaign);
        }
        campaigns.add(createBannerCampaign("untargeted", Targeting.ANY));
        campaigns.add(createBannerCampaign(
                "deal",
                new Targeting(List.of("warm-up"), List.of("US"), List.of("com.example"), List.of(4), List.of("12"))));

        var onDemandTargeting = new Targeting(List.of(), List.of(), List.of("on-demand.example"), List.of(), List.of());
        for (int index = 0; index < ON_DEMAND_CAMPAIGN_COUNT; index++) {
            long priceMicros = MAX_ON_DEMAND_PRICE_MICROS - index;
            Campaign campaign = createBannerCampaign(
                    "on-demand-" + index, onDemandTargeting, priceMicros, GRANTED_PRICES * priceMicros);
            // Every other budget is too small for any slice.
            long priceCount = index % 2 == 0 ? 1 : MAX_ON_DEMAND_PRICES;
            campaigns.add(campaign.withBudgetMicros(priceCount * campaign.bidPriceMicros()));
        }
        List<byte[]> bodies = new ArrayList<>();
        for (int index = 0; index < BODY_COUNT; index++) {
            bodies.add(market.drawRequest(index));
        }
        for (int index = 0; index < IRREGULAR_BODIES.size(); index++) {
            bodies.set(
                    index * IRREGULAR_BODY_INTERVAL, IRREGULAR_BODIES.get(index).getBytes(StandardCharsets.UTF_8));
        }
        for (int index = BODY_COUNT - ON_DEMAND_BODY_COUNT; index < BODY_COUNT; index++) {
            bodies.set(
                    index,
                    ("{\"id\":\"a\",\"site\":{\"domain\":\"on-demand.example\"}," + BANNER + "}")
                            .getBytes(StandardCharsets.UTF_8));
        }
        return new WarmUpTraffic(campaigns, bodies);
    }

    /** Releases 1 to 8 prices a second, so that the campaigns with demand are throttled, or only a few prices a day. */
    private static Campaign addPacing(Campaign campaign, int pacedIndex) {
        boolean isEven = pacedIndex % 4 != 0;
        long dailyPriceCount =
                (1 + pacedIndex % 8) * (isEven ? Duration.ofDays(1).toSeconds() : 2);
        return campaign.withPacing(new Pacing(
                isEven ? Pacing.Mode.EVEN : Pacing.Mode.ASAP,
                dailyPriceCount * campaign.maxBidPriceMicros(),
                TimeZones.UTC));
    }

    static Campaign createBannerCampaign(String id, Targeting targeting) {
        return createBannerCampaign(id, targeting, 10, 20);
    }

    private static Campaign createBannerCampaign(
            String id, Targeting targeting, long priceMicros, long maxPriceMicros) {
        return new Campaign(
                id,
                "warm-up",
                Campaign.Status.ACTIVE,
                1_000_000_000,
                priceMicros,
                maxPriceMicros,
                Instant.EPOCH,
                null,
                targeting,
                List.of(BANNER_CREATIVE));
    }
}
