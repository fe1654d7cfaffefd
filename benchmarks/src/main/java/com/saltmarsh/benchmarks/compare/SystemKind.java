package com.saltmarsh.benchmarks.compare;

/** The systems that are compared. */
enum SystemKind {
    SALTMARSH,
    /** HAProxy, bidders on Netty's HTTP codecs and Jackson, and a Valkey counter with {@code appendfsync always}. */
    STOCK_PEER,
    /** The stock peer with Saltmarsh's bid server and request parser. */
    FAST_PEER,
    /** The stock peer with a replica and {@code WAITAOF}, so that two processes hold each debit. */
    REPLICATED_PEER,
    /** Netty's HTTP codecs with a constant response. */
    BARE,
    /** Saltmarsh's bid server with a constant response. */
    FAST_BARE;

    boolean hasAuctions() {
        return this != BARE && this != FAST_BARE;
    }
}
