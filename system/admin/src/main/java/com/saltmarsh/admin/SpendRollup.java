package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.DailySpend.ClosedDays;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.finance.ScanContext;
import com.saltmarsh.receipt.finance.UncoveredSpend;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the newly charged receipts to the ledger's {@link DailySpend}, and closes the days that have ended. */
final class SpendRollup {
    private static final Logger LOG = LoggerFactory.getLogger(SpendRollup.class);
    private static final Duration INTERVAL = Duration.ofSeconds(15);
    /** A rollup that keeps failing reads ever more, so it waits this many times its duration. */
    private static final int FAILURE_DELAY_FACTOR = 20;

    private static final Duration MAX_FAILURE_DELAY = Duration.ofMinutes(10);
    /** A day's rows stay in the ledger a little longer, so that the last reports rarely need a second segment. */
    private static final Duration SEGMENT_DELAY = Duration.ofMinutes(5);

    private final LedgerClient ledgerClient;
    private final CompleteLedgerReader ledgerReader;
    private final RestoreRecorder recorder;
    private final Clock clock;
    private volatile long failingSinceMillis;

    SpendRollup(LedgerClient ledgerClient, CompleteLedgerReader ledgerReader, RestoreRecorder recorder, Clock clock) {
        this.recorder = recorder;
        this.ledgerClient = ledgerClient;
        this.ledgerReader = ledgerReader;
        this.clock = clock;
    }

    /** Throws unless {@code uncovered} accounts for all confirmed spend whose loss was not accepted. */
    static void requireComplete(UncoveredSpend uncovered, String remedy) {
        if (!uncovered.isLossAccepted()) {
            throw new HttpProblem(
                    503,
                    "no reachable node has the receipts of missing_micros=%d of confirmed spend; start the stopped nodes, or %s"
                            .formatted(uncovered.getLoss().micros(), remedy),
                    Map.of("missing_extents", uncovered.listMissingExtents()));
        }
    }

    /**
     * Covers every readable receipt that was charged before the call.
     *
     * @param plannedLoss the loss that a prune accepts and was planned with, or null to accept no new loss
     * @return the day before which the rollup has all bids of the leases, and has stored all rows in segments
     */
    synchronized int runRollup(ScanContext context, @Nullable ReceiptLoss plannedLoss) throws IOException {
        while (true) {
            LedgerView ledger = ledgerReader.copyLedger();
            var uncovered = new UncoveredSpend(ledger, context);
            if (plannedLoss == null) {
                requireComplete(uncovered, "accept the loss with `saltmarsh receipts prune --allow-incomplete`");
            } else if (!uncovered.getLoss().isWithin(plannedLoss)) {
                throw new HttpProblem(
                        503, "nothing was pruned, because receipts became unreachable during the prune; repeat it");
            }
            int reportedDay = findReportedDay(ledger);
            int firstRecentDay =
                    Math.max(reportedDay, DailyRow.toEpochDay(ledger.getTimeMillis() - SEGMENT_DELAY.toMillis()));
            AdminCommand.CommitRollup command =
                    storeSegments(uncovered, firstRecentDay, plannedLoss == null ? List.of() : plannedLoss.extents());
            if (isEmpty(command, ledger.getDailySpend()) || tryCommit(command)) {
                return reportedDay;
            }
        }
    }

    /**
     * Returns the day that ledger time and the reports of all leases have reached, or that release 0.3.0 had reached. It only
     * keeps a day open until its bids are in, so a wrong time cannot change a closed day.
     */
    static int findReportedDay(LedgerView ledger) {
        long reportedMillis = ledger.getLeaseTable().getLeases().stream()
                .mapToLong(lease -> lease.getProgress().asOfMillis())
                .reduce(ledger.getTimeMillis(), Math::min);
        ClosedDays closedDays = ledger.getDailySpend().closedDays();
        return Math.max(
                DailyRow.toEpochDay(reportedMillis),
                Math.max(closedDays.firstOpenDay(), closedDays.inheritedOpenDay()));
    }

    private static boolean isEmpty(AdminCommand.CommitRollup command, DailySpend rollup) {
        return command.streams().isEmpty()
                && command.segments().isEmpty()
                && command.coveredRanges().isEmpty()
                && command.coveredAmounts().isEmpty()
                && command.recentRows().isEmpty()
                && command.acceptedLoss().equals(rollup.acceptedLoss())
                && command.coveredMicros() == rollup.coveredMicros()
                && rollup.closedDays().inheritedOpenDay() == 0;
    }

