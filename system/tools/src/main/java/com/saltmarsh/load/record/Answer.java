package com.saltmarsh.load.record;

import org.jspecify.annotations.Nullable;

/**
 * What came back for one request.
 *
 * @param bid present exactly if {@code outcome} is {@link RequestOutcome#BID}
 * @param latencyMicros from the intended send time; rounded up to {@link LatencyScale} when read from a record
 * @param gatewayIndex an index into the generator's gateway URLs
 */
public record Answer(RequestOutcome outcome, @Nullable Bid bid, int latencyMicros, int gatewayIndex) {
    /** Returns an empty string without a bid. */
    public String getWinnerId() {
        return bid == null ? "" : bid.campaignId();
    }

    public long getSpentMicros() {
        return bid == null ? 0 : bid.priceMicros();
    }
}
