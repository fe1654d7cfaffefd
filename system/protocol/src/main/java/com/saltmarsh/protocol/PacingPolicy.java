package com.saltmarsh.protocol;

import com.saltmarsh.protocol.model.Pricing;

/**
 * The thresholds and refill sizes of throttled campaigns, in micros. A campaign's {@code burst} is the most released money
 * that can be unspent, or 0 if it has only a daily budget. See docs/slices.md.
 */
public final class PacingPolicy {
    /** Each refill can change the index of the cell's bidders, and requests wait meanwhile. */
    public static final int MAX_THROTTLED_REFILLS_PER_REPORT = 512;
    /** A release that is later than this is not waited for. */
    public static final long RELEASE_HORIZON_MILLIS = 60_000;
    /** A price that stays unspent in a cell for this long shows that grants would be rare. */
    public static final long MAX_SURPLUS_TIMEOUT_MILLIS = 1000;

    /** A refill and the report of its spend take this long. */
    private static final long MIN_SURPLUS_TIMEOUT_MILLIS = 150;
    /** With a burst of 60 s, a campaign whose demand is far above its rate costs about one refill a second. */
    private static final int BATCHES_PER_BURST = 64;

    private PacingPolicy() {}

    /** Returns whether a campaign with {@code unspent} released money starts to be throttled. */
    public static boolean isScarce(long unspent, long burst, Pricing pricing) {
        return unspent < Math.max(pricing.bidPriceMicros(), burst / 4);
    }

    /** Returns the released and unspent money at which throttling ends, if it lasts for the surplus timeout. */
    public static long computeSurplusThreshold(long burst) {
        return burst - burst / 4;
    }

    /** Returns the time in which {@code microsPerSecond} fill the rest of the burst, within limits. */
    public static long computeSurplusTimeoutMillis(long burst, long microsPerSecond) {
        return microsPerSecond == 0
                ? MAX_SURPLUS_TIMEOUT_MILLIS
                : Math.clamp(
                        (long) (250.0 * burst / microsPerSecond),
                        MIN_SURPLUS_TIMEOUT_MILLIS,
                        MAX_SURPLUS_TIMEOUT_MILLIS);
    }

    /** Returns the money that the wallet collects before it sends a refill that is smaller than its request. */
    public static long computeBatchSize(long burst, Pricing pricing) {
        return roundRefill(burst / BATCHES_PER_BURST, pricing);
    }

    /** Returns the most that one cell holds. All cells together then stay below the surplus threshold. */
    public static long computeCellLimit(long burst, int cellCount, Pricing pricing) {
        return roundRefill(burst / 2 / Math.max(1, cellCount), pricing);
    }

    /** Returns the refill of a cell that has requested none. */
    public static long computeProbeSize(long free, int cellCount, Pricing pricing) {
        return roundRefill(
                Math.min(free / 2 / Math.max(1, cellCount), SlicePolicy.computeFullSlice(pricing.maxPriceMicros())),
                pricing);
    }

    /** Returns whole bid prices, and at least the maximum price, so that the cell can meet any floor. */
    public static long roundRefill(long micros, Pricing pricing) {
        return Math.max(pricing.maxPriceMicros(), micros - micros % pricing.bidPriceMicros());
    }
}
