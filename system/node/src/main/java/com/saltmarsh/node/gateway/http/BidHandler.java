package com.saltmarsh.node.gateway.http;

import com.saltmarsh.protocol.model.NoBidReason;

/** Receives the requests of a {@link BidServer}, on their connection's event loop. */
@FunctionalInterface
public interface BidHandler {
    /** Takes an authenticated request with its decompressed body, and answers {@code exchange} now or later. */
    void onBidRequest(byte[] body, BidExchange exchange);

    /** Returns whether refusals have failed to clear the backlog, so that only the newest requests can be in time. */
    default boolean hasLastingBacklog() {
        return false;
    }

    /** Observes a request that the server refused by itself. */
    default void onRefusal(int status) {}

    /** Answers a request whose body was incomplete at its deadline. */
    default void onBodyTimeout(BidExchange exchange) {
        exchange.sendNoBid(NoBidReason.TIMEOUT);
    }

    /** Answers a request that the server cannot take. */
    default void onNoBid(BidExchange exchange, NoBidReason reason) {
        exchange.sendNoBid(reason);
    }
}
