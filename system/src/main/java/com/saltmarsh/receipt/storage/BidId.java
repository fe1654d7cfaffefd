package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Receipt;

/** The key that joins a receipt with its outcome. */
public record BidId(long streamId, long sequence) {
    public BidId(Receipt receipt) {
        this(receipt.streamId(), receipt.sequence());
    }
}
