package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of written-off leases that were found after an export, and that no export has returned since. A prune must not
 * delete them. It never changes.
 *
 * @param exportedLeaseIds the leases that were already written off at the start of an export
 */
public record MissedReceipts(List<Long> exportedLeaseIds, List<Entry> entries) {
    static final MissedReceipts NONE = new MissedReceipts(List.of(), List.of());

    /** A receipt that the log entry at {@code appliedIndex} added to the ledger. */
    public record Entry(long appliedIndex, int campaignIndex, long timeMillis) {}

    /** Returns the written-off leases of {@code leases} that no export has seen. */
    public List<Long> listUnexportedLeaseIds(LeaseTable leases) {
        return leases.getClosedStreams().stream()
                .filter(stream -> stream.closer() == ClosedStream.Closer.OPERATOR)
                .map(ClosedStream::leaseId)
                .distinct()
                .filter(leaseId -> !exportedLeaseIds.contains(leaseId))
                .toList();
    }

    /** Refuses a prune that would delete one of these receipts. */
    public @Nullable Refused checkPrune(long beforeMillis) {
        LongSummaryStatistics times = entries.stream()
                .mapToLong(Entry::timeMillis)
                .filter(millis -> millis < beforeMillis)
                .summaryStatistics();
        return times.getCount() == 0
                ? null
                : new Refused(
                        CommandResult.Reason.WRONG_STATE,
                        "nothing was pruned, because %d receipts of written-off leases, from %s to %s, were found after an export; export that period again"
                                .formatted(
                                        times.getCount(),
                                        Instant.ofEpochMilli(times.getMin()),
                                        Instant.ofEpochMilli(times.getMax() + 1)));
    }

    MissedReceipts withStartedExport(List<Long> leaseIds) {
        return new MissedReceipts(
                Stream.concat(exportedLeaseIds.stream(), leaseIds.stream())
                        .distinct()
                        .toList(),
                entries);
    }

    MissedReceipts withFinishedExport(AdminCommand.FinishExport export) {
        return new MissedReceipts(
                exportedLeaseIds,
                entries.stream().filter(entry -> !export.includesEntry(entry)).toList());
    }

    MissedReceipts withLateReceipts(List<RecoveredReceipt> receipts, long appliedIndex, LeaseTable leases) {
        List<Entry> added = receipts.stream()
                .map(RecoveredReceipt::receipt)
                .filter(receipt -> exportedLeaseIds.contains(
                        Objects.requireNonNull(leases.findWrittenOffStream(receipt.streamId()))
                                .leaseId()))
                .map(receipt -> new Entry(appliedIndex, receipt.campaignIndex(), receipt.timeMillis()))
                .toList();
        return added.isEmpty()
                ? this
                : new MissedReceipts(
                        exportedLeaseIds,
                        Stream.concat(entries.stream(), added.stream()).toList());
    }
}
