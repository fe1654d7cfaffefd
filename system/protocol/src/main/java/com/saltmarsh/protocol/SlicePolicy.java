package com.saltmarsh.protocol;

/**
 * The sizes of slices at both lease levels, in micros. Standing slices are counted in maximum prices. A cell's limit is
 * counted in bid prices, which most bids pay, so that a small cap reaches more cells. See docs/slices.md.
 */
public final class SlicePolicy {
    /**
     * The largest slice of a cell without demand, in prices. It lasts until a refill even if the campaign gets all of the
     * cell's traffic. Under a lower limit, the cell's bidders get no slices.
     */
    public static final int MAX_CELL_STANDING_PRICES = 256;
    /** The smallest slice that a bidder is offered, in prices. */
    public static final int BIDDER_STANDING_PRICES = 2;
    /** A slice this many times its target is returned down to the target. */
    public static final int EXCESS_FACTOR = 4;

    /** Recent demand is halved at this interval, so it averages three seconds of traffic. */
    public static final long DEMAND_HALF_LIFE_NANOS = 2_000_000_000;

    /** One price to bid with, and one for the time until its refill. */
    private static final int MIN_CELL_STANDING_PRICES = 2;
    /**
     * The wallet's part is at least this many equal shares of a remainder. With 32 cells that leaves two stalled ones under
     * P5's 5%. Fewer cells each hold more, so a slow one needs longer to spend its slice.
     */
    private static final double MIN_WALLET_CELL_SHARES = 8;

    /** A larger part would turn most bids of a small budget into grants. */
    private static final double MAX_WALLET_SHARE = 0.4;

    /** These two are a linear fit of the inverse of the normal loss function. */
    private static final double IMBALANCE_FACTOR = 1.3;

    private static final double TOLERANCE_FACTOR = 5;

    /** Half of P5's 5%. Recalling this share of a budget would only turn more bids into grants, which can be late. */
    private static final double TOLERATED_BUDGET_SHARE = 0.025;

    /** Fewer cells count as this many for a renewal pool, so that the money outside it lasts until its withdrawal in a burst. */
    private static final int MIN_POOL_CELL_COUNT = 8;

    private static final int MAX_RESERVE_FACTOR = 6;
    /** The factor of the grant reserve falls in inverse proportion to the number of cells, down to 1 at this number. */
    private static final int UNIT_RESERVE_CELL_COUNT = 128;
    /** From this share of late grants on, one cell spends the last price about as soon as the wallet. */
    private static final double LAST_PRICE_LATE_SHARE = 0.95;
    /** Turns recent demand into about ten seconds of traffic. */
    private static final int DEMAND_MULTIPLIER = 3;

    public static final long MIN_REPORT_INTERVAL_NANOS = 25_000_000;

    /** Below the 100 ms of silence after which a gateway probes the replicas. */
    public static final long MAX_REPORT_INTERVAL_NANOS = 80_000_000;

    /** Between those bounds, the wallet gets 1,600 reports a second. */
    private static final long FLEET_REPORT_INTERVAL_NANOS = 625_000;

    private SlicePolicy() {}

    /**
     * Returns the most unspent money that may be below the wallet. If all grants are in time, the wallet keeps {@code reserve}. If none is, it keeps one maximum price.
     *
     * @param leased the part of {@code remaining} that the cells hold
     * @param reserve see {@link #computeReserve}
     * @param lateShare the mean of the cells' shares of late grants
     */
    public static long computeCap(
            long remaining, long leased, long reserve, double lateShare, long price, long maxPrice) {
        long kept = Math.clamp(reserve, 0, Math.max(0, remaining));
        long cap = remaining - Math.max((long) (kept * (1 - lateShare)), maxPrice);
        if (cap >= price) {
            return cap - cap % price;
        }
        // Fractions of the last price cannot bid, so the wallet collects them before it leases all to one cell.
        boolean isCollected = leased == 0 || leased == remaining;
        return lateShare >= LAST_PRICE_LATE_SHARE && remaining >= price && isCollected ? remaining : 0;
    }

    /**
     * Returns the money that the wallet keeps for grants. Grants even out the demand of several cells. A single cell spends
     * the same money from its slice, where no stall of the wallet can delay it.
     *
     * @param grantReserve see {@link #computeGrantReserve}
     */
    public static long computeReserve(long remaining, long tolerated, long grantReserve, int cellCount, long price) {
        return cellCount == 1
                ? 0
                : Math.max(
                        computeWalletPart(remaining, tolerated, cellCount, price),
                        Math.min(grantReserve, remaining - tolerated));
    }

