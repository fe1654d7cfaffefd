package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdvertiserHistory;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CoveredRanges;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredAmount;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredRange;
import com.saltmarsh.protocol.ledger.InvoiceDays;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.ReceiptSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The receipts of one state of the ledger that its {@link DailySpend} does not cover, summed by invoice day. */
public final class UncoveredSpend {
    private final LedgerView ledger;
    private final ChargedReceipts receipts;
    private final InvoiceDays invoiceDays;
    private final AdvertiserHistory advertisers;
    private final int firstOpenDay;

    /** What the next rollup covers. */
    private final DailyTotals newTotals = new DailyTotals();

    private final CoveredRanges newRanges = new CoveredRanges(List.of());
    private final List<CoveredAmount> newAmounts = new ArrayList<>();

    /** The logged receipts whose outcome is in a missing part. They can still turn out to be sent, so no rollup covers them. */
    private final DailyTotals undecidedTotals = new DailyTotals();

    private final ReceiptLoss loss;

    /** The streams of the logs in {@link #loss}. Their bounds must not advance, because missing receipts can return. */
    private final Set<Long> incompleteStreamIds = new HashSet<>();

    /** The streams that can have a newly reported bid with the time of a closed day. */
    private final Set<Long> lateStreamIds = new HashSet<>();

    /** Reads the ends of the logs. {@code ledger} must be a private copy. */
    public UncoveredSpend(LedgerView ledger, ScanContext context) throws IOException {
        this(ledger, context, ChargedReceipts.fetchInventory(ledger, context));
    }

    UncoveredSpend(LedgerView ledger, ScanContext context, Inventory inventory) throws IOException {
        this.ledger = ledger;
        DailySpend rollup = ledger.getDailySpend();
        invoiceDays = new InvoiceDays(ledger);
        advertisers = new AdvertiserHistory(rollup.formerAdvertisers());
        firstOpenDay = rollup.closedDays().firstOpenDay();
        receipts = new ChargedReceipts(
                ledger,
                context,
                inventory,
                rollup.streams(),
                rollup.logs(),
                rollup.coveredRanges(),
                advertisers.getCutoffs());
        Scan scan = scanReceipts(Set.of());
        loss = measureLoss(scan);
        loss.leaseIds().forEach(leaseId -> incompleteStreamIds.addAll(receipts.getStreamIds(leaseId)));
        if (!incompleteStreamIds.isEmpty()) {
            // A sum does not say which bids of an incomplete log it includes.
            scan = scanReceipts(incompleteStreamIds);
        }
        scan.listedReceipts.forEach(this::coverReceipt);
        scan.summedTotals.listRows().forEach(newTotals::addRow);
        lateStreamIds.addAll(scan.lateStreamIds);
        scan.undecidedReceipts.forEach(receipt -> undecidedTotals.addReceipt(
                Math.max(DailyRow.toEpochDay(receipt.timeMillis()), firstOpenDay),
                advertisers.countChanges(receipt),
                Kind.PRESUMED,
                receipt));
    }

    /** The result of one pass over the uncovered bids, and over all presumed receipts and adjustments. */
    private final class Scan implements ChargedReceipts.Visitor {
        final List<RecoveredReceipt> listedReceipts = new ArrayList<>();
        final List<Receipt> undecidedReceipts = new ArrayList<>();
        final DailyTotals summedTotals = new DailyTotals();
        final Set<Long> lateStreamIds = new HashSet<>();

        @Override
        public void onReceipt(Kind kind, Receipt receipt) {
            listedReceipts.add(new RecoveredReceipt(kind, receipt));
        }

        @Override
        public void onLogReceipt(Kind kind, Receipt receipt, long leaseId, long position) {
            if (kind == Kind.CONFIRMED) {
                onReceipt(kind, receipt);
            } else {
                undecidedReceipts.add(receipt);
            }
        }

        void addSummary(ReceiptSummary summary) {
            summary.rows()
                    .forEach(row -> summedTotals.addRow(row.withKey(
                            Math.max(row.epochDay(), firstOpenDay),
                            advertisers.countChanges(row.campaignIndex(), row.changeCount()))));
            if (summary.rows().stream().anyMatch(row -> row.epochDay() < firstOpenDay)) {
                summary.bounds().forEach(range -> lateStreamIds.add(range.streamId()));
            }
        }
    }

