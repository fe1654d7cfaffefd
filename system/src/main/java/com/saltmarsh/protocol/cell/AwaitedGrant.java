package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.OfferId;

/** An offer for which its gateway or its bidder asks the wallet. */
final class AwaitedGrant {
    final PendingRequest request;
    final PendingOffer pending;
    /** The first request of each batch carries the batch's token of the {@link GrantLimiter}. */
    boolean holdsToken;

    /** When the gateway sent the request, or learned that the bidder had. */
    long sendNanos;

    AwaitedGrant(PendingRequest request, PendingOffer pending) {
        this.request = request;
        this.pending = pending;
    }

    OfferId getOfferId() {
        return new OfferId(pending.offerStream.id, pending.offer.sequence());
    }

    boolean isObsolete() {
        return pending.decided || !pending.awaitingGrant;
    }
}