    /**
     * Returns the money that funds the cells that spend their slices first, until the others have spent all but {@code
     * tolerated}. Under random demand that grows with the square root of the remainder and of the number of cells. Many cells
     * get no more than that, because each of its bids is a grant.
     */
    public static long computeWalletPart(long remaining, long tolerated, int cellCount, long price) {
        double available = Math.max(0, remaining);
        double imbalance = IMBALANCE_FACTOR * Math.sqrt(available * cellCount * price) - TOLERANCE_FACTOR * tolerated;
        double minShare = Math.min(MAX_WALLET_SHARE, MIN_WALLET_CELL_SHARES / Math.max(1, cellCount));
        return (long) Math.clamp(imbalance, available * minShare, available * MAX_WALLET_SHARE);
    }

    /**
     * Returns a multiple of {@code grantDemand}, the money that grant requests asked for in about the time that a recall
     * takes. A reserve turns bids from slices into grants, whose packets a leader of many cells cannot afford.
     */
    public static long computeGrantReserve(long grantDemand, int cellCount) {
        int factor = Math.clamp(UNIT_RESERVE_CELL_COUNT / Math.max(1, cellCount), 1, MAX_RESERVE_FACTOR);
        return Math.min(grantDemand, Long.MAX_VALUE / factor) * factor;
    }

    /** Returns the slices that are not recalled for the grant reserve while the wallet has money. */
    public static long computeToleratedSlices(long budget) {
        return (long) (budget * TOLERATED_BUDGET_SHARE);
    }

    /** Divides {@code cap} in whole prices. The cells of the lowest {@code rank} get the rest of the division. */
    public static long computeCellLimit(long cap, int rank, int cellCount, long price) {
        long share = computeShare(cap, cellCount, price);
        long extra = cap - share * cellCount - rank * price;
        return share + (extra < price ? 0 : price) + (rank == 0 ? cap % price : 0);
    }

    /** Returns the time between a cell's reports. Refills, exhaustions and most recalls wait for the reply to one. */
    public static long computeReportIntervalNanos(int cellCount) {
        return Math.clamp(
                cellCount * FLEET_REPORT_INTERVAL_NANOS, MIN_REPORT_INTERVAL_NANOS, MAX_REPORT_INTERVAL_NANOS);
    }

    /** Returns the largest slice of a cell without demand. */
    public static long computeFullSlice(long maxPrice) {
        return MAX_CELL_STANDING_PRICES * maxPrice;
    }

    /** Returns what a new lease gets. If the cap has fewer prices than there are cells, the first leases get one each. */
    public static long computeStandingSlice(long cap, int cellCount, long price, long maxPrice) {
        return cap < price ? 0 : Math.clamp(computeShare(cap, cellCount, price), price, computeFullSlice(maxPrice));
    }

    /** A renewed slice follows the size that refills and returns give to a cell. Any other must fit into a cell's limit. */
    public static boolean isStandingSliceOutdated(long slice, long target, boolean isRenewed) {
        return isRenewed
                ? slice < target || slice / EXCESS_FACTOR > target
                : slice <= target / 2 || slice - slice / 4 > target;
    }

    /**
     * Returns the money for renewals. It is 0 unless the cells, which hold {@code leased}, are far below the cap, because a
     * renewal is not checked against the cap, and a grant cannot use a pool.
     */
    public static long computeRenewalPool(long cap, long leased, int cellCount, long maxPrice) {
        return cap / 2 / Math.max(MIN_POOL_CELL_COUNT, cellCount) >= computeFullSlice(maxPrice) && leased <= cap / 2
                ? cap / 4
                : 0;
    }

    public static int computeCellStandingPrices(long limit, long price) {
        return Math.clamp(Math.ceilDiv(limit, price), MIN_CELL_STANDING_PRICES, MAX_CELL_STANDING_PRICES);
    }

    /** Returns one holder's equal share of {@code total} in whole prices, because a fraction of one cannot bid. */
    public static long computeShare(long total, int holderCount, long price) {
        long share = total / Math.max(1, holderCount);
        return share - share % price;
    }

    /** Returns the slice that a holder would have if there were no limit. */
    public static long computeTarget(int standingPrices, long recentDemand, long price) {
        return Math.max(standingPrices * price, Math.min(recentDemand, Long.MAX_VALUE / 16) * DEMAND_MULTIPLIER);
    }

    /** A slice is refilled at half of its target, or when it cannot pay the price. */
    public static boolean needsRefill(long balance, long target, long price) {
        return balance <= target / 2 || balance < price;
    }
}
