package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.ReceiptSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds what a prune removes: of each stream, the bids below its first sequence at or after the cutoff. The ledger
 * stores these sequences and not the time, so a wrong clock or a late recovery cannot hide a bid or count it twice.
 */
public final class PrunePlanner {
    /** The command to commit, the number of bids that it prunes, and the reconciliation of all receipts before it. */
    public record Plan(AdminCommand.PruneReceipts command, long receiptCount, Reconciliation reconciliation) {}

    private final ReceiptTotals allTotals = new ReceiptTotals();
    private final ReceiptTotals prunedTotals = new ReceiptTotals();
    private final Map<Long, Long> firstKeptSequences = new HashMap<>();
    private final Map<Long, Long> firstKeptPositions = new HashMap<>();
    private final Map<Long, Long> prunedSequences = new TreeMap<>();
    private final long beforeMillis;

    private PrunePlanner(long beforeMillis) {
        this.beforeMillis = beforeMillis;
    }

    /** Reads every receipt, and changes nothing. {@code ledger} must be a private copy. */
    public static Plan createPlan(Ledger ledger, ScanContext context, long beforeMillis) throws IOException {
        var planner = new PrunePlanner(beforeMillis);
        var receipts = new ChargedReceipts(ledger, context);
        // The new receipts are read first, because they set the bounds for the old ones.
        receipts.sumReceipts(
                ReceiptFilter.ofTimes(beforeMillis, Long.MAX_VALUE),
                _ -> Long.MAX_VALUE,
                planner.new Classifier(),
                planner::keepSummary);
        receipts.sumReceipts(
                ReceiptFilter.ofTimes(Long.MIN_VALUE, beforeMillis),
                planner::getFirstKeptSequence,
                planner.new Classifier(),
                (summary, _) -> planner.pruneSummary(summary));
        var command = new AdminCommand.PruneReceipts(
                ledger.getPrunedReceipts().pruneCount(),
                ledger.getLateReceiptRules().listAdjustments().size(),
                beforeMillis,
                planner.prunedSequences.entrySet().stream()
                        .map(entry -> new StreamBound(entry.getKey(), entry.getValue()))
                        .toList(),
                planner.computeLogBounds(ledger, receipts.findLastPositions()),
                ReceiptTotals.toAmounts(planner.prunedTotals.confirmedMicros),
                ReceiptTotals.toAmounts(planner.prunedTotals.presumedMicros));
        return new Plan(
                command,
                planner.prunedTotals.receiptCount,
                Reconciliation.compareTotals(ledger, planner.allTotals, receipts.listMissingExtents()));
    }

    private List<LogBound> computeLogBounds(Ledger ledger, Map<Long, Long> lastPositions) {
        List<LogBound> bounds = new ArrayList<>();
        lastPositions.forEach((leaseId, lastPosition) -> {
            long position = firstKeptPositions.getOrDefault(leaseId, lastPosition + 1) - 1;
            CellLease lease = ledger.getLeaseTable().findLease(leaseId);
            if (lease != null) {
                // Later receipts may not be charged yet, and recovery needs the log's last segment.
                position = Math.min(position, lease.getProgress().replayPosition() - 1);
            }
            // The stores can hold the log of a lease that was opened after this state of the ledger.
            if (position > 0 && leaseId <= ledger.getLeaseTable().getLastId()) {
                bounds.add(new LogBound(leaseId, position));
            }
        });
        return bounds;
    }

    private long getFirstKeptSequence(long streamId) {
        return firstKeptSequences.getOrDefault(streamId, Long.MAX_VALUE);
    }

    private void keepSummary(ReceiptSummary summary, long leaseId) {
        allTotals.addSummary(summary);
        summary.bounds().forEach(range -> firstKeptSequences.merge(range.streamId(), range.fromSequence(), Math::min));
        firstKeptPositions.merge(leaseId, summary.firstPosition(), Math::min);
    }

    private void pruneSummary(ReceiptSummary summary) {
        allTotals.addSummary(summary);
        prunedTotals.addSummary(summary);
        summary.bounds().forEach(range -> prunedSequences.merge(range.streamId(), range.toSequence(), Math::max));
    }

    /** Adds {@code receipt} to the totals, and returns whether it is kept. */
    private boolean classifyReceipt(Kind kind, Receipt receipt) {
        allTotals.addReceipt(kind, receipt);
        if (kind == Kind.ADJUSTMENT) {
            return true; // The ledger prunes adjustments itself.
        }
        if (receipt.timeMillis() >= beforeMillis) {
            firstKeptSequences.merge(receipt.streamId(), receipt.sequence(), Math::min);
        }
        if (receipt.sequence() >= getFirstKeptSequence(receipt.streamId())) {
            return true;
        }
        prunedTotals.addReceipt(kind, receipt);
        prunedSequences.merge(receipt.streamId(), receipt.sequence() + 1, Math::max);
        return false;
    }

    private final class Classifier implements ChargedReceipts.Visitor {
        @Override
        public void onReceipt(Kind kind, Receipt receipt) {
            classifyReceipt(kind, receipt);
        }

        @Override
        public void onLogReceipt(Receipt receipt, long leaseId, long position) {
            if (classifyReceipt(Kind.CONFIRMED, receipt)) {
                firstKeptPositions.merge(leaseId, position, Math::min);
            }
        }
    }
}
