package com.saltmarsh.protocol.cell;

/** What an unanswered request is waiting for. */
public enum RequestStage {
    /** The rest of its bytes, or the event loop, which has yet to read them. */
    READ,
    BIDDER,
    GRANT,
    /** The sync of its receipts and, under quorum durability, their commit. */
    STORE,
    /** The acknowledgements of its bidder's witnesses, after its receipts are stored. */
    WITNESS,
    /** The event loop, which has yet to write the stored bid. */
    RESPONSE
}
