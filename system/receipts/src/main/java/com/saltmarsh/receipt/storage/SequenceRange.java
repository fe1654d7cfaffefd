package com.saltmarsh.receipt.storage;

/** The bids of one stream from {@code fromSequence} up to, and excluding, {@code toSequence}. */
public record SequenceRange(long streamId, long fromSequence, long toSequence) {}
