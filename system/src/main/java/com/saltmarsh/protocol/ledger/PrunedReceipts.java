package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.LongColumn;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What remains of pruned receipts: which they were, and their totals by campaign. It never changes.
 *
 * @param beforeMillis the latest cutoff of any prune
 */
public record PrunedReceipts(
        long pruneCount,
        long beforeMillis,
        List<StreamBound> streams,
        List<LogBound> logs,
        LongColumn confirmedMicros,
        LongColumn presumedMicros) {
    /** The stream's bids below {@code sequence} are in the totals, so any remaining copy of them is ignored. */
    public record StreamBound(long streamId, long sequence) {}

    /** The log's records up to {@code position} are no longer needed. */
    public record LogBound(long leaseId, long position) {}

    static PrunedReceipts createEmpty() {
        return new PrunedReceipts(0, 0, List.of(), List.of(), new LongColumn(), new LongColumn());
    }

    public NavigableMap<Long, Long> mapSequencesByStream() {
        NavigableMap<Long, Long> sequences = new TreeMap<>();
        streams.forEach(bound -> sequences.put(bound.streamId(), bound.sequence()));
        return sequences;
    }

    public NavigableMap<Long, Long> mapPositionsByLease() {
        NavigableMap<Long, Long> positions = new TreeMap<>();
        logs.forEach(bound -> positions.put(bound.leaseId(), bound.position()));
        return positions;
    }
}
