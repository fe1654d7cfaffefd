package com.saltmarsh.admin;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NodeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A real ledger without Raft. The test acts as the leader and as one cell, which deals in campaign index 0. */
final class InMemoryWallet implements WalletAccess, Clock {
    final List<byte[]> requestSamples = new ArrayList<>();
    volatile long epochMillis = 1_800_000_000_000L;
    volatile boolean hasQuorum = true;
    volatile long lastQuorumMillis;
    /** How far each call of {@link #getNanos} advances it. By default timeouts expire without waiting. */
    volatile Duration clockStep = Duration.ofSeconds(1);
    /** Whether each read barrier commits {@link #epochMillis} as ledger time. */
    volatile boolean stampsTime;
    /** Whether each open lease reports at each read barrier, as a cell without new bids does. */
    volatile boolean answersBarriers;
    /** Runs at each read barrier and after each admin command. */
    volatile Consumer<Ledger> ledgerListener = _ -> {};
    /** Receives the result of each read of the ledger. */
    volatile Consumer<Object> readListener = _ -> {};
    /** Runs once, after the next admin command. */
    volatile Runnable afterNextProposal = () -> {};

    // These two run without the wallet's lock, so they may call the API.
    volatile Consumer<AdminCommand> beforeProposal = _ -> {};
    volatile Consumer<AdminCommand> afterProposal = _ -> {};

    volatile LedgerHistory history = new LedgerHistory(Path.of("unused"), _ -> {}, _ -> {});

    private Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());
    private long nanos;
    private boolean restartsLog;
    private long leaseId;
    private long streamId;
    private long reportCount;

    static Amounts createAmounts(long micros) {
        var amounts = new Amounts();
        amounts.add(0, micros);
        return amounts;
    }

    synchronized CommandResult applyCommand(Command command) {
        CommandResult result = ledger.applyCommand(restartsLog ? 1 : ledger.getAppliedIndex() + 1, 1, command);
        restartsLog = false;
        if (command instanceof AdminCommand.StoreDaySegment || command instanceof LeaderCommand) {
            history.onCommandApplied(ledger, command, result);
        }
        return result;
    }

    /** Gives the next command the first index, as the new Raft log after a restore does. */
    synchronized void restartLog() {
        restartsLog = true;
    }

    synchronized void advanceClock(long millis) {
        epochMillis += millis;
    }

    synchronized void stampTime() {
        applyCommand(
                new LeaderCommand.AdvanceTime(new LedgerTime(ledger.getTime().correctionCount(), epochMillis)));
    }

    private synchronized void applyEmptyReports() {
        ledger.getLeaseTable().getLeases().stream()
                .filter(lease -> lease.isOpen() && !lease.getStreams().isEmpty())
                .map(CellLease::getId)
                .toList()
                .forEach(id -> applyEmptyReport(id, /* passesBarrier= */ true, epochMillis));
    }

    /** Applies a report without spend, which can pass the barrier that followed the previous report. */
    synchronized void applyEmptyReport(long reportingLeaseId, boolean passesBarrier, long receiptsUntilMillis) {
        CellMessage.CellProgress previous = Objects.requireNonNull(
                        ledger.getLeaseTable().findLease(reportingLeaseId))
                .getProgress();
        var progress = new CellMessage.CellProgress(
                previous.reportSequence() + 1,
                ledger.getTimeMillis(),
                previous.catalogVersion(),
                previous.logPosition(),
                previous.replayPosition(),
                previous.backupPosition(),
                receiptsUntilMillis,
                ledger.getTime().correctionCount(),
                passesBarrier ? previous.reportSequence() : previous.barrierSequence());
        var report = new CellMessage.CellReport(
                reportingLeaseId,
                progress,
                CellMessage.CellPhase.SERVING,
                List.of(),
                new Amounts(),
                new Amounts(),
                new Amounts(),
                0,
                List.of());
        applyCommand(new LeaderCommand.ApplyReport(report, new Amounts()));
    }

    synchronized void restoreSnapshot(LedgerSnapshot snapshot) {
        ledger = new Ledger(snapshot);
    }

    synchronized long openCell(long sliceMicros) {
        var gateway = new NodeInfo(NodeInfo.Role.GATEWAY, "gateway-0", 1, "host-0", "", "", "");
        var bidder = new NodeInfo(NodeInfo.Role.BIDDER, "bidder-0", 1, "host-1", "", "", "");
        var terms = new LeaseTerms(gateway, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.COMMITTED);
        leaseId = ((CommandResult.Opened) applyCommand(new LeaderCommand.OpenLease(terms, epochMillis))).id();
        streamId = ((CommandResult.Opened) applyCommand(new LeaderCommand.OpenStream(leaseId, bidder))).id();
        applyReport(0, 0, sliceMicros);
        return leaseId;
    }

    /** Applies a report that confirms the current catalog. */
    synchronized void applyReport(long spentMicros, long returnedMicros, long refillMicros) {
        var range = new CellMessage.StreamRange(
                streamId, reportCount, reportCount + 1, createAmounts(spentMicros), new Amounts(), List.of(), false);
        var progress = new CellMessage.CellProgress(
                ++reportCount, epochMillis, ledger.getCampaigns().getCatalog().getVersion(), 0, 0, 0, 0);
        var report = new CellMessage.CellReport(
                leaseId,
                progress,
                CellMessage.CellPhase.SERVING,
                List.of(range),
                createAmounts(returnedMicros),
                new Amounts(),
                new Amounts(),
                0,
                List.of());
        applyCommand(new LeaderCommand.ApplyReport(report, createAmounts(refillMicros)));
    }

    @Override
    public CompletableFuture<CommandResult> proposeCommand(AdminCommand command, Duration timeout) {
        beforeProposal.accept(command);
        return applyProposal(command, timeout).thenApply(result -> {
            afterProposal.accept(command);
            return result;
        });
    }

    private synchronized CompletableFuture<CommandResult> applyProposal(AdminCommand command, Duration timeout) {
        return requestReadBarrier(timeout).thenApply(_ -> {
            CommandResult result = applyCommand(command);
            ledgerListener.accept(ledger);
            afterNextProposal.run();
            afterNextProposal = () -> {};
            return result;
        });
    }

    @Override
    public CompletableFuture<Void> requestReadBarrier(Duration timeout) {
        if (!hasQuorum) {
            return CompletableFuture.failedFuture(new IllegalStateException("no quorum"));
        }
        if (stampsTime) {
            stampTime();
        }
        if (answersBarriers) {
            applyEmptyReports();
        }
        ledgerListener.accept(ledger);
        lastQuorumMillis = epochMillis;
        return CompletableFuture.completedFuture(null);
    }

    /** The archive stays empty, because every audit entry remains in the ledger. */
    @Override
    public LedgerHistory getHistory() {
        return history;
    }

    @Override
    public long getLastQuorumMillis() {
        return lastQuorumMillis;
    }

    @Override
    public synchronized <T> CompletableFuture<T> readLedger(Function<LedgerView, T> reader) {
        T result = reader.apply(ledger);
        readListener.accept(result);
        return CompletableFuture.completedFuture(result);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestSamples() {
        return CompletableFuture.completedFuture(requestSamples);
    }

    @Override
    public Optional<String> findLeaderName() {
        return Optional.of("wallet-0");
    }

    @Override
    public synchronized long getNanos() {
        nanos += clockStep.toNanos();
        return nanos + TimeUnit.MILLISECONDS.toNanos(epochMillis);
    }

    @Override
    public long getEpochMillis() {
        return epochMillis;
    }
}
