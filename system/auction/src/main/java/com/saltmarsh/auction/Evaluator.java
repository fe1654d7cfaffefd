package com.saltmarsh.auction;

import com.saltmarsh.campaign.CampaignValidator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a campaign may bid on the impression that a query has selected, with which creative and at which
 * price. Status and schedule are left to the caller. Reused.
 *
 * <p>On each deal the campaign bids with its first creative that passes every rule. Among the deals, the highest price
 * wins, and then the first in the request.
 */
final class Evaluator {
    private final Query query;
    private final IntArrayList allowedCreativeIndexes = new IntArrayList();
    private Rule latestViolation = Rule.FORMAT;
    private long refusedPriceMicros;
    private long priceMicros;
    private int dealIndex;
    private int creativeIndex;
    private long lowestFloorMicros;

    Evaluator(Query query) {
        this.query = query;
    }

    /** Returns null if the campaign may bid, or else the rule that stopped the creative and deal that got furthest. */
    @Nullable
    Rule evaluate(IndexedCampaign campaign) {
        return evaluate(campaign, RefusedPrices.NONE);
    }

    /** A bid at {@code newRefusedPriceMicros} or more violates {@link Rule#FLOOR}, like one above the maximum price. */
    @Nullable
    Rule evaluate(IndexedCampaign campaign, long newRefusedPriceMicros) {
        refusedPriceMicros = newRefusedPriceMicros;
        query.work.countSteps(2 * WorkCounter.OBJECT_STEPS);
        Rule violation = query.findImpressionViolation();
        if (violation == null) {
            violation = findTargetingViolation(campaign);
        }
        if (violation != null) {
            return violation;
        }
        selectCreatives(campaign);
        if (allowedCreativeIndexes.isEmpty()) {
            return latestViolation;
        }
        priceMicros = 0;
        lowestFloorMicros = Long.MAX_VALUE;
        if (!evaluateDeals(campaign)) {
            return explainMissingDeal(campaign);
        }
        return priceMicros > 0 ? null : latestViolation;
    }

    long priceMicros() {
        return priceMicros;
    }

    int dealIndex() {
        return dealIndex;
    }

    int creativeIndex() {
        return creativeIndex;
    }

    /** After the result {@link Rule#FLOOR}, returns the lowest floor that the campaign did not meet. */
    long lowestFloorMicros() {
        return lowestFloorMicros;
    }

    private @Nullable Rule findTargetingViolation(IndexedCampaign campaign) {
        if (!matchesDimension(campaign, Terms.DOMAIN)) {
            return Rule.DOMAINS;
        }
        if (!matchesDimension(campaign, Terms.SEGMENT)) {
            return query.getRequest().allowsSegments ? Rule.SEGMENTS : Rule.PRIVACY;
        }
        if (!matchesDimension(campaign, Terms.COUNTRY)) {
            return Rule.COUNTRIES;
        }
        return matchesDimension(campaign, Terms.DEVICE_TYPE) ? null : Rule.DEVICE_TYPES;
    }

    private boolean matchesDimension(IndexedCampaign campaign, int dimension) {
        return campaign.matchesDimension(dimension, query.getTerms(dimension));
    }

    private void selectCreatives(IndexedCampaign campaign) {
        allowedCreativeIndexes.clear();
        latestViolation = Rule.FORMAT;
        for (int index = 0; index < campaign.creatives.length; index++) {
            Rule violation = campaign.creatives[index].findViolation(query);
            if (violation == null) {
                allowedCreativeIndexes.add(index);
            } else {
                latestViolation = Rule.selectLater(latestViolation, violation);
            }
        }
    }

    /** Evaluates the common deals by iterating over the shorter list, and returns whether there is one. */
    private boolean evaluateDeals(IndexedCampaign campaign) {
        TermSet offeredDeals = query.getTerms(Terms.DEAL);
        int targetedCount = campaign.getTermCount(Terms.DEAL);
        boolean hasCommonDeal = false;
        for (int index = 0; index < Math.min(targetedCount, offeredDeals.size()); index++) {
            int offeredIndex;
            if (targetedCount <= offeredDeals.size()) {
                offeredIndex = offeredDeals.indexOf(campaign.getTerm(Terms.DEAL, index));
            } else {
                offeredIndex = campaign.hasTerm(Terms.DEAL, offeredDeals.get(index)) ? index : TermSet.ABSENT;
            }
            if (offeredIndex != TermSet.ABSENT) {
                hasCommonDeal = true;
                evaluateDeal(campaign, offeredIndex);
            }
        }
        return hasCommonDeal;
    }

    private void evaluateDeal(IndexedCampaign campaign, int offeredIndex) {
        for (int index = 0; index < allowedCreativeIndexes.size(); index++) {
            Rule violation = evaluateBid(campaign, offeredIndex, allowedCreativeIndexes.getInt(index));
            if (violation == null) {
                return;
            }
            latestViolation = Rule.selectLater(latestViolation, violation);
        }
    }

    /** Keeps the bid of one creative on one deal if it is the best so far, or returns the rule that forbids it. */
    private @Nullable Rule evaluateBid(IndexedCampaign campaign, int offeredIndex, int allowedIndex) {
        query.work.countSteps(WorkCounter.OBJECT_STEPS);
        IndexedCreative creative = campaign.creatives[allowedIndex];
        Rule violation = query.findDealViolation(offeredIndex, creative.advertiser());
        if (violation != null) {
            return violation;
        }
        long floorMicros = query.getFloorMicros(offeredIndex, creative.getDurationSeconds());
        boolean isFixedPrice = query.isFixedPrice(offeredIndex);
        if (isFixedPrice && floorMicros > query.getFloorMicros(offeredIndex)) {
            return Rule.FIXED_PRICE;
        }
        if (floorMicros > CampaignValidator.MAX_PRICE_MICROS) {
            return Rule.UNUSABLE_FLOOR;
        }
        long bidMicros = isFixedPrice ? floorMicros : Math.max(campaign.bidPriceMicros, floorMicros);
        if (floorMicros > campaign.maxPriceMicros || !RefusedPrices.canPay(refusedPriceMicros, bidMicros)) {
            lowestFloorMicros = Math.min(lowestFloorMicros, floorMicros);
            return Rule.FLOOR;
        }
        if (bidMicros > priceMicros || (bidMicros == priceMicros && offeredIndex < dealIndex)) {
            priceMicros = bidMicros;
            dealIndex = offeredIndex;
            creativeIndex = allowedIndex;
        }
        return null;
    }

    private Rule explainMissingDeal(IndexedCampaign campaign) {
        if (campaign.matchesDimension(Terms.DEAL, query.unusableDeals)) {
            return Rule.UNUSABLE_FLOOR;
        }
        return campaign.hasTerm(Terms.DEAL, Terms.OPEN_AUCTION) ? Rule.PRIVATE_AUCTION : Rule.DEAL_IDS;
    }
}
