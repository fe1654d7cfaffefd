package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.AdPlacement;
import com.saltmarsh.load.workload.GeneratedRequest;
import java.util.Collections;
import java.util.List;

/**
 * The matching and pricing rule for generated requests. It shares no code with the bidder's, so that a mistake in one
 * is not repeated in the other.
 */
final class Eligibility {
    static final long INELIGIBLE = -1;
    static final String OPEN_AUCTION = "";

    private Eligibility() {}

    /** Returns the campaign's price on the deal {@code dealId} or in the {@link #OPEN_AUCTION}, or INELIGIBLE. */
    static long computePriceMicros(Campaign campaign, GeneratedRequest request, String dealId) {
        AdPlacement placement = request.placement();
        Targeting targeting = campaign.targeting();
        long floorMicros = findFloorMicros(placement, dealId);
        boolean isTargeted = floorMicros != INELIGIBLE
                && floorMicros <= campaign.maxBidPriceMicros()
                && (dealId.equals(OPEN_AUCTION)
                        ? targeting.dealIds().isEmpty()
                        : targeting.dealIds().contains(dealId))
                && allowsValue(targeting.countries(), request.country())
                && allowsValue(targeting.deviceTypes(), request.deviceType())
                && allowsValue(targeting.domains(), placement.domain())
                && (targeting.segments().isEmpty() || !Collections.disjoint(targeting.segments(), request.segments()));
        if (isTargeted) {
            for (Creative creative : campaign.creatives()) {
                if (acceptsCreative(placement, creative)) {
                    return Math.max(campaign.bidPriceMicros(), floorMicros);
                }
            }
        }
        return INELIGIBLE;
    }

    static long findFloorMicros(AdPlacement placement, String dealId) {
        for (AdPlacement.Deal deal : placement.deals()) {
            if (deal.id().equals(dealId)) {
                return deal.floorMicros();
            }
        }
        return dealId.equals(OPEN_AUCTION) && !placement.privateAuction() ? placement.floorMicros() : INELIGIBLE;
    }

    static boolean acceptsCreative(AdPlacement placement, Creative creative) {
        AdPlacement.Video video = placement.video();
        boolean fits = switch (creative.format()) {
            case BANNER -> placement.bannerSizes().contains(new AdPlacement.Size(creative.width(), creative.height()));
            case VIDEO ->
                video != null
                        && creative.durationSeconds() >= video.minDurationSeconds()
                        && creative.durationSeconds() <= video.maxDurationSeconds()
                        && video.mimeTypes().contains(creative.mimeType());
        };
        return fits
                && !placement.blockedAdvertiserDomains().contains(creative.advertiserDomain())
                && !blocksCategory(placement, creative);
    }

    private static boolean blocksCategory(AdPlacement placement, Creative creative) {
        for (String blocked : placement.blockedCategories()) {
            for (String category : creative.categories()) {
                if (category.equals(blocked) || category.startsWith(blocked + "-")) {
                    return true;
                }
            }
        }
        return false;
    }

    private static <T> boolean allowsValue(List<T> targetedValues, T value) {
        return targetedValues.isEmpty() || targetedValues.contains(value);
    }
}
