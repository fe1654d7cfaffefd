package com.saltmarsh.protocol.cell;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A bid request from its arrival until its answer. */
final class PendingRequest {
    private static final byte[] NO_BODY = {};

    final long arrivalNanos;
    byte[] body;
    /** When the request gets a no-bid if it has nothing better. */
    long cutoffNanos;

    int dispatchCount;
    /** The bidders that have the request and have not answered it. */
    int awaitedReplyCount;
    /** The stream of the latest dispatch. */
    long streamId;

    String requestId = "";
    /** The offers that are being funded or recorded; empty while the request waits for a bidder. */
    List<PendingOffer> offers = List.of();

    int awaitedGrantCount;
    /** The stores that have yet to confirm the receipts: the disk and, under quorum durability, the ledger. */
    int awaitedStoreCount;

    long logPosition;

    /** When the receipts were appended. */
    long appendNanos;

    private @Nullable Caller caller;

    PendingRequest(byte[] body, long arrivalNanos, long cutoffNanos, Caller caller) {
        this.body = body;
        this.arrivalNanos = arrivalNanos;
        this.cutoffNanos = cutoffNanos;
        this.caller = caller;
    }

    boolean isAnswered() {
        return caller == null;
    }

    boolean isWaitingForBidder() {
        return caller != null && offers.isEmpty();
    }

    /** Marks the request as answered. It may stay in timer queues, so it drops its references. */
    Caller takeCaller() {
        Caller taken = Objects.requireNonNull(caller);
        caller = null;
        body = NO_BODY;
        offers = List.of();
        return taken;
    }
}
