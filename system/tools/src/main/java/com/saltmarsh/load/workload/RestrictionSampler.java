package com.saltmarsh.load.workload;

import static com.saltmarsh.load.workload.Sampling.drawBoolean;
import static com.saltmarsh.load.workload.Sampling.drawDistinct;
import static com.saltmarsh.load.workload.Sampling.drawElement;

import com.saltmarsh.load.workload.AdPlacement.Deal;
import com.saltmarsh.load.workload.Restrictions.Extension;
import com.saltmarsh.load.workload.Restrictions.Privacy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws the restricted variant of one placement. Its allow lists admit the house campaigns, so it still gets bids
 * unless an extension forbids them.
 */
final class RestrictionSampler {
    /** In each run of this many placements, the last ones have one extension each. */
    private static final int EXTENSION_PERIOD = 400;

    private final int revision;
    private final Market market;
    private final AdPlacement placement;
    private final SplittableRandom random;

    RestrictionSampler(WorkloadSpec spec, Market market, AdPlacement placement) {
        revision = spec.revision();
        this.market = market;
        this.placement = placement;
        random = Sampling.createRandom(spec.seed(), Sampling.Purpose.RESTRICTIONS, 0, placement.index());
    }

    AdPlacement drawRestrictedPlacement() {
        Restrictions restrictions = drawRestrictions();
        return new AdPlacement(
                placement.index(),
                placement.domain(),
                placement.inApp(),
                placement.bannerSizes(),
                placement.video(),
                placement.floorMicros(),
                placement.deals().stream().map(this::drawDealTerms).toList(),
                placement.privateAuction(),
                // OpenRTB allows only one of acat and bcat.
                restrictions.allowedCategories().isEmpty() ? placement.blockedCategories() : List.of(),
                placement.blockedAdvertiserDomains(),
                restrictions,
                placement.features());
    }

    private Restrictions drawRestrictions() {
        List<String> allowedSeats =
                drawAllowList(0.04, CampaignTraits.HOUSE_SEAT, 4, () -> CampaignTraits.drawSeat(random));
        return new Restrictions(
                selectEquivalentSignal(drawPrivacy()),
                selectExtension(),
                drawBoolean(random, 0.85),
                drawBoolean(random, 0.1),
                allowedSeats,
                drawList(allowedSeats.isEmpty() ? 0.1 : 0, 2, () -> CampaignTraits.drawSeat(random)),
                drawAllowList(0.1, CampaignTraits.HOUSE_LANGUAGE, 2, () -> CampaignTraits.drawLanguage(random)),
                drawAllowList(0.02, CampaignTraits.HOUSE_CATEGORY, 12, () -> Market.drawCategory(random)),
                drawList(0.2, 4, this::drawBlockedApp),
                drawList(0.7, 4, () -> CampaignTraits.drawAttribute(random)),
                drawBoolean(random, placement.inApp() ? 0.9 : 0.2) ? List.of(3, 5, 7) : List.of(),
                drawList(0.3, 1, () -> drawElement(random, List.of(1, 3, 4, 4))),
                drawAllowList(0.2, CampaignTraits.HOUSE_MIME_TYPE, 1, () -> CampaignTraits.drawImageType(random)),
                drawAllowList(
                        0.9,
                        CampaignTraits.HOUSE_PROTOCOL,
                        10,
                        () -> drawElement(random, List.of(2, 3, 5, 6, 7, 8, 13))),
                drawBoolean(random, 0.3) ? 300 * random.nextInt(1, 4) : 0,
                drawBoolean(random, 0.4) ? 1_500 * random.nextInt(1, 4) : 0);
    }

    /** Goes by index, because a random draw could deny bids to a placement that has a large share of the traffic. */
    private Extension selectExtension() {
        Extension[] extensions = Extension.values();
        int distanceToEnd = EXTENSION_PERIOD - placement.index() % EXTENSION_PERIOD;
        return revision >= 3 && distanceToEnd < extensions.length ? extensions[distanceToEnd] : Extension.NONE;
    }

    private Privacy selectEquivalentSignal(Privacy privacy) {
        if (revision < 3 || placement.index() % 2 == 0) {
            return privacy;
        }
        return switch (privacy) {
            case GDPR -> Privacy.LGPD;
            case GDPR_EXTENSION -> Privacy.GLOBAL_PRIVACY_CONTROL;
            case LIMIT_AD_TRACKING -> Privacy.TRACKING_DENIED;
            default -> privacy;
        };
    }

    /** Half of the placements write an iOS store id with its prefix. */
    private String drawBlockedApp() {
        String bundle = CampaignTraits.drawAppBundle(random, revision);
        return Character.isDigit(bundle.charAt(0)) && placement.index() % 2 == 1 ? "id" + bundle : bundle;
    }

    private Privacy drawPrivacy() {
        if (drawBoolean(random, 0.2)) {
            return random.nextBoolean() ? Privacy.GDPR : Privacy.GDPR_EXTENSION;
        }
        if (drawBoolean(random, placement.inApp() ? 0.3 : 0.02)) {
            return Privacy.LIMIT_AD_TRACKING;
        }
        return drawBoolean(random, 0.03) ? Privacy.COPPA : Privacy.NONE;
    }

    private Deal drawDealTerms(Deal deal) {
        boolean isFixedPrice = drawBoolean(random, 0.2);
        boolean isPublisherDeal = deal.id().equals(market.formatPublisherDealId(placement.index()));
        return new Deal(
                deal.id(),
                !isFixedPrice && drawBoolean(random, 0.1) ? 0 : deal.floorMicros(),
                isFixedPrice,
                drawAllowList(0.25, CampaignTraits.HOUSE_SEAT, 4, () -> CampaignTraits.drawSeat(random)),
                drawList(
                        isPublisherDeal ? 0.05 : 0,
                        8,
                        () -> Market.formatAdvertiserDomain(market.drawAdvertiserId(random))));
    }

    private <T> List<T> drawAllowList(double probability, T houseValue, int drawCount, Supplier<T> supplier) {
        List<T> values = drawList(probability, drawCount, supplier);
        return values.isEmpty()
                ? values
                : Stream.concat(values.stream(), Stream.of(houseValue))
                        .distinct()
                        .toList();
    }

    /** Returns an empty list except with {@code probability}. */
    private <T> List<T> drawList(double probability, int drawCount, Supplier<T> supplier) {
        return drawDistinct(drawBoolean(random, probability) ? drawCount : 0, supplier);
    }
}
