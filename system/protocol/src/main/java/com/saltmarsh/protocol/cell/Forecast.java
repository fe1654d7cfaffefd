package com.saltmarsh.protocol.cell;

import org.jspecify.annotations.Nullable;

/** What a request that arrives now can expect of the least loaded bidder. It is reused. */
final class Forecast {
    /** The wait for the auctions of earlier requests. */
    long queueNanos;

    /** See {@link BidderQueue#getExcessDelayNanos}. */
    long excessDelayNanos;

    /** The round trip, the auction and the sync. Behind a queue, the rest of a full batch counts too. */
    long unloadedLatencyNanos;

    /** Without a {@code queue}, all values are 0. */
    void update(@Nullable BidderQueue queue, long storeNanos, long nowNanos) {
        queueNanos = queue == null ? 0 : queue.estimateQueueNanos(nowNanos);
        excessDelayNanos = queue == null ? 0 : queue.getExcessDelayNanos(nowNanos);
        unloadedLatencyNanos = queue == null
                ? 0
                : queue.getRoundTripNanos()
                        + queue.estimateWorkNanos(1)
                        + (queueNanos > 0 ? queue.getBatchWorkLimitNanos() : 0)
                        + storeNanos;
    }
}
