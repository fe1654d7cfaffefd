package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.AdPlacement;
import com.saltmarsh.load.workload.AdPlacement.Deal;
import com.saltmarsh.load.workload.GeneratedRequest;
import com.saltmarsh.load.workload.Restrictions;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The matching and pricing rule for generated requests. It shares no code with the bidder's, so that a mistake in one
 * is not repeated in the other.
 */
final class Eligibility {
    static final long INELIGIBLE = -1;
    static final String OPEN_AUCTION = "";

    private static final Deal OPEN_AUCTION_TERMS = new Deal(OPEN_AUCTION, 0, false, List.of(), List.of());

    private Eligibility() {}

    /** Returns the campaign's price on the deal {@code dealId} or in the {@link #OPEN_AUCTION}, or INELIGIBLE. */
    static long computePriceMicros(Campaign campaign, GeneratedRequest request, String dealId) {
        AdPlacement placement = request.placement();
        Deal deal = findDeal(placement, dealId);
        if (deal == null || forbidsEveryBid(placement.restrictions().extension())) {
            return INELIGIBLE;
        }
        long priceMicros = computeDealPriceMicros(campaign, placement, deal);
        if (priceMicros <= campaign.maxBidPriceMicros()
                && isTargeted(campaign.targeting(), request, dealId)
                && !isExcluded(campaign.targeting().exclusions(), request)
                && allowsSeat(placement.restrictions(), deal, campaign.seat())) {
            for (Creative creative : campaign.creatives()) {
                if (CreativeRules.acceptsCreative(placement, deal, creative)) {
                    return priceMicros;
                }
            }
        }
        return INELIGIBLE;
    }

    /** Returns the price that the campaign would pay if it were eligible. It never falls as the bid price rises. */
    static long computeDealPriceMicros(Campaign campaign, AdPlacement placement, Deal deal) {
        long floorMicros = deal.floorMicros() == 0 ? placement.floorMicros() : deal.floorMicros();
        return deal.isFixedPrice() ? floorMicros : Math.max(campaign.bidPriceMicros(), floorMicros);
    }

    /** Returns null if the placement does not offer {@code dealId}. */
    static @Nullable Deal findDeal(AdPlacement placement, String dealId) {
        for (Deal deal : placement.deals()) {
            if (deal.id().equals(dealId)) {
                return deal;
            }
        }
        return dealId.equals(OPEN_AUCTION) && !placement.privateAuction() ? OPEN_AUCTION_TERMS : null;
    }

    static boolean acceptsCreative(AdPlacement placement, String dealId, Creative creative) {
        Deal deal = findDeal(placement, dealId);
        return deal != null && CreativeRules.acceptsCreative(placement, deal, creative);
    }

    private static boolean forbidsEveryBid(Restrictions.Extension extension) {
        return switch (extension) {
            case NONE, DSA_OPTIONAL, ONE_BILLING_ID, EXCLUDED_CREATIVES -> false;
            case DSA_REQUIRED, TWO_BILLING_IDS, DIRECTED_AT_MINORS, PRODUCT_FEED -> true;
        };
    }

    private static boolean isTargeted(Targeting targeting, GeneratedRequest request, String dealId) {
        boolean mayUseSegments = request.placement().restrictions().privacy() == Restrictions.Privacy.NONE;
        return (dealId.equals(OPEN_AUCTION)
                        ? targeting.dealIds().isEmpty()
                        : targeting.dealIds().contains(dealId))
                && allowsValue(targeting.countries(), request.country())
                && allowsValue(targeting.deviceTypes(), request.deviceType())
                && allowsValue(targeting.domains(), request.placement().domain())
                && (targeting.segments().isEmpty()
                        || (mayUseSegments && !Collections.disjoint(targeting.segments(), request.segments())));
    }

    /** Every generated request has a domain, a country and a segment. */
    private static boolean isExcluded(Exclusions exclusions, GeneratedRequest request) {
        AdPlacement placement = request.placement();
        return !exclusions.isEmpty()
                && (exclusions.domains().contains(placement.domain())
                        || exclusions.countries().contains(request.country())
                        || !Collections.disjoint(
                                exclusions.listIds(), placement.features().listIds())
                        || !Collections.disjoint(exclusions.segments(), request.segments())
                        || (!exclusions.segments().isEmpty()
                                && placement.restrictions().privacy() != Restrictions.Privacy.NONE));
    }

    private static boolean allowsSeat(Restrictions restrictions, Deal deal, String seat) {
        return allowsValue(restrictions.allowedSeats(), seat)
                && allowsValue(deal.allowedSeats(), seat)
                && !restrictions.blockedSeats().contains(seat);
    }

    private static <T> boolean allowsValue(List<T> allowedValues, T value) {
        return allowedValues.isEmpty() || allowedValues.contains(value);
    }
}
