package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.PagedList;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;
import java.util.Map;

/** Replaces receipts by their totals. It moves no money. */
final class PruneRules {
    private final List<RecoveredReceipt> recoveredReceipts;
    private PrunedReceipts pruned;

    PruneRules(PrunedReceipts pruned, List<RecoveredReceipt> recoveredReceipts) {
        this.pruned = pruned;
        this.recoveredReceipts = recoveredReceipts;
    }

    PrunedReceipts getPrunedReceipts() {
        return pruned;
    }

    CommandResult pruneReceipts(AdminCommand.PruneReceipts command) {
        if (command.expectedPruneCount() != pruned.pruneCount()) {
            return new CommandResult.Refused(
                    CommandResult.Reason.WRONG_STATE,
                    "pruneCount=%d differs from expectedPruneCount=%d, because another prune ran at the same time"
                            .formatted(pruned.pruneCount(), command.expectedPruneCount()));
        }
        Map<Long, Long> sequences = pruned.mapSequencesByStream();
        command.streams().forEach(bound -> sequences.merge(bound.streamId(), bound.sequence(), Math::max));
        Map<Long, Long> positions = pruned.mapPositionsByLease();
        command.logs().forEach(bound -> positions.merge(bound.leaseId(), bound.position(), Math::max));
        LongColumn confirmedMicros = pruned.confirmedMicros().copy();
        command.confirmedSpend().forEach(confirmedMicros::add);
        LongColumn presumedMicros = pruned.presumedMicros().copy();
        command.presumedSpend().forEach(presumedMicros::add);

        List<RecoveredReceipt> previousReceipts = PagedList.copyOf(recoveredReceipts);
        recoveredReceipts.clear();
        for (RecoveredReceipt recovered : previousReceipts) {
            Receipt receipt = recovered.receipt();
            boolean isAdjustment = recovered.kind() == RecoveredReceipt.Kind.ADJUSTMENT;
            if (isAdjustment && receipt.timeMillis() < command.beforeMillis()) {
                presumedMicros.add(receipt.campaignIndex(), receipt.priceMicros());
            } else if (isAdjustment || receipt.sequence() >= sequences.getOrDefault(receipt.streamId(), 0L)) {
                recoveredReceipts.add(recovered);
            }
        }
        pruned = new PrunedReceipts(
                pruned.pruneCount() + 1,
                Math.max(pruned.beforeMillis(), command.beforeMillis()),
                sequences.entrySet().stream()
                        .map(entry -> new StreamBound(entry.getKey(), entry.getValue()))
                        .toList(),
                positions.entrySet().stream()
                        .map(entry -> new LogBound(entry.getKey(), entry.getValue()))
                        .toList(),
                confirmedMicros,
                presumedMicros);
        return new CommandResult.Applied();
    }
}
