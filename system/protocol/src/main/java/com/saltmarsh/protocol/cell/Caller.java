package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sender of one bid request. It gets exactly one answer, on the cell's thread. No method may call back into the cell. */
public interface Caller {
    /** A funded and recorded bid, with what is needed to render it. */
    record Bid(Receipt receipt, CatalogEntry campaign, Candidate candidate, FundingSource source) {}

    /** Returns whether the auction would take too much of the cell's thread, as when a worker had no time to match it. */
    default boolean needsStandaloneBidder() {
        return false;
    }

    /** Returns the request's {@code tmax} if it is known before a bidder replies, or else 0. */
    default int getTmaxMillis() {
        return 0;
    }

    /** Returns what a worker has found with a {@link RankingPermit}, or null if the request is unparsed. */
    default @Nullable Ranking getRanking() {
        return null;
    }

    /**
     * Starts writing the bids, and calls {@link Delivery#finish} now or later. After {@link Delivery.Result#EXPIRED},
     * the request gets another answer. The default writes them at once.
     */
    default void deliverBids(Delivery delivery) {
        sendBids(delivery.requestId, delivery.bids);
        delivery.finish(Delivery.Result.WRITTEN);
    }

    /** Writes the response. The cell calls only {@link #deliverBids}. */
    void sendBids(String requestId, List<Bid> bids);

    void sendNoBid(NoBidReason reason);

    /** Sends the no-bid of a request that was still in {@code stage} at its deadline. */
    default void sendTimeout(RequestStage stage) {
        sendNoBid(stage.getNoBidReason());
    }

    void sendRejection(String error);
}
