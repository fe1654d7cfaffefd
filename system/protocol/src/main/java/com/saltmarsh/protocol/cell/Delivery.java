package com.saltmarsh.protocol.cell;

import java.util.List;

/**
 * The permission to write one response with bids. Its offers have no outcome until {@link #finish}, so a crash in
 * between presumes them. Any thread may read the public fields.
 */
public final class Delivery {
    /** What became of the response. */
    public enum Result {
        /** The socket has it, so the bids are charged. */
        WRITTEN,
        /** The request got another answer, so the bids are void. */
        DISCARDED,
        /** The permission expired, and the request is unanswered. The cell renews it, or sends a no-bid. */
        EXPIRED
    }

    public final String requestId;
    public final List<Caller.Bid> bids;

    /** The write must start before this time of the cell's clock. */
    public final long expiryNanos;

    final PendingRequest request;
    final Caller caller;
    final List<PendingOffer> offers;

    /** The catalog version against which the bids were checked. */
    final long catalogVersion;

    private final DeliveryTracker tracker;

    Delivery(
            PendingRequest request,
            Caller caller,
            List<PendingOffer> offers,
            List<Caller.Bid> bids,
            long expiryNanos,
            long catalogVersion,
            DeliveryTracker tracker) {
        this.requestId = request.requestId;
        this.request = request;
        this.caller = caller;
        this.offers = offers;
        this.bids = bids;
        this.expiryNanos = expiryNanos;
        this.catalogVersion = catalogVersion;
        this.tracker = tracker;
    }

    /** Call it once, on the cell's thread. The cell's next poll records the outcomes, unless the lease has been closed. */
    public void finish(Result result) {
        tracker.onFinished(this, result);
    }
}
