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
    static final int UNKNOWN_DEAL = -1;

    private final Query query;
    private final IntArrayList allowedCreativeIndexes = new IntArrayList();
    private int checkedCreativeCount;
    private boolean checksAdvertiser;
    private boolean checksContent;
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
        refusedPriceMicros = RefusedPrices.NONE;
        checksAdvertiser = checksContent = true;
        Rule violation = query.findImpressionViolation();
        return violation == null ? evaluateCampaign(campaign, UNKNOWN_DEAL) : violation;
    }

    /**
     * Like {@link #evaluate}, but skips the rules that a Bloom filter or the campaign's posting has decided. A bid at
     * {@code newRefusedPriceMicros} or more violates {@link Rule#FLOOR}, like one above the maximum price.
     *
     * @param matchedDealIndex one of the campaign's deals if its targeting is known to match, or else {@link
     *     #UNKNOWN_DEAL}
     */
    @Nullable
    Rule evaluateCandidate(IndexedCampaign campaign, long newRefusedPriceMicros, int matchedDealIndex) {
        refusedPriceMicros = newRefusedPriceMicros;
        checksAdvertiser = (campaign.getAdvertiserFilter() & query.advertiserFilter) != 0;
        checksContent = (campaign.getContentFilter() & query.contentFilter) != 0;
        return evaluateCampaign(campaign, matchedDealIndex);
    }

    private @Nullable Rule evaluateCampaign(IndexedCampaign campaign, int matchedDealIndex) {
        query.work.countSteps(2 * WorkCounter.OBJECT_STEPS);
        Rule violation = matchedDealIndex == UNKNOWN_DEAL ? findTargetingViolation(campaign) : null;
        if (violation == null && campaign.hasExclusions()) {
            violation = campaign.getExclusions().findViolation(query);
        }
        if (violation != null) {
            return violation;
        }
        allowedCreativeIndexes.clear();
        checkedCreativeCount = 0;
        latestViolation = Rule.FORMAT;
        if (!findNextCreative(campaign)) {
            return latestViolation;
        }
        priceMicros = 0;
        lowestFloorMicros = Long.MAX_VALUE;
        if (matchedDealIndex != UNKNOWN_DEAL && (query.getDealCount() == 1 || campaign.getTermCount(Terms.DEAL) == 1)) {
            evaluateDeal(campaign, matchedDealIndex);
        } else if (!evaluateDeals(campaign)) {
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

    /** Appends the next creative that the impression allows to {@link #allowedCreativeIndexes}, if there is one. */
    private boolean findNextCreative(IndexedCampaign campaign) {
        while (checkedCreativeCount < campaign.getCreativeCount()) {
            int index = checkedCreativeCount++;
            query.work.countSteps(WorkCounter.OBJECT_STEPS);
            if (query.getTerms(Terms.FORMAT).contains(campaign.getFormatTerm(index))) {
                Rule violation = findCreativeViolation(campaign, index);
                if (violation == null) {
                    allowedCreativeIndexes.add(index);
                    return true;
                }
                latestViolation = Rule.selectLater(latestViolation, violation);
            }
        }
        return false;
    }

    /** Returns the first rule that excludes a creative of an offered format on every deal, or null. */
    private @Nullable Rule findCreativeViolation(IndexedCampaign campaign, int index) {
        query.work.countSteps(CreativeFilters.KIND_COUNT * WorkCounter.OBJECT_STEPS);
        Rule violation = checksAdvertiser ? campaign.getAdvertiser(index).findViolation(query) : null;
        if (violation == null && checksContent) {
            violation = campaign.getContent(index).findViolation(query);
        }
        if (violation == null) {
            violation = campaign.getMarkup(index).findViolation(query);
        }
        if (violation != null) {
            return violation;
        }
        if (query.isDuplicateInPod(campaign, index)) {
            return Rule.PODDEDUPE;
        }
        return !query.excludedCreativeIds.isEmpty() && query.excludedCreativeIds.contains(campaign.getIdTerm(index))
                ? Rule.EXCLUDED_CREATIVES
                : null;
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
        for (int index = 0; index < allowedCreativeIndexes.size() || findNextCreative(campaign); index++) {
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
        Rule violation = query.hasDealAllowList(offeredIndex)
                ? query.findDealViolation(offeredIndex, campaign.getAdvertiser(allowedIndex))
                : null;
        if (violation != null) {
            return violation;
        }
        long floorMicros = query.getFloorMicros(offeredIndex, campaign.getDurationSeconds(allowedIndex));
        boolean isFixedPrice = query.isFixedPrice(offeredIndex);
        if (isFixedPrice && floorMicros > query.getFloorMicros(offeredIndex)) {
            return Rule.FIXED_PRICE;
        }
        if (floorMicros > CampaignValidator.MAX_PRICE_MICROS) {
            return Rule.UNUSABLE_FLOOR;
        }
        long bidMicros = isFixedPrice ? floorMicros : Math.max(campaign.getBidPriceMicros(), floorMicros);
        if (floorMicros > campaign.getMaxPriceMicros() || !RefusedPrices.canPay(refusedPriceMicros, bidMicros)) {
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
