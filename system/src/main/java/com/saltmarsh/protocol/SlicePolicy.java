package com.saltmarsh.protocol;

/**
 * The sizes of slices at both lease levels, in micros. Caps and standing slices are counted in maximum prices. A cell's
 * limit is counted in bid prices, which most bids pay, so that a thin cap reaches more cells. See docs/slices.md.
 */
public final class SlicePolicy {
    /** The smallest slice that a cell asks for, in prices. */
    public static final int CELL_STANDING_PRICES = 128;
    /** The smallest slice that a bidder is offered, in prices. */
    public static final int BIDDER_STANDING_PRICES = 2;
    /** Recent demand is halved at this interval, so it averages three seconds of traffic. */
    public static final long DEMAND_HALF_LIFE_NANOS = 2_000_000_000;

    /** An advance covers this much of a cell's traffic: three intervals between early reports, and a commit. */
    public static final long ADVANCE_HORIZON_NANOS = 100_000_000;
    /** A cell returns what is left of an advance after this time. */
    public static final long ADVANCE_TTL_NANOS = 250_000_000;
    /** An advance of one price waits for a rare impression. A lower budget must still bind within 5 s. */
    private static final long SINGLE_PRICE_ADVANCE_TTL_NANOS = 4_000_000_000L;

    /** The standing slice of a cell whose grants are late. Busier campaigns get advances. */
    private static final int THROTTLED_CELL_PRICES = 4;
    /** Turns recent demand into about ten seconds of traffic. */
    private static final int DEMAND_MULTIPLIER = 3;
    /** Turns recent demand into the steady traffic between two regular reports. Demand that has just begun is underestimated. */
    private static final int URGENT_DEMAND_DIVISOR = 32;

    private SlicePolicy() {}

    /** Returns the remaining budget, 5%, down to which a campaign must never lack funding. */
    public static long computeStallThreshold(long budget) {
        return budget / 20;
    }

    /** Returns the most unspent money that may be below the wallet. While 5% is left, the wallet can fund a bid. */
    public static long computeCap(long budget, long remaining, long price) {
        long cap = Math.min(computeStallThreshold(budget) - price - 1, remaining / 2);
        return cap < price ? 0 : cap;
    }

    /** Returns the most that one cell may hold. Under a thin cap, some cells hold one price and the rest nothing. */
    public static long computeCellLimit(long cap, int cellCount, long price) {
        return Math.min(cap, Math.max(computeShare(cap, cellCount, price), price));
    }

    /** Returns one holder's equal share of {@code total} in whole prices, because a fraction of one cannot bid. */
    public static long computeShare(long total, int holderCount, long price) {
        long share = total / Math.max(1, holderCount);
        return share - share % price;
    }

    /** Returns what a cell whose grants are late may hold even above the cap. */
    public static long computeThrottledLimit(long remaining, int cellCount, long price) {
        if (remaining < (cellCount + 1) * price) {
            return 0; // One price for each cell would exhaust the campaign, and the cells would return it.
        }
        return Math.min(Math.max(computeShare(remaining / 2, cellCount, price), price), THROTTLED_CELL_PRICES * price);
    }

    /**
     * Returns the most that one cell may hold with an advance: its share and one price if all cells are throttled, and
     * down to half of its share if few are, because an excess then stalls the campaign in all other cells.
     *
     * @param throttledShare the share of all cells that are throttled
     * @param spendShare this cell's share of their recent spend
     */
    public static long computeAdvanceLimit(long remaining, double throttledShare, double spendShare, long price) {
        return (long) (remaining * throttledShare * spendShare * (1 + throttledShare) / 2) + price;
    }

    public static long computeAdvanceTtlNanos(long target, long price) {
        return target > price ? ADVANCE_TTL_NANOS : SINGLE_PRICE_ADVANCE_TTL_NANOS;
    }

    /** Returns the slice that a holder would have if there were no limit. */
    public static long computeTarget(int standingPrices, long recentDemand, long price) {
        return Math.max(standingPrices * price, Math.min(recentDemand, Long.MAX_VALUE / 16) * DEMAND_MULTIPLIER);
    }

    /** A slice is refilled at half of its target, or when it cannot pay the price. */
    public static boolean needsRefill(long balance, long target, long price) {
        return balance <= target / 2 || balance < price;
    }

    /** An early report is worth its message if the slice has room for a price and may run out before a regular one. */
    public static boolean isRefillUrgent(long balance, long target, long recentDemand, long price) {
        return balance + price <= Math.min(target, recentDemand / URGENT_DEMAND_DIVISOR);
    }
}
