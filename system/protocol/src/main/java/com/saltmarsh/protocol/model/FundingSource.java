package com.saltmarsh.protocol.model;

/** The level of the hierarchy that paid for a bid. */
public enum FundingSource {
    BIDDER,
    CELL,
    ON_DEMAND
}
