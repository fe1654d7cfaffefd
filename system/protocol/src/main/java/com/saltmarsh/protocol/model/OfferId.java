package com.saltmarsh.protocol.model;

/** Identifies an offer in the whole cluster. */
public record OfferId(long streamId, long sequence) {
    public OfferId(Receipt receipt) {
        this(receipt.streamId(), receipt.sequence());
    }
}
