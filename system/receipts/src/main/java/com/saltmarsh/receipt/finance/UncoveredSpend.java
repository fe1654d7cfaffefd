package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The receipts of one state of the ledger that its {@link DailySpend} does not cover, summed by day. */
public final class UncoveredSpend {
    private final Ledger ledger;
    private final ChargedReceipts receipts;
    /** The bids that gateways reported, which the next rollup covers. */
    private final DailyTotals reportedTotals = new DailyTotals();
    /** The other recovered receipts. They can still change, so only a prune adds them to the rollup. */
    private final DailyTotals recoveredTotals = new DailyTotals();

    /** Reads the ends of the logs. {@code ledger} must be a private copy. */
    public UncoveredSpend(Ledger ledger, ScanContext context) throws IOException {
        this.ledger = ledger;
        DailySpend rollup = ledger.getDailySpend();
        receipts = new ChargedReceipts(ledger, context, rollup.streams(), rollup.logs());
        receipts.sumReceipts(
                ReceiptFilter.ALL,
                _ -> Long.MAX_VALUE,
                this::addReceipt,
                (summary, _) -> summary.rows().forEach(reportedTotals::addRow));
    }

    private void addReceipt(Kind kind, Receipt receipt) {
        boolean isReported = ledger.getLeaseTable().isReportedBid(new RecoveredReceipt(kind, receipt));
        (isReported ? reportedTotals : recoveredTotals).addReceipt(kind, receipt);
    }

    /** Returns the confirmed spend in the ledger for which no receipt was found. */
    public long computeMissingMicros() {
        Accounts accounts = ledger.getCampaigns().getAccounts();
        long missingMicros = -ledger.getDailySpend().coveredMicros()
                - reportedTotals.getTotalConfirmedMicros()
                - recoveredTotals.getTotalConfirmedMicros();
        for (int index = 0; index < ledger.getCampaigns().size(); index++) {
            missingMicros += accounts.get(index, Accounts.Field.SPENT) - accounts.get(index, Accounts.Field.PRESUMED);
        }
        return missingMicros;
    }

    public List<Extent> listMissingExtents() {
        return receipts.listMissingExtents();
    }

    /** Returns the totals of everything that is in no segment. */
    public DailyTotals sumUnstoredRows() {
        DailyTotals totals = sumRollupRows();
        recoveredTotals.listRows().forEach(totals::addRow);
        return totals;
    }

    /** Returns the totals that the next rollup has to store. */
    public DailyTotals sumRollupRows() {
        var totals = new DailyTotals();
        ledger.getDailySpend().recentRows().forEach(totals::addRow);
        reportedTotals.listRows().forEach(totals::addRow);
        return totals;
    }

    /** Returns the command that covers the reported bids, and accepts the loss of those that are missing. */
    public AdminCommand.CommitRollup createCommand(List<DailyRow> recentRows, List<DailySpend.DaySegment> segments) {
        DailySpend rollup = ledger.getDailySpend();
        Map<Long, Long> coveredPositions = LogBound.mapPositions(rollup.logs());
        List<LogBound> logs = new ArrayList<>();
        receipts.findLastPositions().forEach((leaseId, lastPosition) -> {
            CellLease lease = ledger.getLeaseTable().findLease(leaseId);
            long position = lease != null ? lease.getProgress().replayPosition() : lastPosition;
            // The stores can hold the log of a lease that was opened after this state of the ledger.
            if (leaseId <= ledger.getLeaseTable().getLastId()
                    && position > coveredPositions.getOrDefault(leaseId, 0L)) {
                logs.add(new LogBound(leaseId, position));
            }
        });
        return new AdminCommand.CommitRollup(
                rollup.revision(),
                rollup.coveredMicros() + reportedTotals.getTotalConfirmedMicros() + computeMissingMicros(),
                receipts.listAdvancedStreams(),
                logs,
                recentRows,
                segments);
    }
}
