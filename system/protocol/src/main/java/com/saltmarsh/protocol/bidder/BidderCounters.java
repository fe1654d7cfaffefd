package com.saltmarsh.protocol.bidder;

/** What a bidder has done since its start, for metrics. Confined to the bidder's thread. */
public final class BidderCounters {
    private static final long WINDOW_NANOS = 1_000_000_000;

    private final long[] pricingCounts = new long[PricingResult.values().length];
    private long requestCount;
    private long busyNanos;
    private long invalidPriceCount;

    private long windowStartNanos;
    private long windowStartBusyNanos;
    private double utilization;

    BidderCounters(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void recordBatch(int batchSize, long serviceNanos) {
        requestCount += batchSize;
        busyNanos += batchSize > 0 ? serviceNanos : 0;
    }

    void recordPricing(PricingResult result) {
        pricingCounts[result.ordinal()]++;
    }

    void recordInvalidPrice() {
        invalidPriceCount++;
    }

    void onTick(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            // A batch counts when it ends, so a window can get more than its length.
            utilization = Math.min(1, (double) (busyNanos - windowStartBusyNanos) / (nowNanos - windowStartNanos));
            windowStartNanos = nowNanos;
            windowStartBusyNanos = busyNanos;
        }
    }

    public long getRequestCount() {
        return requestCount;
    }

    /** Returns the elapsed time of all auctions, the pricer's included. */
    public long getBusyNanos() {
        return busyNanos;
    }

    /** Returns the share of the latest full second that auctions took. */
    public double getUtilization() {
        return utilization;
    }

    public long getPricingCount(PricingResult result) {
        return pricingCounts[result.ordinal()];
    }

    /** Returns the number of prices that were outside their candidate's limits. */
    public long getInvalidPriceCount() {
        return invalidPriceCount;
    }
}