    /** The stores sum the logged bids, except those of {@code listedStreamIds}. */
    private Scan scanReceipts(Set<Long> listedStreamIds) throws IOException {
        var scan = new Scan();
        receipts.sumReceipts(
                ReceiptFilter.ALL,
                streamId -> listedStreamIds.contains(streamId) ? 0 : Long.MAX_VALUE,
                scan,
                (summary, _) -> scan.addSummary(summary));
        return scan;
    }

    private void coverReceipt(RecoveredReceipt listed) {
        Receipt receipt = listed.receipt();
        InvoiceDays.Assignment day = invoiceDays.assignDay(listed.kind(), receipt);
        if (day.isCovered()) {
            return;
        }
        newTotals.addReceipt(day.epochDay(), advertisers.countChanges(receipt), listed.kind(), receipt);
        boolean isLate = day.epochDay() > DailyRow.toEpochDay(receipt.timeMillis());
        if (listed.kind() != Kind.CONFIRMED) {
            newAmounts.add(new CoveredAmount(
                    receipt.campaignIndex(), receipt.priceMicros(), receipt.timeMillis(), day.epochDay()));
        } else if (!ledger.getLeaseTable().isReportedBid(listed) || incompleteStreamIds.contains(receipt.streamId())) {
            newRanges.addRange(new CoveredRange(
                    receipt.streamId(), receipt.sequence(), receipt.sequence() + 1, isLate ? day.epochDay() : 0));
        } else if (isLate) {
            lateStreamIds.add(receipt.streamId());
        }
    }

    private ReceiptLoss measureLoss(Scan scan) {
        Accounts accounts = ledger.getCampaigns().getAccounts();
        long missingMicros = -ledger.getDailySpend().coveredMicros()
                - scan.summedTotals.getTotalConfirmedMicros()
                - scan.listedReceipts.stream()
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
        DailyTotals totals = sumRollupRowsBefore(Integer.MAX_VALUE);
        undecidedTotals.listRows().forEach(totals::addRow);
        return totals;
    }

    /** Returns the totals before {@code endDay} that are in no segment once the next rollup has covered the receipts. */
    public DailyTotals sumRollupRowsBefore(int endDay) {
        var totals = new DailyTotals();
        Stream.concat(ledger.getDailySpend().recentRows().stream(), newTotals.listRows().stream())
                .filter(row -> row.epochDay() < endDay)
                .forEach(totals::addRow);
        return totals;
    }

    /** Returns the command that covers the readable receipts, and accepts the loss and {@code lostExtents}. {@code segments} have the days before {@code firstRecentDay}. */
    public AdminCommand.CommitRollup createCommand(
            int firstRecentDay, List<DailySpend.DaySegment> segments, List<Extent> lostExtents) {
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
        List<StreamBound> streams = receipts.listAdvancedStreams().stream()
                .filter(stream -> !incompleteStreamIds.contains(stream.streamId()))
                .toList();
        Map<Long, Long> coveredSequences = StreamBound.mapSequences(rollup.streams());
        Stream<CoveredRange> lateRanges = streams.stream()
                .filter(stream -> lateStreamIds.contains(stream.streamId()))
                .map(stream -> new CoveredRange(
                        stream.streamId(),
                        coveredSequences.getOrDefault(stream.streamId(), 0L),
                        stream.sequence(),
                        firstOpenDay));
        return new AdminCommand.CommitRollup(
                rollup.revision(),
                rollup.coveredMicros() + newTotals.getTotalConfirmedMicros(),
                streams,
                logs,
                newTotals.listRows().stream()
                        .filter(row -> row.epochDay() >= firstRecentDay)
                        .toList(),
                segments,
                new ReceiptLoss(loss.micros(), loss.leaseIds(), acceptedExtents),
                Stream.concat(newRanges.listRanges().stream(), lateRanges).toList(),
                newAmounts);
    }
}