    /** Returns false if another rollup or a prune came first. */
    private boolean tryCommit(AdminCommand command) {
        CompletableFuture<CommandResult> proposal = ledgerClient.startProposal(command);
        if (LedgerClient.isRefused(proposal, CommandResult.Reason.SUPERSEDED)) {
            return false;
        }
        LedgerClient.awaitProposal(proposal);
        return true;
    }

    private AdminCommand.CommitRollup storeSegments(
            UncoveredSpend uncovered, int firstRecentDay, List<Extent> lostExtents) {
        DailyTotals totals = uncovered.sumRollupRowsBefore(firstRecentDay);
        List<DailySpend.DaySegment> segments = new ArrayList<>();
        for (int epochDay : totals.getEpochDays()) {
            segments.add(storeSegment(ledgerClient, epochDay, totals.listRows(epochDay)));
        }
        return uncovered.createCommand(firstRecentDay, segments, lostExtents);
    }

    static DailySpend.DaySegment storeSegment(LedgerClient ledgerClient, int epochDay, List<DailyRow> rows) {
        var stored = (CommandResult.Opened)
                LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.StoreDaySegment(rows)));
        return new DailySpend.DaySegment(epochDay, stored.id());
    }

    /**
     * Runs a rollup, closes the reported days up to the last one with spend, and marks them as final once a gateway has them.
     * Later days stay open unless they precede {@code requestedBeforeDay}, so a time that was far ahead for some hours closes
     * no future day that nobody has asked for.
     */
    synchronized void closeDays(ScanContext context, int requestedBeforeDay) throws IOException {
        boolean isClosed = false;
        while (!isClosed) {
            int reportedDay = runRollup(context, null);
            DailySpend rollup = ledgerClient.readLedger(LedgerView::getDailySpend);
            int lastDay = rollup.segments().stream()
                    .mapToInt(segment -> (int) segment.epochDay())
                    .filter(epochDay -> epochDay < reportedDay)
                    .reduce(Math.min(requestedBeforeDay, reportedDay) - 1, Math::max);
            isClosed = lastDay < rollup.closedDays().firstOpenDay() || tryCommit(new AdminCommand.CloseDay(lastDay));
        }
        ClosedDays closedDays =
                ledgerClient.readLedger(LedgerView::getDailySpend).closedDays();
        if (closedDays.finalBeforeDay() < closedDays.firstOpenDay() && recorder.recordClosedDays()) {
            LedgerClient.awaitProposal(
                    ledgerClient.startProposal(new AdminCommand.MarkDaysFinal(closedDays.firstOpenDay())));
        }
    }

    /** Returns for how long the periodic rollups of this replica have failed. */
    long getFailureSeconds() {
        long sinceMillis = failingSinceMillis;
        return sinceMillis == 0 ? 0 : (clock.getEpochMillis() - sinceMillis) / 1000;
    }

    /** Runs rollups while {@code isLeader} holds, until the process exits. */
    void runPeriodically(BooleanSupplier isLeader, Supplier<StoreClients> clientFactory) {
        Duration delay = INTERVAL;
        while (true) {
            LockSupport.parkNanos(delay.toNanos());
            delay = INTERVAL;
            long startNanos = System.nanoTime();
            try (StoreClients clients = clientFactory.get()) {
                if (isLeader.getAsBoolean()
                        && !ledgerClient
                                .readLocalLedger(LedgerView::getPendingRestore)
                                .isPending()) {
                    closeDays(new ScanContext(clients, _ -> {}), 0);
                }
                failingSinceMillis = 0;
            } catch (IOException | RuntimeException exception) {
                if (failingSinceMillis == 0) {
                    failingSinceMillis = clock.getEpochMillis();
                    LOG.warn("The rollup of daily spend failed, and will be repeated: {}", exception.toString());
                }
                delay = INTERVAL.plusNanos(
                        Math.min((System.nanoTime() - startNanos) * FAILURE_DELAY_FACTOR, MAX_FAILURE_DELAY.toNanos()));
            }
        }
    }
}
