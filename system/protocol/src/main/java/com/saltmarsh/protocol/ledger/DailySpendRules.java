package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.ledger.DailySpend.ClosedDays;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredAmount;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredRange;
import com.saltmarsh.protocol.ledger.DailySpend.DaySegment;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Advances the {@link DailySpend}, and closes days. It moves no money and reads no clock. A closed day has no recent row, and
 * no command adds a row or a segment to it.
 */
final class DailySpendRules {
    final AdvertiserRules advertiserRules;

    // The components of the DailySpend. Each list is replaced, never modified.
    private long revision;
    private long completeFromMillis;
    private long coveredMicros;
    private List<StreamBound> streams;
    private List<LogBound> logs;
    private List<DailyRow> recentRows;
    private List<DaySegment> segments;
    private long lastSegmentId;
    private ReceiptLoss acceptedLoss;
    private List<CoveredRange> coveredRanges;
    private List<CoveredAmount> coveredAmounts;
    private ClosedDays closedDays;

    /** The day that a leader of release 0.3.0 published; 0 from the first entry of a later release on. */
    private long leaderEpochDay;

    DailySpendRules(DailySpend state, long leaderEpochDay) {
        advertiserRules = new AdvertiserRules(state.formerAdvertisers());
        revision = state.revision();
        completeFromMillis = state.completeFromMillis();
        coveredMicros = state.coveredMicros();
        streams = state.streams();
        logs = state.logs();
        recentRows = state.recentRows();
        segments = state.segments();
        lastSegmentId = state.lastSegmentId();
        acceptedLoss = state.acceptedLoss();
        coveredRanges = state.coveredRanges();
        coveredAmounts = state.coveredAmounts();
        closedDays = state.closedDays();
        this.leaderEpochDay = leaderEpochDay;
    }

    DailySpend captureSnapshot() {
        return new DailySpend(
                revision,
                completeFromMillis,
                coveredMicros,
                streams,
                logs,
                recentRows,
                segments,
                lastSegmentId,
                acceptedLoss,
                advertiserRules.getFormerAdvertisers(),
                coveredRanges,
                coveredAmounts,
                closedDays);
    }

    /** The first rollup starts after the receipts that release 0.1.0 has {@code pruned}. */
    DailySpend getDailySpend(PrunedReceipts pruned) {
        if (revision > 0) {
            return captureSnapshot();
        }
        var initial = new DailySpendRules(captureSnapshot(), 0);
        initial.startRevision(pruned);
        initial.revision = 0;
        return initial.captureSnapshot();
    }

    private void startRevision(PrunedReceipts pruned) {
        if (revision++ == 0) {
            completeFromMillis = pruned.beforeMillis();
            pruned.confirmedMicros().forEachNonZero((_, micros) -> coveredMicros += micros);
            streams = pruned.streams();
            logs = pruned.logs();
        }
    }

    long getLeaderEpochDay() {
        return leaderEpochDay;
    }

    CommandResult setLeaderEpochDay(long epochDay) {
        leaderEpochDay = epochDay;
        return new Applied();
    }

    /** Precedes each entry of format version 4. Release 0.3.0 showed a day as final once its leader and every lease had passed it. */
    void inheritFinalDays(Ledger ledger) {
        if (leaderEpochDay == 0) {
            return;
        }
        long reportedMillis = ledger.getLeaseTable().getLeases().stream()
                .mapToLong(lease -> lease.progress.asOfMillis())
                .reduce(leaderEpochDay * DailyRow.DAY_MILLIS, Math::min);
        int inheritedOpenDay = DailyRow.toEpochDay(
                Math.min(reportedMillis, ledger.getPendingRestore().asOfMillis()));
        closedDays = new ClosedDays(
                0, 0, inheritedOpenDay, ledger.getRecoveredReceipts().size());
        leaderEpochDay = 0;
    }

    /** Returns the id under which the caller must store the segment. */
    CommandResult allocateSegmentId() {
        return new CommandResult.Opened(++lastSegmentId);
    }

    CommandResult commitRollup(AdminCommand.CommitRollup command, PrunedReceipts pruned, int formatVersion) {
        if (command.expectedRevision() != revision) {
            return new Refused(
                    Reason.SUPERSEDED,
                    "the daily spend has revision=%d, not expectedRevision=%d"
                            .formatted(revision, command.expectedRevision()));
        }
        int firstOpenDay = Math.max(closedDays.firstOpenDay(), closedDays.inheritedOpenDay());
        List<DailyRow> rows = formatVersion >= 4 ? mergeRecentRows(command) : command.recentRows();
        if (hasRowBefore(rows, firstOpenDay)
                || command.segments().stream().anyMatch(segment -> segment.epochDay() < closedDays.firstOpenDay())) {
            return new Refused(Reason.SUPERSEDED, "the rollup has rows before firstOpenDay=%d".formatted(firstOpenDay));
        }
        startRevision(pruned);
        coveredMicros = command.coveredMicros();
        streams = StreamBound.mergeBounds(streams, command.streams());
        logs = LogBound.mergeBounds(logs, command.logs());
        recentRows = rows;
        segments = concatLists(segments, command.segments());
        acceptedLoss = command.acceptedLoss();
        if (!command.coveredRanges().isEmpty()) {
            coveredRanges = new CoveredRanges(concatLists(coveredRanges, command.coveredRanges())).listRanges();
        }
        coveredAmounts = concatLists(coveredAmounts, command.coveredAmounts());
        closedDays = new ClosedDays(firstOpenDay, closedDays.finalBeforeDay());
        return new Applied();
    }

