package com.saltmarsh.verify;

/** An impression that a campaign should have won at {@code priceMicros}. */
public record Entitlement(int campaignIndex, long priceMicros, boolean isMissed) {}
