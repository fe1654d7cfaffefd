package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.NoBidReason;

/** What an unanswered request is waiting for. */
public enum RequestStage {
    /** The rest of its bytes, or a thread that has yet to read or admit it. */
    READ,
    BIDDER,
    GRANT,
    /** The sync of its receipts and, under quorum durability, their commit. */
    STORE,
    /** The acknowledgements of its bidder's witnesses, after its receipts are stored. */
    WITNESS,
    /** The worker, which has yet to write the stored bid. */
    RESPONSE;

    /** Returns the reason of the no-bid at the deadline. */
    public NoBidReason getNoBidReason() {
        return this == GRANT ? NoBidReason.BUDGET : NoBidReason.TIMEOUT;
    }
}
