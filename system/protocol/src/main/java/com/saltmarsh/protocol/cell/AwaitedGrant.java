package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.OfferId;

/** An offer for which its gateway or its bidder asks the wallet. */
final class AwaitedGrant {
    final PendingRequest request;
    final PendingOffer pending;
    final boolean isFromBidder;
    /** False if the offer was funded or void on its arrival, so that the answer's delay cost nothing. */
    final boolean isNeeded;
    /** The first request of each batch carries the batch's token of the {@link GrantLimiter}. */
    boolean holdsToken;

    /** The number of leading candidates that the request covers, once it is sent. */
    int requestedCount;

    /** When the gateway sent the request, or learned that the bidder had. */
    long sendNanos;

    AwaitedGrant(PendingRequest request, PendingOffer pending, boolean isFromBidder) {
        this.request = request;
        this.pending = pending;
        this.isFromBidder = isFromBidder;
        this.requestedCount = pending.offer.requestedCount();
        this.isNeeded = pending.needsFunding();
    }

    OfferId getOfferId() {
        return new OfferId(pending.offerStream.id, pending.offer.sequence());
    }

    long getMaxStoreNanos() {
        return GrantRequest.computeStoreNanos(request.getTimeoutNanos());
    }

    boolean isObsolete() {
        return pending.decided || !pending.awaitingGrant;
    }
}
