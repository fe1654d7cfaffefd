package com.saltmarsh.campaign;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A campaign as its advertiser defines it. All amounts are in micros.
 *
 * @param maxBidPriceMicros equal to {@code bidPriceMicros} if no maximum is set
 * @param seat the buyer seat on whose behalf the campaign bids; empty if it has none
 */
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
        List<Creative> creatives,
        String seat) {

    /** Whether the advertiser allows the campaign to bid. */
    public enum Status {
        ACTIVE,
        PAUSED
    }

    /** Creates a campaign without a seat. */
    public Campaign(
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
        this(
                id,
                advertiserId,
                status,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                startTime,
                endTime,
                targeting,
                creatives,
                "");
    }

    public Campaign withCreatives(List<Creative> newCreatives) {
        return new Campaign(
                id,
                advertiserId,
                status,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                startTime,
                endTime,
                targeting,
                newCreatives,
                seat);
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
                creatives,
                seat);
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
                creatives,
                seat);
    }
}
