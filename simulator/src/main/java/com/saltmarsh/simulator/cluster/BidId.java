package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.Receipt;

/** The identity of an offer across nodes and restarts. */
public record BidId(long streamId, long sequence) {
    public static BidId of(Receipt receipt) {
        return new BidId(receipt.streamId(), receipt.sequence());
    }
}
