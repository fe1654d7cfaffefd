package com.saltmarsh.protocol.cell;

/**
 * The number of requests that a gateway takes at a time. It falls while answers are late at a rate that can saturate
 * the event loop, so that the gateway sheds requests instead of letting all of them time out. Otherwise it rises.
 */
final class InFlightLimit {
    private static final int MAX_LIMIT = 8192;

    /** The range of a request's work after its dispatch. */
    private static final long MIN_SERVICE_NANOS = 20_000;

    private static final long MAX_SERVICE_NANOS = 70_000;

    /** The limit is stable when one answer in three is late. */
    private static final double INCREASE = 0.25;

    private static final double DECREASE = 0.5;

    /** Late answers may come from the network. Timeouts lower the limit further, to what saturated bidders can serve. */
    private static final int TIMEOUT_FLOOR_DIVISOR = 3;

    private static final long RATE_WINDOW_NANOS = 100_000_000;
    private static final long HIGH_ARRIVAL_COUNT = RATE_WINDOW_NANOS / MAX_SERVICE_NANOS;

    private static final int AUCTION_SAMPLE_COUNT = 64;

    private final long lateNanos;
    private final long timeoutNanos;
    private final long maxAuctionNanos;
    private final long maxSwitchCostNanos;
    private final double minLimit;
    private final double maxLimit;
    private double limit;
    private long averageAuctionNanos;
    private long windowIndex;
    private int arrivalCount;
    private int previousArrivalCount;

    InFlightLimit(long deadlineNanos) {
        lateNanos = deadlineNanos * 6 / 10;
        timeoutNanos = deadlineNanos * 9 / 10;
        maxAuctionNanos = deadlineNanos / 2;
        maxSwitchCostNanos = deadlineNanos / 2;
        minLimit = (double) Math.min(MAX_LIMIT, deadlineNanos / MAX_SERVICE_NANOS);
        maxLimit = (double) Math.min(MAX_LIMIT, deadlineNanos / MIN_SERVICE_NANOS);
        limit = maxLimit;
    }

    int getLimit() {
        return (int) limit;
    }

    /** Returns whether answers have been late for longer than one stall, so that duplicate work would make it worse. */
    boolean isCongested() {
        return limit < maxLimit / 2;
    }

    void recordArrival(long nowNanos) {
        long newWindowIndex = Math.floorDiv(nowNanos, RATE_WINDOW_NANOS);
        if (newWindowIndex != windowIndex) {
            previousArrivalCount = newWindowIndex == windowIndex + 1 ? arrivalCount : 0;
            arrivalCount = 0;
            windowIndex = newWindowIndex;
        }
        arrivalCount++;
    }

    /**
     * Returns the delay that is expected from moving traffic to an idle bidder or witness, whose caches and code are cold.
     * It grows from 0 at a high rate to its maximum at twice that rate. See journal/request-cost.md.
     */
    long getSwitchCostNanos() {
        return maxSwitchCostNanos
                * Math.clamp(getRecentArrivalCount() - HIGH_ARRIVAL_COUNT, 0, HIGH_ARRIVAL_COUNT)
                / HIGH_ARRIVAL_COUNT;
    }

    private int getRecentArrivalCount() {
        return Math.max(arrivalCount, previousArrivalCount);
    }

    /** At a lower rate, late answers come from a stall or the network, and shedding would not prevent them. */
    boolean isRateHigh() {
        return getRecentArrivalCount() > HIGH_ARRIVAL_COUNT;
    }

    /** Returns whether a request's wait in socket buffers has left it less time than an auction takes at present. */
    boolean isTooLate(long remainingNanos) {
        return remainingNanos < averageAuctionNanos && isRateHigh();
    }

    /** {@code latencyNanos} counts from the request's arrival, and {@code auctionNanos} from its admission. */
    void recordAnswer(long latencyNanos, long auctionNanos) {
        // The cap lets new requests in after a stall, so that the average can fall again.
        averageAuctionNanos += (Math.min(auctionNanos, maxAuctionNanos) - averageAuctionNanos) / AUCTION_SAMPLE_COUNT;
        if (latencyNanos <= lateNanos || !isRateHigh()) {
            limit = Math.min(limit + INCREASE, maxLimit);
        } else {
            double floor = latencyNanos < timeoutNanos ? minLimit : minLimit / TIMEOUT_FLOOR_DIVISOR;
            limit = Math.max(limit - DECREASE, Math.min(limit, floor));
        }
    }
}
