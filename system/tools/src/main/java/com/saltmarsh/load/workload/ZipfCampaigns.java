package com.saltmarsh.load.workload;

import static com.saltmarsh.load.workload.Sampling.drawBoolean;
import static com.saltmarsh.load.workload.Sampling.drawDistinct;
import static com.saltmarsh.load.workload.Sampling.drawElement;
import static com.saltmarsh.load.workload.Sampling.drawLogNormal;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Generates the campaigns that compete in a {@link Market}: 60% target publishers, 35% target audience segments, and
 * 5% buy the whole network cheaply. Narrow targeting pays more, which spreads the wins over thousands of campaigns.
 * House campaigns, one for the open auction and one for each package deal, buy at the floor what nobody else does.
 * Where a privacy signal rules out segments, they target domains or only their deal.
 */
final class ZipfCampaigns {
    static final String HOUSE_ADVERTISER_ID = "house";

    private static final long MIN_BUDGET_CENTS = 200;
    private static final long MAX_BUDGET_CENTS = 500_000_000;
    private static final long MICROS_PER_CENT = 10_000;
    private static final int HOUSE_DOMAIN_COUNT = 100;

    /** A campaign with the popularity rank of the busiest placement or segment that it targets. */
    private record RankedCampaign(Campaign campaign, int demandRank) {}

    private final WorkloadSpec spec;
    private final Market market;

    ZipfCampaigns(WorkloadSpec spec, Market market) {
        this.spec = spec;
        this.market = market;
    }

    List<Campaign> createCampaigns() {
        List<Campaign> campaigns = new ArrayList<>(spec.campaignCount());
        if (spec.traffic() != Traffic.DEALS) {
            campaigns.add(createHouseCampaign(0, List.of(), List.of(), List.of(market.universalSegment)));
            market.listPrivacyDomains().stream()
                    .gather(Gatherers.windowFixed(HOUSE_DOMAIN_COUNT))
                    .forEachOrdered(domains ->
                            campaigns.add(createHouseCampaign(campaigns.size(), List.of(), domains, List.of())));
        }
        if (spec.traffic() != Traffic.OPEN) {
            List<String> segments = spec.restrictedShare() > 0 ? List.of() : List.of(market.universalSegment);
            market.packageDealIds.forEach(
                    id -> campaigns.add(createHouseCampaign(campaigns.size(), List.of(id), List.of(), segments)));
        }
        List<RankedCampaign> ranked = IntStream.range(campaigns.size(), spec.campaignCount())
                .mapToObj(this::createCampaign)
                .toList();
        campaigns.addAll(
                spec.correlated()
                        ? correlateBudgets(ranked)
                        : ranked.stream().map(RankedCampaign::campaign).toList());
        return campaigns;
    }

    private static List<Campaign> correlateBudgets(List<RankedCampaign> ranked) {
        long[] budgets = ranked.stream()
                .mapToLong(entry -> entry.campaign().budgetMicros())
                .sorted()
                .toArray();
        List<RankedCampaign> byRisingDemand = ranked.stream()
                .sorted(Comparator.comparingInt(RankedCampaign::demandRank).reversed())
                .toList();
        return IntStream.range(0, budgets.length)
                .mapToObj(index -> byRisingDemand.get(index).campaign().withBudgetMicros(budgets[index]))
                .toList();
    }

    private RankedCampaign createCampaign(int index) {
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.CAMPAIGN, 0, index);
        boolean buysDeals = spec.traffic() == Traffic.MIXED ? random.nextBoolean() : spec.traffic() == Traffic.DEALS;
        double tier = random.nextDouble();
        boolean targetsPublishers = tier < 0.6;
        boolean isRunOfNetwork = tier >= 0.95;
        List<Integer> ranks = drawDistinct(
                random.nextInt(1, targetsPublishers ? 9 : 4), () -> random.nextInt(market.placements.size()));

