package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sender of one bid request. Exactly one {@code send} method is called, once. No method may call back into the cell. */
public interface Caller {
    /** A funded and recorded bid, with what is needed to render it. */
    record Bid(Receipt receipt, CatalogEntry campaign, Candidate candidate, FundingSource source) {}

    /** Returns the request's {@code tmax} if it is known before a bidder replies, or else 0. */
    default int getTmaxMillis() {
        return 0;
    }

    /**
     * Announces that the no-bid of this request is deferred. {@code sendNoBid} sends it at once, and may be run from
     * another caller's {@link #tryUnblockResponse}, as the only exception to the rule against calling back.
     */
    default void onNoBidDeferred(Runnable sendNoBid) {}

    /**
     * Sends the deferred no-bids that must precede this caller's response on its connection.
     *
     * @return false if a response that is sent now would still wait behind an unanswered request
     */
    default boolean tryUnblockResponse() {
        return true;
    }

    /**
     * Does the part of {@link #sendBids} that can fail or take long, while the bids can still be voided. No other
     * caller's response is prepared between the two calls.
     *
     * @return null if the bids can be sent, or else the {@code NoOffer} or {@code Rejection} to send instead
     */
    default @Nullable AuctionReply prepareBids(String requestId, List<Bid> bids) {
        return null;
    }

    void sendBids(String requestId, List<Bid> bids);

    /** Follows {@link #sendBids}, and writes a response that waits to share a write with others of its connection. */
    default void flushResponse() {}

    void sendNoBid(NoBidReason reason);

    /** Sends the no-bid of a request that was still in {@code stage} at its deadline. */
    default void sendTimeout(RequestStage stage) {
        sendNoBid(stage == RequestStage.GRANT ? NoBidReason.BUDGET : NoBidReason.TIMEOUT);
    }

    void sendRejection(String error);
}
