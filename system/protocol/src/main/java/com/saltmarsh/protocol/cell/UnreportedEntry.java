package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Receipt;
import java.util.List;

/** One offer or several consecutive ones, as an element of {@link UnreportedOffers}. */
sealed interface UnreportedEntry permits PendingOffer, FundedBatch {
    /** Returns the number of offers. */
    int size();

    /** Returns whether every offer has its outcome. */
    boolean isDecided();

    /** Returns the log position of the last outcome; 0 if there is none. */
    long getOutcomePosition();

    /** Returns the log position of the first receipt; 0 if there is none. */
    long getFirstReceiptPosition();

    /** Returns the earliest time of an undecided offer's receipt, or {@link Long#MAX_VALUE}. */
    long findOldestUndecidedMillis();

    /** Adds the receipts of the sent bids to {@code sentBids}. The entry must be decided. */
    void collectSentBids(List<Receipt> sentBids);
}