        List<String> dealIds = List.of();
        List<String> domains = List.of();
        List<String> segments = List.of();
        if (targetsPublishers && buysDeals) {
            dealIds = ranks.stream().map(market::formatPublisherDealId).toList();
        } else if (targetsPublishers) {
            domains = ranks.stream()
                    .map(rank -> market.placements.get(rank).domain())
                    .toList();
        } else {
            dealIds = drawDistinct(
                    buysDeals ? random.nextInt(1, 5) : 0, () -> drawElement(random, market.packageDealIds));
            segments = isRunOfNetwork
                    ? List.of(market.universalSegment)
                    : ranks.stream().map(market.segments::get).toList();
        }
        List<String> countries =
                drawDistinct(drawBoolean(random, 0.6) ? random.nextInt(1, 5) : 0, () -> Market.drawCountry(random));
        List<Integer> deviceTypes =
                drawDistinct(drawBoolean(random, 0.4) ? random.nextInt(1, 4) : 0, () -> Market.drawDeviceType(random));

        long priceMicros = Math.clamp(
                isRunOfNetwork ? drawLogNormal(random, 600, 0.25) : drawLogNormal(random, 2_500, 0.8), 200, 50_000);
        String id = formatCampaignId(index);
        String advertiserId = market.drawAdvertiserId(random);
        CampaignTraits traits = CampaignTraits.drawTraits(spec, index);
        Campaign campaign = new Campaign(
                id,
                advertiserId,
                Campaign.Status.ACTIVE,
                Sampling.drawLogUniform(random, MIN_BUDGET_CENTS, MAX_BUDGET_CENTS) * MICROS_PER_CENT,
                priceMicros,
                random.nextBoolean() ? priceMicros : priceMicros * random.nextInt(110, 161) / 100,
                null,
                null,
                new Targeting(dealIds, countries, domains, deviceTypes, segments),
                drawCreatives(random, id, advertiserId, traits),
                traits.seat());
        return new RankedCampaign(
                FeatureSampler.addFeatures(campaign, index, spec, market), isRunOfNetwork ? 0 : Collections.min(ranks));
    }

    private static List<Creative> drawCreatives(
            SplittableRandom random, String campaignId, String advertiserId, CampaignTraits traits) {
        var creatives = new Creatives(campaignId, advertiserId, List.of(Market.drawCategory(random)), traits);
        if (drawBoolean(random, 0.2)) {
            String mimeType = Market.MIME_TYPES.get(drawBoolean(random, 0.9) ? 0 : 1);
            return drawDistinct(2, () -> drawElement(random, List.of(6, 15, 30))).stream()
                    .map(seconds -> creatives.createVideo(seconds, mimeType))
                    .toList();
        }
        return drawDistinct(random.nextInt(1, 5), () -> Market.drawBannerSize(random)).stream()
                .map(creatives::createBanner)
                .toList();
    }

    private Campaign createHouseCampaign(int index, List<String> dealIds, List<String> domains, List<String> segments) {
        String id = formatCampaignId(index);
        CampaignTraits traits = CampaignTraits.createHouse(spec);
        var factory = new Creatives(
                id,
                HOUSE_ADVERTISER_ID,
                spec.restrictedShare() > 0 ? List.of(CampaignTraits.HOUSE_CATEGORY) : List.of(),
                traits);
        List<Creative> creatives = new ArrayList<>();
        Market.BANNER_SIZES.forEach(size -> creatives.add(factory.createBanner(size)));
        creatives.add(factory.createVideo(15, Market.MIME_TYPES.getFirst()));
        return new Campaign(
                id,
                HOUSE_ADVERTISER_ID,
                Campaign.Status.ACTIVE,
                MAX_BUDGET_CENTS * MICROS_PER_CENT,
                100,
                Market.MAX_FLOOR_MICROS,
                null,
                null,
                new Targeting(dealIds, List.of(), domains, List.of(), segments),
                List.copyOf(creatives),
                traits.seat());
    }

    private String formatCampaignId(int index) {
        return spec.idPrefix() + "-c" + index;
    }
}
