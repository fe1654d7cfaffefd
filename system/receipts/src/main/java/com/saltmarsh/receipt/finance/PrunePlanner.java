package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PruneRules;
import com.saltmarsh.protocol.ledger.PrunedReceipts;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.ReceiptSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds what a prune removes: of each stream, the bids below its first sequence at or after the cutoff. The ledger
 * stores these sequences and not the time, so a wrong clock or a late recovery cannot hide a bid or count it twice.
 */
public final class PrunePlanner {
    /**
     * The command to commit, the rows that it deletes, and the reconciliation of all receipts before it.
     *
     * @param loss what the rollup before the command may leave uncovered
     * @param skippedLeaseIds the incomplete logs that are kept in whole or in part
     */
    public record Plan(
            AdminCommand.PruneReceipts command,
            DeletedRows deletedRows,
            Reconciliation reconciliation,
            ReceiptLoss loss,
            List<Long> skippedLeaseIds) {}

    private final ReceiptTotals allTotals = new ReceiptTotals();
    private final ReceiptTotals prunedTotals = new ReceiptTotals();
    private final Map<Long, Long> firstKeptSequences = new HashMap<>();
    private final Map<Long, Long> firstKeptPositions = new HashMap<>();

    /** By lease id, the position of the last pruned receipt. */
    private final Map<Long, Long> lastPrunedPositions = new HashMap<>();

    private final Map<Long, Long> prunedSequences = new TreeMap<>();
    private final Map<Long, Long> expiredSequences = new HashMap<>();
    private final Set<Long> incompleteStreamIds = new HashSet<>();
    private final LedgerView ledger;
    private final long beforeMillis;
    private final DeletedRows deletedRows;
    private final Predicate<Receipt> wasExpired;
    private final Map<Long, Long> previousExpiredSequences;

    private PrunePlanner(LedgerView ledger, long beforeMillis) {
        this.ledger = ledger;
        this.beforeMillis = beforeMillis;
        deletedRows = new DeletedRows(ledger, beforeMillis);
        wasExpired = ledger.getPrunedReceipts().createExpiryTest();
        previousExpiredSequences =
                StreamBound.mapSequences(ledger.getPrunedReceipts().expiredStreams());
    }

