package com.saltmarsh.auction;

/** An impression that has a bid from an earlier auction. It gets no candidates, and its creative counts in its pod. */
public record FilledImpression(int impressionIndex, int campaignIndex, int creativeIndex) {}
