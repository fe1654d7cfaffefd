package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Amounts;

/** The gateway's record of one bidder's slices, and the changes that the bidder has not been sent yet. */
final class BidderSlices {
    final SharedBalances balances = new SharedBalances();
    boolean isEmbedded;
    Amounts sliceChanges = new Amounts();
    Amounts exhaustionChanges = new Amounts();
    /** These are hints, which wait for an update that is sent for another reason. */
    Amounts emptySliceChanges = new Amounts();

    /** Campaigns below this index have been offered a standing slice. */
    int standingIndex;
    /** After the removal of the bidder, its slices of campaigns below this index have been reclaimed. */
    int reclaimIndex;
}