    /**
     * Reads every receipt, and changes nothing. {@code receipts} must be those of {@code ledger}, a private copy.
     * Without {@code allowIncomplete}, the plan is valid only if it reconciles.
     */
    public static Plan createPlan(
            LedgerView ledger,
            ScanContext context,
            ChargedReceipts receipts,
            long beforeMillis,
            boolean allowIncomplete)
            throws IOException {
        var planner = new PrunePlanner(ledger, beforeMillis);
        ReceiptLoss loss = allowIncomplete ? measureLoss(ledger, context, receipts) : ReceiptLoss.NONE;
        List<Long> skippedLeaseIds = allowIncomplete ? listSkippedLeaseIds(receipts) : List.of();
        DailySpend rollup = ledger.getDailySpend();
        planner.keepLogsAfter(receipts, loss.leaseIds(), rollup.streams(), rollup.logs());
        planner.keepLogsAfter(receipts, skippedLeaseIds, List.of(), List.of());
        // The new receipts are read first, because they set the bounds for the old ones.
        receipts.sumReceipts(
                ReceiptFilter.ofTimes(beforeMillis, Long.MAX_VALUE),
                _ -> Long.MAX_VALUE,
                planner.new Classifier(),
                planner::keepSummary);
        receipts.visitReceipts(ReceiptFilter.ofTimes(Long.MIN_VALUE, beforeMillis), planner.new Classifier());
        receipts.listUnreadableExtents().forEach(planner::keepGapOfUnknownAge);
        List<StreamBound> streams = planner.prunedSequences.entrySet().stream()
                .map(entry -> new StreamBound(entry.getKey(), entry.getValue()))
                .toList();
        var command = new AdminCommand.PruneReceipts(
                ledger.getPrunedReceipts().pruneCount(),
                PruneRules.countCoveredReceipts(ledger, streams, beforeMillis),
                beforeMillis,
                streams,
                planner.computeLogBounds(receipts.findLastPositions(), planner.findLastPrunedLeaseId(receipts)),
                ReceiptTotals.toAmounts(planner.prunedTotals.confirmedMicros),
                ReceiptTotals.toAmounts(planner.prunedTotals.presumedMicros),
                planner.listExpiredStreams(),
                Reconciliation.sumWriteOffs(ledger, beforeMillis));
        return new Plan(
                command,
                planner.deletedRows,
                Reconciliation.compareTotals(ledger, planner.allTotals, receipts.listMissingExtents()),
                loss,
                Stream.concat(skippedLeaseIds.stream(), loss.leaseIds().stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    private static ReceiptLoss measureLoss(LedgerView ledger, ScanContext context, ChargedReceipts receipts)
            throws IOException {
        ReceiptLoss loss = new UncoveredSpend(ledger, context, receipts.getInventory()).getLoss();
        return new ReceiptLoss(
                loss.micros(),
                loss.leaseIds(),
                receipts.isEveryStoreReachable() ? receipts.listUnreadableExtents() : List.of());
    }

    /** A stream's bound would also hide its unread receipts, which an unreachable store can still hold. */
    private static List<Long> listSkippedLeaseIds(ChargedReceipts receipts) {
        Set<Long> leaseIds = new TreeSet<>();
        receipts.listUnreadableExtents().forEach(extent -> leaseIds.add(extent.leaseId()));
        if (receipts.isEveryStoreReachable()) {
            receipts.listReadableExtents().forEach(extent -> leaseIds.remove(extent.leaseId()));
        }
        return List.copyOf(leaseIds);
    }

    /** Keeps all of the logs of {@code leaseIds} that {@code streams} and {@code logs} do not cover. */
    private void keepLogsAfter(
            ChargedReceipts receipts, List<Long> leaseIds, List<StreamBound> streams, List<LogBound> logs) {
        Map<Long, Long> sequences = StreamBound.mapSequences(streams);
        Map<Long, Long> positions = LogBound.mapPositions(logs);
        for (long leaseId : leaseIds) {
            firstKeptPositions.merge(leaseId, positions.getOrDefault(leaseId, 0L) + 1, Math::min);
            for (long streamId : receipts.getStreamIds(leaseId)) {
                incompleteStreamIds.add(streamId);
                firstKeptSequences.merge(streamId, sequences.getOrDefault(streamId, 0L), Math::min);
            }
        }
    }

    /** Only a pruned receipt after {@code gap} shows that its records precede the cutoff. */
    private void keepGapOfUnknownAge(Extent gap) {
        if (gap.firstPosition() > lastPrunedPositions.getOrDefault(gap.leaseId(), 0L)) {
            firstKeptPositions.merge(gap.leaseId(), gap.firstPosition(), Math::min);
        }
    }

    /** Only a receipt has a time, so a later lease, even one without bids, may have been opened after the cutoff. */
    private long findLastPrunedLeaseId(ChargedReceipts receipts) {
        PrunedReceipts pruned = ledger.getPrunedReceipts();
        return Stream.concat(
                        receipts.findLastPositions().keySet().stream()
                                .filter(leaseId ->
                                        receipts.getStreamIds(leaseId).stream().anyMatch(prunedSequences::containsKey)),
                        beforeMillis >= pruned.beforeMillis()
                                ? pruned.logs().stream().map(LogBound::leaseId)
                                : Stream.empty())
                .reduce(0L, Math::max);
    }

    private List<LogBound> computeLogBounds(Map<Long, Long> lastPositions, long lastLeaseId) {
        List<LogBound> bounds = new ArrayList<>();
        lastPositions.forEach((leaseId, lastPosition) -> {
            long position = firstKeptPositions.getOrDefault(leaseId, lastPosition + 1) - 1;
            CellLease lease = ledger.getLeaseTable().findLease(leaseId);
            if (lease != null) {
                // Later receipts may not be charged yet, and recovery needs the log's last segment.
                position = Math.min(position, lease.getProgress().replayPosition() - 1);
                // The backups continue from the gateway's disk.
                position = Math.min(position, lease.getProgress().backupPosition());
            }
            if (position > 0 && leaseId <= lastLeaseId) {
                bounds.add(new LogBound(leaseId, position));
            }
        });
        return bounds;
    }

    private List<StreamBound> listExpiredStreams() {
        Map<Long, Long> sequences = new TreeMap<>(previousExpiredSequences);
        expiredSequences.forEach((streamId, sequence) -> sequences.merge(streamId, sequence, Math::max));
        return sequences.entrySet().stream()
                .filter(entry -> entry.getValue() > prunedSequences.getOrDefault(entry.getKey(), 0L))
                .map(entry -> new StreamBound(entry.getKey(), entry.getValue()))
                .toList();
    }

    private long getFirstKeptSequence(long streamId) {
        return firstKeptSequences.getOrDefault(streamId, Long.MAX_VALUE);
    }

    private void keepSummary(ReceiptSummary summary, long leaseId) {
        allTotals.addSummary(summary);
        summary.bounds().forEach(range -> firstKeptSequences.merge(range.streamId(), range.fromSequence(), Math::min));
        firstKeptPositions.merge(leaseId, summary.firstPosition(), Math::min);
    }

    /** Adds {@code receipt} to the totals, and returns whether its record is kept. */
    private boolean classifyReceipt(Kind kind, Receipt receipt) {
        allTotals.addReceipt(kind, receipt);
        boolean isOld = receipt.timeMillis() < beforeMillis;
        if (kind == Kind.ADJUSTMENT) {
            if (isOld) {
                deletedRows.addReceipt(kind, receipt);
            }
            return true; // The ledger prunes adjustments itself.
        }
        if (!isOld) {
            firstKeptSequences.merge(receipt.streamId(), receipt.sequence(), Math::min);
        }
        boolean isKept = receipt.sequence() >= getFirstKeptSequence(receipt.streamId());
        boolean expires = isKept && isOld && canExpire(receipt);
        if (!isKept) {
            prunedTotals.addReceipt(kind, receipt);
            prunedSequences.merge(receipt.streamId(), receipt.sequence() + 1, Math::max);
        } else if (expires) {
            expiredSequences.merge(receipt.streamId(), receipt.sequence() + 1, Math::max);
        } else if (kind == Kind.PRESUMED) {
            keepUnreportedRecords(receipt.streamId());
        }
        if ((!isKept || expires) && !wasExpired.test(receipt)) {
            deletedRows.addReceipt(kind, receipt);
        }
        return isKept;
    }

    /** Returns whether exports omit {@code receipt} after the prune, although it follows a kept one of its stream. */
    private boolean canExpire(Receipt receipt) {
        return beforeMillis >= ledger.getPrunedReceipts().beforeMillis()
                && (!incompleteStreamIds.contains(receipt.streamId())
                        || receipt.sequence() < previousExpiredSequences.getOrDefault(receipt.streamId(), 0L));
    }

    /** A longer copy of the log can still confirm a presumed bid, with an outcome that needs the record of its receipt. */
    private void keepUnreportedRecords(long streamId) {
        ClosedStream stream = ledger.getLeaseTable().findClosedStream(streamId);
        if (stream != null) {
            firstKeptPositions.merge(stream.leaseId(), stream.replayPosition() + 1, Math::min);
        }
    }

    private final class Classifier implements ChargedReceipts.Visitor {
        @Override
        public void onReceipt(Kind kind, Receipt receipt) {
            classifyReceipt(kind, receipt);
        }

        @Override
        public void onLogReceipt(Kind kind, Receipt receipt, long leaseId, long position) {
            if (classifyReceipt(kind, receipt)) {
                firstKeptPositions.merge(leaseId, position, Math::min);
            } else {
                lastPrunedPositions.merge(leaseId, position, Math::max);
            }
        }
    }
}
