package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.wire.Since;
import java.util.List;

/**
 * The rollup of receipts into daily rows. It covers the confirmed bids below {@code streams}, and the receipts of
 * {@code coveredRanges} and {@code coveredAmounts}. A receipt gets its invoice day when a rollup covers it. The record never changes.
 *
 * @param completeFromMillis release 0.1.0 pruned the receipts before this time, so they are in no row
 * @param coveredMicros the ledger's confirmed spend that the rollup accounts for; it may wrap around
 * @param logs every receipt up to these positions is covered
 * @param recentRows the rows that are not yet in a segment, which are mostly those of the current day
 * @param lastSegmentId counts the stored segments, including those of rollups that were never committed
 * @param acceptedLoss what is still missing of the loss that an operator accepted
 * @param formerAdvertisers each campaign's are in the order of its changes
 * @param coveredRanges disjoint; the bids that {@code streams} does not cover, and those that were covered after their day was closed
 * @param coveredAmounts the presumed receipts and adjustments that are in the rows, and are not pruned
 */
public record DailySpend(
        long revision,
        long completeFromMillis,
        long coveredMicros,
        List<StreamBound> streams,
        List<LogBound> logs,
        List<DailyRow> recentRows,
        List<DaySegment> segments,
        long lastSegmentId,
        @Since(3) ReceiptLoss acceptedLoss,
        @Since(3) List<FormerAdvertiser> formerAdvertisers,
        @Since(4) List<CoveredRange> coveredRanges,
        @Since(4) List<CoveredAmount> coveredAmounts,
        @Since(4) ClosedDays closedDays) {
    /**
     * A campaign's advertiser until a change, who keeps the spend before {@code cutoff}.
     *
     * @param endEpochDay nonzero only for a change in release 0.3.0, which has no cutoff, and leaves the advertiser the rows before that day
     */
    public record FormerAdvertiser(
            int campaignIndex,
            long endEpochDay,
            String advertiserId,
            @Since(4) AdvertiserCutoff cutoff) {}

    /** A file with rows of one day. A day can have several, whose rows add up. */
    public record DaySegment(long epochDay, long segmentId) {}

    /** The confirmed bids from {@code fromSequence} up to, and excluding, {@code toSequence}. None is invoiced before {@code minEpochDay}. */
    public record CoveredRange(long streamId, long fromSequence, long toSequence, int minEpochDay) {}

    /**
     * A presumed receipt or an adjustment, which is invoiced on {@code epochDay}. It has no id, because a confirmation
     * replaces a presumed receipt by an adjustment with these values, and a restore gives adjustments new ids.
     */
    public record CoveredAmount(int campaignIndex, long micros, long timeMillis, int epochDay) {}

    /**
     * Which days can no longer change.
     *
     * @param firstOpenDay the rows of each earlier day are exactly its segments, and it gets no further one
     * @param finalBeforeDay a restore recovers the days before this one, so they are shown as final
     * @param inheritedOpenDay release 0.3.0 showed the days before this one as final, and the next rollup closes them; otherwise 0
     * @param inheritedReceiptCount the number of recovered receipts that the rows of release 0.3.0 included
     */
    public record ClosedDays(int firstOpenDay, int finalBeforeDay, int inheritedOpenDay, int inheritedReceiptCount) {
        ClosedDays(int firstOpenDay, int finalBeforeDay) {
            this(firstOpenDay, finalBeforeDay, 0, 0);
        }
    }

    static final DailySpend EMPTY = new DailySpend(
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            ReceiptLoss.NONE,
            List.of(),
            List.of(),
            List.of(),
            new ClosedDays(0, 0));
}
