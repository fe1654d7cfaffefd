package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.replication.Inventory;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Finds the parts of logs without which charged receipts are missing. Positions cannot decide that for the end of a
 * recovered log: the ledger's backup position lags, so bidders may have dropped receipts after it. The totals decide.
 */
public final class MissingReceipts {
    private MissingReceipts() {}

    /** {@code receipts} must be those of {@code ledger}, a private copy. */
    public static List<Extent> findExtents(LedgerView ledger, ScanContext context, ChargedReceipts receipts)
            throws IOException {
        DailySpend rollup = ledger.getDailySpend();
        List<Extent> missing = receipts.listMissingExtents();
        List<Extent> unreadable = Extent.subtractExtents(
                receipts.listUnreadableExtents(), rollup.acceptedLoss().extents());
        if (!missing.isEmpty() || unreadable.isEmpty()) {
            return missing;
        }
        Map<Long, Long> coveredPositions = PrunedReceipts.LogBound.mapPositions(rollup.logs());
        boolean isAfterRollup = unreadable.stream()
                .allMatch(extent -> extent.firstPosition() > coveredPositions.getOrDefault(extent.leaseId(), 0L));
        boolean isComplete = isAfterRollup
                ? new UncoveredSpend(ledger, context, receipts.getInventory()).isComplete()
                : Reconciliation.reconcileReceipts(ledger, receipts).isReconciled();
        return isComplete ? List.of() : unreadable;
    }

    /** Like {@link #findExtents}, but reads receipts only if stopped nodes can hold every copy of the end of a log. */
    public static List<Extent> findUnreachableExtents(LedgerView ledger, ScanContext context, Inventory inventory)
            throws IOException {
        var receipts = new ChargedReceipts(ledger, context, inventory);
        return inventory.reachesBackupOfEveryRecord(ledger)
                        || ledger.getPendingRestore().isPending()
                ? receipts.listMissingExtents()
                : findExtents(ledger, context, receipts);
    }
}
