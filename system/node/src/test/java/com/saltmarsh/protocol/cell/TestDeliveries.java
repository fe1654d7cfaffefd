package com.saltmarsh.protocol.cell;

import java.util.List;

/** Creates deliveries that belong to no cell, for tests of the workers. */
public final class TestDeliveries {
    private TestDeliveries() {}

    public static Delivery createDelivery(List<Caller.Bid> bids, long expiryNanos) {
        return new Delivery("request", bids, expiryNanos) {
            @Override
            public void finish(Result result) {
                throw new UnsupportedOperationException("the delivery belongs to no cell");
            }
        };
    }
}
