package com.saltmarsh.load.workload;

import static com.saltmarsh.load.workload.Sampling.drawBoolean;
import static com.saltmarsh.load.workload.Sampling.drawDistinct;
import static com.saltmarsh.load.workload.Sampling.drawElement;

import com.saltmarsh.load.workload.AdPlacement.Deal;
import com.saltmarsh.load.workload.AdPlacement.Size;
import com.saltmarsh.load.workload.AdPlacement.Video;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The publishers and users that requests come from and campaigns target. Their number grows with the campaign count.
 * Placements and segments are in order of falling popularity.
 */
final class Market {
    static final long MAX_FLOOR_MICROS = 5_000;
    static final List<Size> BANNER_SIZES =
            List.of(new Size(300, 250), new Size(728, 90), new Size(320, 50), new Size(160, 600), new Size(300, 600));
    static final List<String> COUNTRIES =
            List.of("USA", "GBR", "DEU", "CAN", "FRA", "BRA", "JPN", "AUS", "IND", "MEX", "ESP", "ITA");
    /** Phone, personal computer, tablet and connected TV. */
    static final List<Integer> DEVICE_TYPES = List.of(4, 2, 5, 3);

    static final List<String> MIME_TYPES = List.of("video/mp4", "video/webm");

    /** No creative has this size, so its placements get a {@code no-match}. */
    private static final Size UNSOLD_SIZE = new Size(234, 60);

    private static final ZipfDistribution SIZE_POPULARITY = new ZipfDistribution(BANNER_SIZES.size(), 1.3);
    private static final ZipfDistribution COUNTRY_POPULARITY = new ZipfDistribution(COUNTRIES.size(), 1.5);
    private static final ZipfDistribution DEVICE_POPULARITY = new ZipfDistribution(DEVICE_TYPES.size(), 1.3);

    final List<AdPlacement> placements;
    /** The variant of each placement for restricted requests; empty if there are none. */
    final List<AdPlacement> restrictedPlacements;

    final List<String> segments;
    /** Deals that each span many publishers. A placement's other deal is its publisher's own. */
    final List<String> packageDealIds;
    /** Every user is in this segment. Run-of-network campaigns target it so as not to bid on other workloads. */
    final String universalSegment;

    private final WorkloadSpec spec;
    private final ZipfDistribution popularity;

    Market(WorkloadSpec spec) {
        this.spec = spec;
        int placementCount = Math.max(1, spec.campaignCount() / 4);
        popularity = new ZipfDistribution(placementCount, spec.zipfExponent());
        universalSegment = spec.idPrefix() + "-all";
        segments = createIds("-seg", placementCount);
        packageDealIds = createIds("-package", Math.max(1, spec.campaignCount() / 1_000));
        placements = IntStream.range(0, placementCount)
                .mapToObj(this::createPlacement)
                .toList();
        restrictedPlacements = spec.restrictedShare() == 0
                ? List.of()
                : placements.stream()
                        .map(placement -> new RestrictionSampler(spec, this, placement).drawRestrictedPlacement())
                        .toList();
    }

    AdPlacement drawPlacement(SplittableRandom random) {
        boolean isRestricted = spec.restrictedShare() > 0 && drawBoolean(random, spec.restrictedShare());
        return (isRestricted ? restrictedPlacements : placements).get(popularity.drawRank(random));
    }

    int drawRank(SplittableRandom random) {
        return popularity.drawRank(random);
    }

    /** Returns the domains whose restricted requests have a privacy signal. */
    List<String> listPrivacyDomains() {
        return restrictedPlacements.stream()
                .filter(placement -> placement.restrictions().privacy() != Restrictions.Privacy.NONE)
                .map(AdPlacement::domain)
                .toList();
    }

    GeneratedRequest drawRequest(SplittableRandom random, AdPlacement placement) {
        List<String> userSegments = new ArrayList<>(5);
        userSegments.add(universalSegment);
        for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
            String segment = segments.get(popularity.drawRank(random));
            if (!userSegments.contains(segment)) {
                userSegments.add(segment);
            }
        }
        return new GeneratedRequest(
                random.nextLong(), placement, drawCountry(random), drawDeviceType(random), userSegments);
    }

    String drawAdvertiserId(SplittableRandom random) {
        return "brand" + random.nextInt(Math.max(20, spec.campaignCount() / 40));
    }

    static String formatAdvertiserDomain(String advertiserId) {
        return advertiserId + ".example";
    }

    static String drawCountry(SplittableRandom random) {
        return COUNTRIES.get(COUNTRY_POPULARITY.drawRank(random));
    }

    static int drawDeviceType(SplittableRandom random) {
        return DEVICE_TYPES.get(DEVICE_POPULARITY.drawRank(random));
    }

    static Size drawBannerSize(SplittableRandom random) {
        return BANNER_SIZES.get(SIZE_POPULARITY.drawRank(random));
    }

    static String drawCategory(SplittableRandom random) {
        return "IAB" + random.nextInt(1, 24) + (random.nextBoolean() ? "" : "-" + random.nextInt(1, 4));
    }

    private List<String> createIds(String infix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> spec.idPrefix() + infix + index)
                .toList();
    }

    private AdPlacement createPlacement(int index) {
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.PLACEMENT, 0, index);
        boolean isMixed = spec.traffic() == Traffic.MIXED;
        boolean isPrivate = spec.traffic() == Traffic.DEALS || (isMixed && index % 3 == 1);
        boolean hasDeals = isPrivate || (isMixed && index % 3 == 0);
        List<Deal> deals = List.of(
                new Deal(formatPublisherDealId(index), drawFloorMicros(random, 1_200)),
                new Deal(drawElement(random, packageDealIds), drawFloorMicros(random, 500)));
        boolean isVideo = index % 7 == 5;
        List<Size> sizes = index % 50 == 49
                ? List.of(UNSOLD_SIZE)
                : drawDistinct(random.nextInt(1, 5), () -> drawBannerSize(random));
        return new AdPlacement(
                index,
                spec.idPrefix() + "-pub" + index + ".example",
                drawBoolean(random, 0.3),
                isVideo ? List.of() : sizes,
                isVideo
                        ? new Video(
                                5 * random.nextInt(1, 3),
                                15 * random.nextInt(1, 4),
                                MIME_TYPES.subList(0, random.nextInt(1, 3)))
                        : null,
                drawBoolean(random, 0.2) ? 0 : drawFloorMicros(random, 600),
                hasDeals ? deals : List.of(),
                isPrivate,
                drawDistinct(random.nextInt(4), () -> drawCategory(random)),
                drawDistinct(random.nextInt(3), () -> formatAdvertiserDomain(drawAdvertiserId(random))),
                Restrictions.DEFAULT,
                FeatureSampler.drawPlacementFeatures(spec, index, !isVideo));
    }

    String formatPublisherDealId(int placementIndex) {
        return spec.idPrefix() + "-deal" + placementIndex;
    }

    private static long drawFloorMicros(SplittableRandom random, long medianMicros) {
        return Math.min(MAX_FLOOR_MICROS, Sampling.drawLogNormal(random, medianMicros, 0.6) / 10 * 10);
    }
}
