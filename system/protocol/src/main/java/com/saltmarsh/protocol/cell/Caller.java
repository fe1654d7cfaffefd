package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;

/** The sender of one bid request. Exactly one method is called, once, and it must not call back into the cell. */
public interface Caller {
    /** A funded and recorded bid, with what is needed to render it. */
    record Bid(Receipt receipt, CatalogEntry campaign, Candidate candidate, FundingSource source) {}

    void sendBids(String requestId, List<Bid> bids);

    void sendNoBid(NoBidReason reason);

    /** Sends the no-bid of a request that was still in {@code stage} at its deadline. */
    default void sendTimeout(RequestStage stage) {
        sendNoBid(stage == RequestStage.GRANT ? NoBidReason.BUDGET : NoBidReason.TIMEOUT);
    }

    void sendRejection(String error);
}
