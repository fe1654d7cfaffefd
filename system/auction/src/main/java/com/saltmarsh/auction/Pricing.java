package com.saltmarsh.auction;

/**
 * One deal at one floor, under which prices have the order of bid prices. A deal whose floor depends on a video's
 * duration has one pricing for each floor that a creative in the index can get. Reused.
 */
final class Pricing {
    /** Positive, and different after each {@link #reset}. It is the key of cached results. */
    long serialNumber;

    int dealIndex;
    long floorMicros;

    private final Query query;
    private boolean isFixedPrice;
    private boolean hasDurationFloors;

    Pricing(Query query) {
        this.query = query;
    }

    void reset(long newSerialNumber, int newDealIndex, long newFloorMicros) {
        serialNumber = newSerialNumber;
        dealIndex = newDealIndex;
        floorMicros = newFloorMicros;
        isFixedPrice = query.isFixedPrice(dealIndex);
        hasDurationFloors = query.hasDurationFloors(dealIndex);
    }

    long getPriceMicros(long sortKey) {
        return isFixedPrice ? floorMicros : Math.max(floorMicros, Postings.getBidPriceMicros(sortKey));
    }

    /** Returns false if {@link #allowsClass} is true for every class. */
    boolean restrictsClasses() {
        return hasDurationFloors || query.hasDealAllowList(dealIndex);
    }

    /** Checks only the rules of the deal and the floor, and not {@link CreativeClass#findViolation}. */
    boolean allowsClass(CreativeClass creativeClass) {
        query.work.countSteps(WorkCounter.OBJECT_STEPS);
        if (creativeClass instanceof AdvertiserClass advertiser) {
            return query.findDealViolation(dealIndex, advertiser) == null;
        }
        if (creativeClass instanceof SlotClass slotClass) {
            return appliesToDuration(slotClass.durationSeconds());
        }
        return !(creativeClass instanceof MarkupClass markup)
                || appliesToDuration(markup instanceof VideoClass video ? video.durationSeconds() : 0);
    }

    /** Returns whether {@link #floorMicros} is the deal's floor for a creative. */
    boolean appliesTo(IndexedCampaign campaign, int creativeIndex) {
        return !hasDurationFloors || appliesToDuration(campaign.getDurationSeconds(creativeIndex));
    }

    private boolean appliesToDuration(int durationSeconds) {
        return !hasDurationFloors || floorMicros == query.getFloorMicros(dealIndex, durationSeconds);
    }
}
