package com.saltmarsh.protocol.bidder;

/** The lowest and the highest price at which a candidate may bid. They are equal for a fixed-price deal. */
public record PriceLimits(long minMicros, long maxMicros) {}
