package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.PagedList;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Replaces receipts by their totals. It moves no money. */
public final class PruneRules {
    private final List<RecoveredReceipt> recoveredReceipts;
    private PrunedReceipts pruned;

    PruneRules(PrunedReceipts pruned, List<RecoveredReceipt> recoveredReceipts) {
        this.pruned = pruned;
        this.recoveredReceipts = recoveredReceipts;
    }

    /**
     * Counts the recovered receipts of {@code ledger} that a prune with {@code sortedStreams} and {@code beforeMillis} removes.
     * The logged receipts below a stream's bound never change, and each change of the recovered ones raises this count. So an
     * equal count at the commit proves that the prune deletes exactly the rows that were compared with the exports.
     */
    public static int countCoveredReceipts(LedgerView ledger, List<StreamBound> sortedStreams, long beforeMillis) {
        return (int) ledger.getRecoveredReceipts().stream()
                .filter(recovered -> recovered.kind() == RecoveredReceipt.Kind.ADJUSTMENT
                        ? recovered.receipt().timeMillis() < beforeMillis
                        : StreamBound.coversReceipt(sortedStreams, recovered.receipt())
                                && !ledger.getLeaseTable().isReportedBid(recovered))
                .count();
    }

    PrunedReceipts getPrunedReceipts() {
        return pruned;
    }

    /** Calls {@code removalListener} with the recovered receipts that it removes, before the pruned totals change. */
    CommandResult pruneReceipts(AdminCommand.PruneReceipts command, Consumer<List<RecoveredReceipt>> removalListener) {
        if (command.expectedPruneCount() != pruned.pruneCount()) {
            return new CommandResult.Refused(
                    CommandResult.Reason.WRONG_STATE,
                    "pruneCount=%d differs from expectedPruneCount=%d, because another prune ran at the same time"
                            .formatted(pruned.pruneCount(), command.expectedPruneCount()));
        }
        List<StreamBound> streams = StreamBound.mergeBounds(pruned.streams(), command.streams());
        LongColumn confirmedMicros = pruned.confirmedMicros().copy();
        command.confirmedSpend().forEach(confirmedMicros::add);
        LongColumn presumedMicros = pruned.presumedMicros().copy();
        command.presumedSpend().forEach(presumedMicros::add);

        List<RecoveredReceipt> previousReceipts = PagedList.copyOf(recoveredReceipts);
        recoveredReceipts.clear();
        List<RecoveredReceipt> removedReceipts = new ArrayList<>();
        for (RecoveredReceipt recovered : previousReceipts) {
            Receipt receipt = recovered.receipt();
            boolean isAdjustment = recovered.kind() == RecoveredReceipt.Kind.ADJUSTMENT;
            if (isAdjustment && receipt.timeMillis() < command.beforeMillis()) {
                presumedMicros.add(receipt.campaignIndex(), receipt.priceMicros());
                removedReceipts.add(recovered);
            } else if (isAdjustment || !StreamBound.coversReceipt(streams, receipt)) {
                recoveredReceipts.add(recovered);
            } else {
                removedReceipts.add(recovered);
            }
        }
        removalListener.accept(removedReceipts);
        pruned = new PrunedReceipts(
                pruned.pruneCount() + 1,
                Math.max(pruned.beforeMillis(), command.beforeMillis()),
                streams,
                LogBound.mergeBounds(pruned.logs(), command.logs()),
                confirmedMicros,
                presumedMicros,
                command.expiredStreams(),
                command.writeOffs());
        return new CommandResult.Applied();
    }
}
