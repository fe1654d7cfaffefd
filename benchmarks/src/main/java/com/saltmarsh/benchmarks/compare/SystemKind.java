package com.saltmarsh.benchmarks.compare;

/** The systems that are compared. */
enum SystemKind {
    SALTMARSH,
    /** HAProxy, Netty bidders, and a Valkey counter with {@code appendfsync always}. */
    PEER,
    /** The peer with a replica and {@code WAITAOF}, so that two processes hold each debit. */
    REPLICATED_PEER,
    /** An HTTP server with a constant response. */
    BARE
}
