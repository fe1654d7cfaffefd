package com.saltmarsh.campaign;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A campaign as its advertiser defines it. All amounts are in micros. */
public record Campaign(
        String id,
        String advertiserId,
        Status status,
        long budgetMicros,
        long bidPriceMicros,
        long maxBidPriceMicros,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Targeting targeting,
        List<Creative> creatives) {

    /** Whether the advertiser allows the campaign to bid. */
    public enum Status {
        ACTIVE,
        PAUSED
    }

    public Campaign withBudgetMicros(long newBudgetMicros) {
        return new Campaign(
                id,
                advertiserId,
                status,
                newBudgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                startTime,
                endTime,
                targeting,
                creatives);
    }

    public Campaign withStatus(Status newStatus) {
        return new Campaign(
                id,
                advertiserId,
                newStatus,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                startTime,
                endTime,
                targeting,
                creatives);
    }
}
