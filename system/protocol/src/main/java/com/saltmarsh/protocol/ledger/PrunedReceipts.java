package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.wire.Since;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What remains of pruned receipts: which they were, and their totals by campaign. It never changes.
 *
 * @param beforeMillis the latest cutoff of any prune
 * @param expiredStreams below these bounds, a prune read the bids before {@code beforeMillis}, and kept those that follow a newer one
 * @param writeOffs the pruned adjustments of written-off leases
 */
public record PrunedReceipts(
        long pruneCount,
        long beforeMillis,
        List<StreamBound> streams,
        List<LogBound> logs,
        LongColumn confirmedMicros,
        LongColumn presumedMicros,
        @Since(3) List<StreamBound> expiredStreams,
        @Since(3) List<WriteOffTotal> writeOffs) {
    /** A sum of adjustments of one lease. */
    public record WriteOffTotal(long leaseId, long micros) {}

    /** The stream's bids below {@code sequence} are in the totals, so any remaining copy of them is ignored. */
    public record StreamBound(long streamId, long sequence) {
        private static final Comparator<StreamBound> ID_ORDER = Comparator.comparingLong(StreamBound::streamId);

        public static NavigableMap<Long, Long> mapSequences(List<StreamBound> bounds) {
            NavigableMap<Long, Long> sequences = new TreeMap<>();
            bounds.forEach(bound -> sequences.merge(bound.streamId(), bound.sequence(), Math::max));
            return sequences;
        }

        static List<StreamBound> mergeBounds(List<StreamBound> sortedBounds, List<StreamBound> changes) {
            return SortedBounds.mergeBounds(
                    sortedBounds, changes, ID_ORDER, Comparator.comparingLong(StreamBound::sequence));
        }

        /** Returns whether {@code receipt} is below the bound of its stream. */
        static boolean coversReceipt(List<StreamBound> sortedBounds, Receipt receipt) {
            int index = Collections.binarySearch(sortedBounds, new StreamBound(receipt.streamId(), 0), ID_ORDER);
            return index >= 0 && receipt.sequence() < sortedBounds.get(index).sequence();
        }
    }

    /** The log's records up to {@code position} are no longer needed. */
    public record LogBound(long leaseId, long position) {
        public static NavigableMap<Long, Long> mapPositions(List<LogBound> bounds) {
            NavigableMap<Long, Long> positions = new TreeMap<>();
            bounds.forEach(bound -> positions.merge(bound.leaseId(), bound.position(), Math::max));
            return positions;
        }

        static List<LogBound> mergeBounds(List<LogBound> sortedBounds, List<LogBound> changes) {
            return SortedBounds.mergeBounds(
                    sortedBounds,
                    changes,
                    Comparator.comparingLong(LogBound::leaseId),
                    Comparator.comparingLong(LogBound::position));
        }
    }

    static PrunedReceipts createEmpty() {
        return new PrunedReceipts(0, 0, List.of(), List.of(), new LongColumn(), new LongColumn(), List.of(), List.of());
    }

    /** Returns a test for the receipts that a prune kept only because of their order in their stream. */
    public Predicate<Receipt> createExpiryTest() {
        Map<Long, Long> sequences = StreamBound.mapSequences(expiredStreams);
        return receipt -> receipt.timeMillis() < beforeMillis
                && receipt.sequence() < sequences.getOrDefault(receipt.streamId(), 0L);
    }

    public NavigableMap<Long, Long> mapSequencesByStream() {
        return StreamBound.mapSequences(streams);
    }

    public List<Extent> listExtents() {
        return logs.stream()
                .map(log -> new Extent(log.leaseId(), 1, log.position()))
                .toList();
    }

    public NavigableMap<Long, Long> mapPositionsByLease() {
        return LogBound.mapPositions(logs);
    }
}
