package com.saltmarsh.protocol.cell;

import java.util.List;

/**
 * The permission to write one response with bids. Its offers have no outcome until {@link #finish}, so a crash in
 * between presumes them. Any thread may read the public fields.
 */
public abstract class Delivery {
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

    Delivery(String requestId, List<Caller.Bid> bids, long expiryNanos) {
        this.requestId = requestId;
        this.bids = bids;
        this.expiryNanos = expiryNanos;
    }

    /** Returns whether it belongs to a {@link FundedBatch}, so that the worker can finish it on its own thread. */
    public boolean isPartOfBatch() {
        return false;
    }

    /**
     * Call it once, and on the cell's thread unless it {@link #isPartOfBatch}. The cell's next poll after that, or after the
     * batch's return, records the outcomes, unless the lease has been closed.
     */
    public abstract void finish(Result result);

    final void requireOpen(boolean isOpen) {
        if (!isOpen) {
            throw new IllegalStateException("the delivery of requestId=%s was finished twice".formatted(requestId));
        }
    }
}
