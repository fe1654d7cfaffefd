package com.saltmarsh.protocol.cell;

import java.util.List;

/** Creates deliveries that belong to no cell, for tests of the workers. */
public final class TestDeliveries {
    private TestDeliveries() {}

    public static Delivery createDelivery(Caller caller, List<Caller.Bid> bids, long expiryNanos) {
        var request = new PendingRequest(new byte[0], 0, 0, caller);
        request.requestId = "request";
        return new Delivery(request, caller, List.of(), bids, expiryNanos, 0, null);
    }
}
