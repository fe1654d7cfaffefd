package com.saltmarsh.protocol.model;

/** An on-demand grant, which funds exactly one offer. */
public record Grant(long streamId, long sequence, int campaignIndex, long priceMicros) {}
