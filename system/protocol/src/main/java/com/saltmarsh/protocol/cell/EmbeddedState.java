package com.saltmarsh.protocol.cell;

/** Whether a gateway's embedded bidder gets requests, or else why standalone bidders get them all. */
public enum EmbeddedState {
    /** The gateway was started without it, or the cluster has a pricer. */
    OFF,
    /** It has no stream yet, or is loading the catalog. */
    STARTING,
    /** The cell has too few hosts that answer for its witnesses, or its bids would be below the floor. */
    LACKS_COPIES,
    /** Too many of its offers await their backups or the wallet. */
    BLOCKED,
    SERVING
}