    /** Both lists are sorted, unless a prune has added rows, so the sort is one merge. */
    private List<DailyRow> mergeRecentRows(AdminCommand.CommitRollup command) {
        List<DailyRow> rows = new ArrayList<>(recentRows);
        command.segments().forEach(segment -> rows.removeIf(row -> row.epochDay() == segment.epochDay()));
        rows.addAll(command.recentRows());
        rows.sort(DailyRow::compareKeys);
        List<DailyRow> merged = new ArrayList<>(rows.size());
        for (DailyRow row : rows) {
            boolean hasSameKey = !merged.isEmpty() && merged.getLast().compareKeys(row) == 0;
            DailyRow sum = hasSameKey ? merged.removeLast().addSpend(row) : row;
            if (!sum.isZero()) {
                merged.add(sum);
            }
        }
        return Collections.unmodifiableList(merged);
    }

    /** The new revision refuses each rollup that was computed while the day was open. */
    CommandResult closeDay(int epochDay, PrunedReceipts pruned) {
        if (epochDay < closedDays.firstOpenDay()) {
            return new Applied();
        }
        if (hasRowBefore(recentRows, epochDay + 1) || closedDays.inheritedOpenDay() != 0) {
            return new Refused(
                    Reason.SUPERSEDED, "no rollup has stored all rows up to epochDay=%d".formatted(epochDay));
        }
        startRevision(pruned);
        closedDays = new ClosedDays(epochDay + 1, closedDays.finalBeforeDay());
        return new Applied();
    }

    CommandResult markDaysFinal(int beforeDay) {
        int finalBeforeDay = Math.clamp(beforeDay, closedDays.finalBeforeDay(), closedDays.firstOpenDay());
        if (finalBeforeDay > closedDays.finalBeforeDay()) {
            closedDays = new ClosedDays(closedDays.firstOpenDay(), finalBeforeDay);
        }
        return new Applied();
    }

    /**
     * Replaces the rollup of a backup by the one that the lost ledger had when it closed its last day. Both identify receipts
     * in the same way, so what the restore finds beyond {@code recorded} is invoiced on an open day.
     */
    CommandResult restoreDays(DailySpend recorded) {
        int backupOpenDay = closedDays.firstOpenDay();
        int recordedOpenDay = recorded.closedDays().firstOpenDay();
        if (recordedOpenDay <= backupOpenDay) {
            return new Applied();
        }
        revision++;
        completeFromMillis = recorded.completeFromMillis();
        coveredMicros = recorded.coveredMicros();
        streams = recorded.streams();
        logs = recorded.logs();
        recentRows = List.of();
        segments = Stream.concat(
                        segments.stream().filter(segment -> segment.epochDay() < backupOpenDay),
                        recorded.segments().stream().filter(segment -> segment.epochDay() >= backupOpenDay))
                .toList();
        acceptedLoss = recorded.acceptedLoss();
        coveredRanges = recorded.coveredRanges();
        // The backup still has the receipts that the lost ledger pruned afterwards.
        coveredAmounts = InvoiceDays.mergeAmounts(coveredAmounts, recorded.coveredAmounts());
        closedDays = new ClosedDays(recordedOpenDay, recordedOpenDay);
        return new Applied();
    }

    /** Keeps the totals of the recovered receipts that a prune removes and no rollup has covered. {@code pruned} is the state before that prune. */
    void coverPrunedReceipts(List<RecoveredReceipt> receipts, LeaseTable leases, PrunedReceipts pruned) {
        startRevision(pruned);
        var invoiceDays = new InvoiceDays(captureSnapshot());
        var advertisers = new AdvertiserHistory(advertiserRules.getFormerAdvertisers());
        var totals = new DailyTotals();
        for (RecoveredReceipt recovered : receipts) {
            InvoiceDays.Assignment day = invoiceDays.assignDay(recovered.kind(), recovered.receipt());
            if (!day.isCovered() && !leases.isReportedBid(recovered)) {
                totals.addReceipt(
                        day.epochDay(),
                        advertisers.countChanges(recovered.receipt()),
                        recovered.kind(),
                        recovered.receipt());
            }
        }
        coveredMicros += totals.getTotalConfirmedMicros();
        recentRows = concatLists(recentRows, totals.listRows());
        coveredAmounts = invoiceDays.listUnmatchedAmounts();
    }

    private static boolean hasRowBefore(List<DailyRow> rows, int epochDay) {
        return rows.stream().anyMatch(row -> row.epochDay() < epochDay);
    }

    private static <T> List<T> concatLists(List<T> first, List<T> second) {
        return second.isEmpty()
                ? first
                : Stream.concat(first.stream(), second.stream()).toList();
    }
}
