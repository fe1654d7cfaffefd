package com.saltmarsh.node.gateway;

/** Receives the requests of a {@link BidServer}, on their connection's event loop. */
@FunctionalInterface
public interface BidHandler {
    /** Takes an authenticated request with its decompressed body, and answers {@code exchange} now or later. */
    void onBidRequest(byte[] body, BidExchange exchange);

    /** Observes a request that the server refused by itself. */
    default void onRefusal(int status) {}
}
