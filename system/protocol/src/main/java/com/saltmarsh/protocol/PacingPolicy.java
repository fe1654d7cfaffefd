package com.saltmarsh.protocol;

import com.saltmarsh.protocol.model.Pricing;

/**
 * The thresholds and refill sizes of throttled campaigns, in micros. A campaign's {@code burst} is the most released money
 * that can be unspent, or 0 if it has only a daily budget. Its {@code window} is the part of the burst that throttling
 * distributes. See docs/slices.md.
 */
public final class PacingPolicy {
    /** Each refill can change the index of the cell's bidders, and requests wait meanwhile. */
    public static final int MAX_THROTTLED_REFILLS_PER_REPORT = 512;
    /** A release that is later than this is not waited for. */
    public static final long RELEASE_HORIZON_MILLIS = 60_000;
    /** A campaign gets grants only while they and its refill requests are further apart than this. */
    public static final long IDLE_TIMEOUT_MILLIS = 1000;

    /** With {@link #AMPLE_PRICE_COUNT}, this is below the 2 s and 100 prices from which P5 covers a paced campaign. */
    public static final long AMPLE_RELEASE_MILLIS = 1500;

    /** A burst that holds less than this time of its release is refilled before any probe of another campaign. */
    public static final long SHORT_BURST_MILLIS = 5000;

    private static final int AMPLE_PRICE_COUNT = 80;

    private static final int BATCHES_PER_BURST = 64;
    /** A campaign with a long burst, whose demand is far above its rate, costs at most four refills a second. */
    private static final int BATCHES_PER_WINDOW = 8;

    private PacingPolicy() {}

    /**
     * Returns the released and unspent money from which a campaign is never throttled.
     *
     * @param release what the schedule releases in {@link #AMPLE_RELEASE_MILLIS}
     * @param burst {@link Long#MAX_VALUE} if the campaign is not even. That of a short flight holds less than {@code release}
     */
    public static long computeAmpleThreshold(long release, long burst, Pricing pricing) {
        long minMicros = AMPLE_PRICE_COUNT * pricing.maxPriceMicros();
        return Math.clamp(computeSurplusThreshold(burst), minMicros, minMicros + release);
    }

    /** Returns the part of {@code burst} whose surplus threshold is at most about {@code ampleThreshold}. */
    public static long computeWindow(long burst, long ampleThreshold) {
        return Math.min(burst, ampleThreshold + ampleThreshold / 3);
    }

    /** Returns whether a campaign with {@code unspent} released money starts to be throttled. */
    public static boolean isScarce(long unspent, long window, Pricing pricing) {
        return unspent < Math.max(pricing.bidPriceMicros(), window / 4);
    }

    /** Returns the released and unspent money at which throttling ends, if it lasts for the idle timeout. */
    public static long computeSurplusThreshold(long window) {
        return window - window / 4;
    }

    /** Returns the part of {@code request}, which is about 10 s of a cell's spend, that it spends while half a window is released. */
    public static long scaleRequest(long request, long window, long microsPerSecond) {
        return microsPerSecond == 0 ? 0 : (long) (request * Math.min(1, window / 20.0 / microsPerSecond));
    }

    /** Returns the money that the wallet collects before it sends a refill that is smaller than its request. */
    public static long computeBatchSize(long burst, long window, Pricing pricing) {
        return roundRefill(Math.min(burst / BATCHES_PER_BURST, window / BATCHES_PER_WINDOW), pricing);
    }

    /** Returns what any cell may hold. All cells together then stay below the surplus threshold. */
    public static long computeCellShare(long window, int cellCount, Pricing pricing) {
        return roundRefill(window / 2 / Math.max(1, cellCount), pricing);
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
