package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The receipts of one state of the ledger that its {@link DailySpend} does not cover, summed by day. */
public final class UncoveredSpend {
    private final Ledger ledger;
    private final ChargedReceipts receipts;
    /** The bids that gateways reported, which the next rollup covers. */
    private final DailyTotals reportedTotals = new DailyTotals();
    /** What can still change: the bids of incomplete logs, and the other recovered receipts, which only a prune covers. */
    private final DailyTotals provisionalTotals = new DailyTotals();

    private final ReceiptLoss loss;

    /** The streams of the logs in {@link #loss}. */
    private final Set<Long> incompleteStreamIds = new HashSet<>();

    /** Reads the ends of the logs. {@code ledger} must be a private copy. */
    public UncoveredSpend(Ledger ledger, ScanContext context) throws IOException {
        this(ledger, context, ChargedReceipts.fetchInventory(ledger, context));
    }

    UncoveredSpend(Ledger ledger, ScanContext context, Inventory inventory) throws IOException {
        this.ledger = ledger;
        DailySpend rollup = ledger.getDailySpend();
        receipts = new ChargedReceipts(ledger, context, inventory, rollup.streams(), rollup.logs());
        List<RecoveredReceipt> listedReceipts = new ArrayList<>();
        Map<Long, DailyTotals> totalsByLease = new HashMap<>();
        receipts.sumReceipts(
                ReceiptFilter.ALL,
                _ -> Long.MAX_VALUE,
                (kind, receipt) -> listedReceipts.add(new RecoveredReceipt(kind, receipt)),
                (summary, leaseId) ->
                        summary.rows().forEach(totalsByLease.computeIfAbsent(leaseId, _ -> new DailyTotals())::addRow));
        loss = measureLoss(listedReceipts, totalsByLease.values());
        loss.leaseIds().forEach(leaseId -> incompleteStreamIds.addAll(receipts.getStreamIds(leaseId)));
        listedReceipts.forEach(this::addReceipt);
        totalsByLease.forEach((leaseId, totals) -> totals.listRows()
                .forEach((loss.leaseIds().contains(leaseId) ? provisionalTotals : reportedTotals)::addRow));
    }

    private void addReceipt(RecoveredReceipt listed) {
        boolean isCovered = ledger.getLeaseTable().isReportedBid(listed)
                && !incompleteStreamIds.contains(listed.receipt().streamId());
        (isCovered ? reportedTotals : provisionalTotals).addReceipt(listed.kind(), listed.receipt());
    }

    private ReceiptLoss measureLoss(List<RecoveredReceipt> listedReceipts, Collection<DailyTotals> summedTotals) {
        Accounts accounts = ledger.getCampaigns().getAccounts();
        long missingMicros = -ledger.getDailySpend().coveredMicros()
                - summedTotals.stream()
                        .mapToLong(DailyTotals::getTotalConfirmedMicros)
                        .sum()
                - listedReceipts.stream()
                        .filter(listed -> listed.kind() == Kind.CONFIRMED)
                        .mapToLong(listed -> listed.receipt().priceMicros())
                        .sum();
        for (int index = 0; index < ledger.getCampaigns().size(); index++) {
            missingMicros += accounts.get(index, Accounts.Field.SPENT) - accounts.get(index, Accounts.Field.PRESUMED);
        }
        List<Long> leaseIds = equalsConfirmedLoss(missingMicros)
                ? ledger.getDailySpend().acceptedLoss().leaseIds()
                : receipts.listUnreadableExtents().stream()
                        .map(Extent::leaseId)
                        .distinct()
                        .toList();
        return missingMicros == 0 ? ReceiptLoss.NONE : new ReceiptLoss(missingMicros, leaseIds, List.of());
    }

    /** Returns whether {@code missingMicros} is a loss that was accepted while all stores answered, and is unchanged. */
    private boolean equalsConfirmedLoss(long missingMicros) {
        ReceiptLoss accepted = ledger.getDailySpend().acceptedLoss();
        return missingMicros == accepted.micros()
                && accepted.extents().stream().map(Extent::leaseId).toList().containsAll(accepted.leaseIds())
                && Extent.subtractExtents(accepted.extents(), receipts.listReadableExtents())
                        .equals(accepted.extents())
                && Extent.subtractExtents(receipts.listUnreadableExtents(), accepted.extents()).stream()
                        .noneMatch(extent -> accepted.leaseIds().contains(extent.leaseId()));
    }

    /** Returns whether no charged receipt is missing, except those that are known to be on no store. */
    boolean isComplete() {
        return loss.micros() == 0 || equalsConfirmedLoss(loss.micros());
    }

    /** Returns the confirmed spend in the ledger for which no receipt was found. It names no extents. */
    public ReceiptLoss getLoss() {
        return loss;
    }

    /** An unchanged amount shows that a further log with an unreadable end lacks no charged receipt. */
    public boolean isLossAccepted() {
        ReceiptLoss accepted = ledger.getDailySpend().acceptedLoss();
        return loss.micros() == accepted.micros() || loss.isWithin(accepted);
    }

    public List<Extent> listMissingExtents() {
        return receipts.listMissingExtents();
    }

    /** Returns the totals of everything that is in no segment. */
    public DailyTotals sumUnstoredRows() {
        DailyTotals totals = sumRollupRows();
        provisionalTotals.listRows().forEach(totals::addRow);
        return totals;
    }

    /** Returns the totals that the next rollup has to store. */
    public DailyTotals sumRollupRows() {
        var totals = new DailyTotals();
        ledger.getDailySpend().recentRows().forEach(totals::addRow);
        reportedTotals.listRows().forEach(totals::addRow);
        return totals;
    }

    /** Returns the command that covers the reported bids of complete logs, and accepts the loss and {@code lostExtents}. */
    public AdminCommand.CommitRollup createCommand(
            List<DailyRow> recentRows, List<DailySpend.DaySegment> segments, List<Extent> lostExtents) {
        DailySpend rollup = ledger.getDailySpend();
        Map<Long, Long> coveredPositions = LogBound.mapPositions(rollup.logs());
        List<LogBound> logs = new ArrayList<>();
        receipts.findLastPositions().forEach((leaseId, lastPosition) -> {
            CellLease lease = ledger.getLeaseTable().findLease(leaseId);
            long position = lease != null ? lease.getProgress().replayPosition() : lastPosition;
            // The stores can hold the log of a lease that was opened after this state of the ledger.
            if (leaseId <= ledger.getLeaseTable().getLastId()
                    && !loss.leaseIds().contains(leaseId)
                    && position > coveredPositions.getOrDefault(leaseId, 0L)) {
                logs.add(new LogBound(leaseId, position));
            }
        });
        List<Extent> acceptedExtents = Extent.subtractExtents(
                Extent.mergeExtents(rollup.acceptedLoss().extents(), lostExtents),
                Extent.mergeExtents(
                        receipts.listReadableExtents(),
                        ledger.getPrunedReceipts().listExtents()));
        return new AdminCommand.CommitRollup(
                rollup.revision(),
                rollup.coveredMicros() + reportedTotals.getTotalConfirmedMicros(),
                receipts.listAdvancedStreams().stream()
                        .filter(stream -> !incompleteStreamIds.contains(stream.streamId()))
                        .toList(),
                logs,
                recentRows,
                segments,
                new ReceiptLoss(loss.micros(), loss.leaseIds(), acceptedExtents));
    }
}
