package com.saltmarsh.protocol.cell;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Sends a request whose bidder is late to a second bidder; the first reply wins. The second bidder must be much faster
 * than the first, so a slow gateway, network or cell hedges little, and adds no load. See journal/routing.md.
 */
final class RequestHedger {
    /** A request is hedged once it has waited this many times the second bidder's estimated latency. */
    private static final int MIN_LATENCY_RATIO = 2;

    private final StreamRouter router;
    private final IntSupplier candidateLimit;
    private final long minWaitNanos;
    private final long retryIntervalNanos;
    private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();

    RequestHedger(StreamRouter router, IntSupplier candidateLimit, long deadlineNanos) {
        this.router = router;
        this.candidateLimit = candidateLimit;
        this.minWaitNanos = deadlineNanos * 3 / 10;
        this.retryIntervalNanos = deadlineNanos / 10;
    }

    void addRequest(PendingRequest request) {
        requests.add(request);
    }

    /** Returns the delay until the next request may need a hedge. */
    long hedgeLateRequests(long nowNanos) {
        for (; !requests.isEmpty(); requests.remove()) {
            PendingRequest request = requests.element();
            if (!request.isWaitingForBidder() || request.dispatchCount > 1) {
                continue;
            }
            long waitNanos = nowNanos - request.arrivalNanos;
            if (waitNanos < minWaitNanos) {
                return minWaitNanos - waitNanos;
            }
            BidderStream stream = router.findFastestStream(request.streamId, nowNanos);
            if (stream == null || stream.estimateLatencyNanos(nowNanos) * MIN_LATENCY_RATIO > waitNanos) {
                return retryIntervalNanos;
            }
            if (stream.estimateLatencyNanos(nowNanos) < request.cutoffNanos - nowNanos) {
                stream.dispatchRequest(request, candidateLimit.getAsInt(), nowNanos);
            }
        }
        return Long.MAX_VALUE;
    }
}
