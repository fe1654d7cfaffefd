package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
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

/** Adds the newly reported bids to the ledger's {@link DailySpend}. */
final class SpendRollup {
    private static final Logger LOG = LoggerFactory.getLogger(SpendRollup.class);
    private static final Duration INTERVAL = Duration.ofSeconds(15);
    /** A rollup that keeps failing reads ever more, so it waits this many times its duration. */
    private static final int FAILURE_DELAY_FACTOR = 20;

    private static final Duration DAY_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_FAILURE_DELAY = Duration.ofMinutes(10);
    /** A day's rows stay in the ledger a little longer, so that the last reports rarely need a second segment. */
    private static final Duration DAY_CLOSE_DELAY = Duration.ofMinutes(5);

    private final LedgerClient ledgerClient;
    private final CompleteLedgerReader ledgerReader;
    private final Clock clock;
    private volatile long failingSinceMillis;

    SpendRollup(LedgerClient ledgerClient, CompleteLedgerReader ledgerReader, Clock clock) {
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
     * Covers every bid that was reported before the call, except in the logs of a loss.
     *
     * @param plannedLoss the loss that a prune accepts and was planned with, or null to accept no new loss
     */
    synchronized void runRollup(ScanContext context, @Nullable ReceiptLoss plannedLoss) throws IOException {
        CompletableFuture<CommandResult> proposal;
        do {
            Ledger ledger = ledgerReader.copyLedger(context);
            var uncovered = new UncoveredSpend(ledger, context);
            if (plannedLoss == null) {
                requireComplete(uncovered, "accept the loss with `saltmarsh receipts prune --allow-incomplete`");
            } else if (!uncovered.getLoss().isWithin(plannedLoss)) {
                throw new HttpProblem(
                        503, "nothing was pruned, because receipts became unreachable during the prune; repeat it");
            }
            AdminCommand.CommitRollup command =
                    storeClosedDays(uncovered, plannedLoss == null ? List.of() : plannedLoss.extents());
            if (command.streams().isEmpty()
                    && command.segments().isEmpty()
                    && command.acceptedLoss().equals(ledger.getDailySpend().acceptedLoss())
                    && command.coveredMicros() == ledger.getDailySpend().coveredMicros()) {
                return;
            }
            proposal = ledgerClient.startProposal(command);
        } while (LedgerClient.isRefused(proposal, CommandResult.Reason.SUPERSEDED));
        LedgerClient.awaitProposal(proposal);
    }

    private AdminCommand.CommitRollup storeClosedDays(UncoveredSpend uncovered, List<Extent> lostExtents) {
        DailyTotals totals = uncovered.sumRollupRows();
        int firstOpenDay = DailyRow.toEpochDay(clock.getEpochMillis() - DAY_CLOSE_DELAY.toMillis());
        List<DailyRow> recentRows = new ArrayList<>();
        List<DailySpend.DaySegment> segments = new ArrayList<>();
        for (int epochDay : totals.getEpochDays()) {
            List<DailyRow> rows = totals.listRows(epochDay);
            if (epochDay >= firstOpenDay) {
                recentRows.addAll(rows);
            } else {
                var stored = (CommandResult.Opened)
                        LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.StoreDaySegment(rows)));
                segments.add(new DailySpend.DaySegment(epochDay, stored.id()));
            }
        }
        return uncovered.createCommand(recentRows, segments, lostExtents);
    }

    /** Commits this replica's day, unless the ledger has it. Only the leader may call it. */
    void publishDay() {
        long epochDay = DailyRow.toEpochDay(clock.getEpochMillis());
        if (epochDay != ledgerClient.readLocalLedger(Ledger::getLeaderEpochDay)) {
            LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.SetLeaderDay(epochDay)));
        }
    }

    /** Calls {@link #publishDay} while {@code isLeader} holds, until the process exits. */
    void publishDaysPeriodically(BooleanSupplier isLeader) {
        while (true) {
            LockSupport.parkNanos(DAY_POLL_INTERVAL.toNanos());
            try {
                if (isLeader.getAsBoolean()) {
                    publishDay();
                }
            } catch (RuntimeException exception) {
                LOG.info("Publishing the leader's day failed, and will be repeated: {}", exception.toString());
            }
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
                                .readLocalLedger(Ledger::getPendingRestore)
                                .isPending()) {
                    runRollup(new ScanContext(clients, _ -> {}), null);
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
