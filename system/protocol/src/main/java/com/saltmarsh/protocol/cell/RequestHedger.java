package com.saltmarsh.protocol.cell;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request whose bidder is late to a second bidder; the first reply wins. The second bidder must be much faster
 * than the first, so a slow gateway, network or cell hedges little, and adds no load. See journal/routing.md.
 */
final class RequestHedger {
    /** A request is hedged once its batch has been unanswered for this many times the second bidder's estimated latency. */
    private static final double MIN_LATENCY_RATIO = 2;

    /** A larger request is itself the likely cause of its delay, and would occupy the second bidder too. */
    private static final int MAX_HEDGED_BYTES = 32 << 10;

    private final StreamRouter router;
    private final CellAdmission admission;
    private final IntSupplier candidateLimit;
    private final long minWaitNanos;
    private final long retryIntervalNanos;
    private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();

    RequestHedger(StreamRouter router, CellAdmission admission, IntSupplier candidateLimit) {
        this.router = router;
        this.admission = admission;
        this.candidateLimit = candidateLimit;
        this.minWaitNanos = router.getTuning().minHedgeWaitNanos();
        this.retryIntervalNanos = router.getTuning().hedgeRetryNanos();
    }

    void addRequest(PendingRequest request) {
        if (request.body.length <= MAX_HEDGED_BYTES) {
            requests.add(request);
        }
    }

    /** Returns the delay until the next request may need a hedge. */
    long hedgeLateRequests(long nowNanos) {
        for (; !requests.isEmpty(); requests.remove()) {
            PendingRequest request = requests.element();
            if (!request.isWaitingForBidder() || request.dispatchCount > 1) {
                continue;
            }
            long waitNanos = nowNanos - request.auctionStartNanos;
            if (waitNanos < minWaitNanos) {
                return minWaitNanos - waitNanos;
            }
            BidderStream stream = findFasterStream(request, request.streamId, nowNanos - request.sendNanos, nowNanos);
            if (stream == null) {
                return retryIntervalNanos;
            }
            if (stream.estimateLatencyNanos(nowNanos) + router.estimateSwitchCostNanos(stream)
                    < request.cutoffNanos - nowNanos) {
                stream.dispatchRequest(request, candidateLimit.getAsInt(), nowNanos);
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns whether a wait is long, and another bidder would have been much faster. */
    boolean shouldHedge(PendingRequest request, long waitNanos, long nowNanos) {
        return waitNanos >= minWaitNanos && findFasterStream(request, 0, waitNanos, nowNanos) != null;
    }

    /** An idle bidder looks fast even when its host is saturated, so an overloaded cell does not hedge. */
    private @Nullable BidderStream findFasterStream(
            PendingRequest request, long excludedStreamId, long waitNanos, long nowNanos) {
        BidderStream stream =
                admission.isOverloaded() ? null : router.findPreferredStream(request, excludedStreamId, nowNanos);
        return stream != null
                        && stream.estimateLatencyNanos(nowNanos) * MIN_LATENCY_RATIO
                                        + router.estimateSwitchCostNanos(stream)
                                <= waitNanos
                ? stream
                : null;
    }
}
