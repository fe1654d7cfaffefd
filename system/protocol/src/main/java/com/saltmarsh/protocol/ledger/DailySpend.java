package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.wire.Since;
import java.util.List;

/**
 * The rollup of receipts into daily rows. It covers the confirmed bids below {@code streams}, and the recovered receipts
 * that were pruned. It never changes.
 *
 * @param completeFromMillis release 0.1.0 pruned the receipts before this time, so they are in no row
 * @param coveredMicros the ledger's confirmed spend that the rollup accounts for; it may wrap around
 * @param logs every receipt up to these positions is covered
 * @param recentRows the rows that are not yet in a segment, which are mostly those of the current day
 * @param lastSegmentId counts the stored segments, including those of rollups that were never committed
 * @param acceptedLoss what is still missing of the loss that an operator accepted
 * @param formerAdvertisers in the order of the changes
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
        @Since(3) List<FormerAdvertiser> formerAdvertisers) {
    /** A campaign's advertiser until a change on {@code endEpochDay}, who keeps its rows before that day. */
    public record FormerAdvertiser(int campaignIndex, long endEpochDay, String advertiserId) {}

    /** A file with rows of one day. A day can have several, whose rows add up. */
    public record DaySegment(long epochDay, long segmentId) {}

    static final DailySpend EMPTY =
            new DailySpend(0, 0, 0, List.of(), List.of(), List.of(), List.of(), 0, ReceiptLoss.NONE, List.of());
}
