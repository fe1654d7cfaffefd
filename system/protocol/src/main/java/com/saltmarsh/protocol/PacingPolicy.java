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
    /** A campaign gets grants only while they and its refill requests are further apart than this. */
    public static final long IDLE_TIMEOUT_MILLIS = 1000;

    /** With a burst of 60 s, a campaign whose demand is far above its rate costs about one refill a second. */
    private static final int BATCHES_PER_BURST = 64;

    private PacingPolicy() {}

    /** Returns whether a campaign with {@code unspent} released money starts to be throttled. */
    public static boolean isScarce(long unspent, long burst, Pricing pricing) {
        return unspent < Math.max(pricing.bidPriceMicros(), burst / 4);
    }

    /** Returns the released and unspent money at which throttling ends, if it lasts for the idle timeout. */
    public static long computeSurplusThreshold(long burst) {
        return burst - burst / 4;
    }

    /** Returns whether the ordinary rules would give some cells less than a full slice, and so need grants. */
    public static boolean isBurstSmall(long burst, int cellCount, Pricing pricing) {
        return burst / 2 / Math.max(1, cellCount) < SlicePolicy.computeFullSlice(pricing.maxPriceMicros());
    }

    /** Returns the part of {@code request}, which is about 10 s of a cell's spend, that it spends while half a burst is released. */
    public static long scaleRequest(long request, long burst, long microsPerSecond) {
        return microsPerSecond == 0 ? 0 : (long) (request * Math.min(1, burst / 20.0 / microsPerSecond));
    }

    /** Returns the money that the wallet collects before it sends a refill that is smaller than its request. */
    public static long computeBatchSize(long burst, Pricing pricing) {
        return roundRefill(burst / BATCHES_PER_BURST, pricing);
    }

    /** Returns what any cell may hold. All cells together then stay below the surplus threshold. */
    public static long computeCellShare(long burst, int cellCount, Pricing pricing) {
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
