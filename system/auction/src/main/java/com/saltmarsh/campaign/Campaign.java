package com.saltmarsh.campaign;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A campaign as its advertiser defines it. All amounts are in micros.
 *
 * @param maxBidPriceMicros equal to {@code bidPriceMicros} if no maximum is set
 * @param seat the buyer seat on whose behalf the campaign bids; empty if it has none
 * @param isPriceAtMaximum whether a maximum is set although {@code bidPriceMicros} equals it
 * @param name a label for people; empty if it has none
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
        String seat,
        boolean isPriceAtMaximum,
        String name,
        Pacing pacing) {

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

    /** Creates a campaign whose maximum is set only if it is above the price. */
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
            List<Creative> creatives,
            String seat) {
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
                seat,
                false,
                "",
                Pacing.DEFAULT);
    }

    /** Returns false if the maximum follows the price. */
    public boolean isMaximumSet() {
        return isPriceAtMaximum || maxBidPriceMicros != bidPriceMicros;
    }

    /** Returns this campaign with a maximum that does not follow the price. */
    public Campaign withMaximumSet() {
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
                creatives,
                seat,
                maxBidPriceMicros == bidPriceMicros,
                name,
                pacing);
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
                seat,
                isPriceAtMaximum,
                name,
                pacing);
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
                seat,
                isPriceAtMaximum,
                name,
                pacing);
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
                seat,
                isPriceAtMaximum,
                name,
                pacing);
    }

    public Campaign withTargeting(Targeting newTargeting) {
        return new Campaign(
                id,
                advertiserId,
                status,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                startTime,
                endTime,
                newTargeting,
                creatives,
                seat,
                isPriceAtMaximum,
                name,
                pacing);
    }

    public Campaign withName(String newName) {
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
                creatives,
                seat,
                isPriceAtMaximum,
                newName,
                pacing);
    }

    public Campaign withPacing(Pacing newPacing) {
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
                creatives,
                seat,
                isPriceAtMaximum,
                name,
                newPacing);
    }

    public Campaign withFlight(@Nullable Instant newStartTime, @Nullable Instant newEndTime) {
        return new Campaign(
                id,
                advertiserId,
                status,
                budgetMicros,
                bidPriceMicros,
                maxBidPriceMicros,
                newStartTime,
                newEndTime,
                targeting,
                creatives,
                seat,
                isPriceAtMaximum,
                name,
                pacing);
    }
}
