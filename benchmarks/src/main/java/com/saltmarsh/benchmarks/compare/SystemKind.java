package com.saltmarsh.benchmarks.compare;

import java.util.List;

/** The systems that are compared. */
enum SystemKind {
    SALTMARSH,
    /** HAProxy, Netty bidders, and a Valkey counter with {@code appendfsync always}. */
    PEER,
    /** The peer with a replica and {@code WAITAOF}, so that two processes hold each debit. */
    REPLICATED_PEER,
    /** An HTTP server with a constant response. */
    BARE;

    /** Returns patterns of the event loops' thread names, the busiest first.  */
    List<String> getEventLoopPatterns(ComparisonOptions options) {
        return switch (this) {
            case SALTMARSH ->
                List.of("^gateway-[0-9]", "^(bidder-[0-9]|receipt-writer|VM Thread)=" + options.getBidderCpuCount());
            case PEER, REPLICATED_PEER -> List.of("^bidder", "^haproxy$", "^valkey-server$");
            case BARE -> List.of("^bare-");
        };
    }
}
