package com.saltmarsh.load.workload;

import static com.saltmarsh.load.workload.Sampling.drawBoolean;
import static com.saltmarsh.load.workload.Sampling.drawDistinct;
import static com.saltmarsh.load.workload.Sampling.drawElement;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Macro;
import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.campaign.NoticeUrls;
import com.saltmarsh.load.workload.PlacementFeatures.NativeSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws exclusions, notice URLs and native ads from random streams of their own, so that they change nothing else. */
public final class FeatureSampler {
    /** Precedes every cachebuster in generated content. */
    public static final String CACHEBUSTER_PREFIX = "&cb=";

    private static final int LIST_COUNT = 3;
    /** Each list has every placement whose index has one remainder of this. */
    private static final int LIST_PERIOD = 10;

    private FeatureSampler() {}

    static List<ExclusionList> createLists(WorkloadSpec spec, Market market) {
        return IntStream.range(0, spec.featureShare() > 0 ? LIST_COUNT : 0)
                .mapToObj(listIndex -> formatListId(spec, listIndex))
                .map(id -> new ExclusionList(
                        id,
                        ExclusionSet.Type.DOMAINS,
                        market.placements.stream()
                                .filter(placement ->
                                        placement.features().listIds().contains(id))
                                .map(AdPlacement::domain)
                                .toList()))
                .toList();
    }

    static PlacementFeatures drawPlacementFeatures(WorkloadSpec spec, int index, boolean isBanner) {
        if (spec.featureShare() == 0) {
            return PlacementFeatures.NONE;
        }
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.FEATURES, 0, index);
        int listIndex = (index + LIST_PERIOD - 1) % LIST_PERIOD;
        var slot = new NativeSlot(
                random.nextBoolean(),
                random.nextInt(100),
                drawElement(random, List.of(25, 90, 140)),
                drawElement(random, List.of(200, 600, 1200)),
                drawElement(random, List.of(7, 25)));
        return new PlacementFeatures(
                listIndex < LIST_COUNT ? List.of(formatListId(spec, listIndex)) : List.of(),
                isBanner && drawBoolean(random, spec.featureShare()) ? slot : null);
    }

    static Campaign addFeatures(Campaign campaign, int index, WorkloadSpec spec, Market market) {
        if (spec.featureShare() == 0) {
            return campaign;
        }
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.FEATURES, 1, index);
        List<Creative> creatives = new ArrayList<>(campaign.creatives());
        if (drawBoolean(random, spec.featureShare())) {
            creatives.addFirst(drawNativeCreative(random, campaign));
        }
        if (drawBoolean(random, spec.featureShare())) {
            creatives.replaceAll(FeatureSampler::addNotices);
        }
        Exclusions exclusions =
                drawBoolean(random, spec.featureShare()) ? drawExclusions(random, spec, market) : Exclusions.NONE;
        return campaign.withCreatives(List.copyOf(creatives))
                .withTargeting(campaign.targeting().withExclusions(exclusions));
    }

    private static Exclusions drawExclusions(SplittableRandom random, WorkloadSpec spec, Market market) {
        return new Exclusions(
                drawDistinct(
                        random.nextInt(4),
                        () -> market.placements.get(market.drawRank(random)).domain()),
                drawDistinct(random.nextInt(2), () -> drawElement(random, Market.COUNTRIES)),
                drawDistinct(random.nextInt(2), () -> market.segments.get(market.drawRank(random))),
                drawDistinct(random.nextInt(3), () -> formatListId(spec, random.nextInt(LIST_COUNT))));
    }

    private static Creative drawNativeCreative(SplittableRandom random, Campaign campaign) {
        Creative model = campaign.creatives().getFirst();
        String site = "https://" + model.advertiserDomain() + "/" + campaign.id();
        int width = drawElement(random, List.of(600, 1200));
        var ad = new NativeAd(
                "Offer " + "é".repeat(random.nextInt(40)) + "!",
                site,
                List.of(new NativeAd.Image(3, site + ".jpg", width, width / 2, "")),
                List.of(new NativeAd.Data(1, campaign.advertiserId())));
        return new Creative(
                        "n",
                        Creative.Format.NATIVE,
                        0,
                        0,
                        0,
                        "",
                        "",
                        model.advertiserDomain(),
                        model.categories(),
                        model.metadata())
                .withNativeAd(ad);
    }

    private static Creative addNotices(Creative creative) {
        String query = "?b=" + Macro.BID_ID + "&c=" + Macro.CAMPAIGN_ID + CACHEBUSTER_PREFIX + Macro.CACHEBUSTER;
        String tracker = "https://track." + creative.advertiserDomain();
        return creative.withStoredMarkup(creative.markup().replace("?p=", query + "&p="))
                .withNoticeUrls(new NoticeUrls(
                        tracker + "/win" + query, tracker + "/bill?p=${AUCTION_PRICE}", tracker + "/loss"));
    }

    private static String formatListId(WorkloadSpec spec, int listIndex) {
        return spec.idPrefix() + "-list" + listIndex;
    }
}
