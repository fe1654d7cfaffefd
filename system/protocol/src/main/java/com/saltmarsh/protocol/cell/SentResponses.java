package com.saltmarsh.protocol.cell;

import java.util.ArrayList;
import java.util.List;

/**
 * The responses with bids whose outcomes are not recorded yet. Several may share one write, and an outcome must not
 * precede that write: if the gateway were killed in between, a bid that never left would be invoiced.
 */
final class SentResponses {
    private final List<Caller> callers = new ArrayList<>();
    private final List<PendingOffer> offers = new ArrayList<>();

    void addResponse(Caller caller, List<PendingOffer> responseOffers) {
        callers.add(caller);
        for (int index = 0; index < responseOffers.size(); index++) {
            offers.add(responseOffers.get(index));
        }
    }

    /** Must run before the pipeline returns to the cell, which would void an offer without an outcome at its stream's end. */
    void flushAndRecordOutcomes() {
        for (int index = 0; index < callers.size(); index++) {
            callers.get(index).flushResponse();
        }
        callers.clear();
        for (int index = 0; index < offers.size(); index++) {
            PendingOffer pending = offers.get(index);
            if (!pending.decided) {
                pending.stream.recordOutcome(pending);
            }
        }
        offers.clear();
    }
}
