package com.saltmarsh.benchmarks.wallet;

import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/**
 * Times the work of the ledger's thread on virtual time, without sockets or Raft, so the load is the same on any CPU.
 * Arguments: cells, campaigns, bids per second and, optionally, {@code asap} or {@code even}, which gives each campaign a daily budget.
 */
public final class LedgerCost {
    private static final long COMMIT_NANOS = 5_000_000;
    /** It limits no bid, so that paced and unpaced runs have the same load. */
    private static final long DAILY_BUDGET_MICROS = 100_000_000_000_000L;

    private static final int BIDDERS_PER_CELL = 8;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record Entry(long commitNanos, byte[] bytes) {}

    private final ArrayDeque<Entry> log = new ArrayDeque<>();
    private final ArrayDeque<Runnable> walletInputs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> nodeInputs = new ArrayDeque<>();
    private final List<SyntheticCell> cells = new ArrayList<>();
    private final LoadStatistics statistics = new LoadStatistics();
    private final WalletReplica replica;
    private final int campaignCount;
    private long nowNanos;
    private long startMillis = 1_800_000_000_000L;
    private long term = 1;
    private long appliedIndex;
    private long busyNanos;
    private long longestStepNanos;
    private long logBytes;
    private long sentBytes;

    private LedgerCost(int campaignCount) {
        this.campaignCount = campaignCount;

        Clock clock = new Clock() {
            @Override
            public long getNanos() {
                return nowNanos;
            }

            @Override
            public long getEpochMillis() {
                return startMillis + nowNanos / 1_000_000;
            }
        };
        replica = new WalletReplica(
                Timeouts.DEFAULT,
                clock,
                (_, command) -> log.add(new Entry(nowNanos + COMMIT_NANOS, CommandCodec.INSTANCE.encode(command))),
                (_, _) -> {});
    }

    public static void main(String[] arguments) {
        new LedgerCost(Integer.parseInt(arguments[1]))
                .runPhases(
                        Integer.parseInt(arguments[0]),
                        Long.parseLong(arguments[2]),
                        arguments.length > 3
                                ? new Pacing(
                                        Pacing.Mode.valueOf(arguments[3].toUpperCase(Locale.ROOT)),
                                        DAILY_BUDGET_MICROS,
                                        Pacing.DEFAULT.timeZone())
                                : Pacing.DEFAULT);
    }

    private void runPhases(int cellCount, long bidsPerSecond, Pacing pacing) {
        System.out.printf("cells=%d campaigns=%d bids/s=%d%n", cellCount, campaignCount, bidsPerSecond);
        importCampaigns(cellCount, pacing);
        replica.onLeaderStart(term);
        runFor(10_000);
        measurePhase("open all leases", () -> {
            for (int index = 0; index < cellCount; index++) {
                addCell();
                runFor(1);
            }
            runUntil(() -> cells.stream().allMatch(cell -> cell.started.isDone()));
        });
        for (int index = 0; index < cellCount * BIDDERS_PER_CELL; index++) {
            connectNode(new SyntheticBidder(index));
        }
        runFor(2_000);
        Runnable load = () -> cells.forEach(cell -> cell.setLoad((double) bidsPerSecond / cellCount, 0.004, false));
        load.run();
        runFor(3_000);
        var _ = statistics.takeInterval(1);
        measurePhase("2 s of load", () -> runFor(2_000));
        measurePhase("2 s of load", () -> runFor(2_000));
        System.out.println("  " + statistics.takeInterval(4).lines().findFirst().orElseThrow());
        System.gc();
        System.out.printf(
                "  live heap without the synthetic cells' balances: %d MB%n",
                (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() - 8L * cellCount * campaignCount)
                        >> 20);
        System.out.printf(
                "  campaigns with differences: %d%n",
                replica.getLedger()
                        .getCampaigns()
                        .getAccounts()
                        .getStandingSlices()
                        .countRows());
        measureSnapshot();
        measurePhase("2 s of load after the snapshot", () -> runFor(2_000));
        measurePhase("2 s of load with 10 query snapshots a second", () -> {
            for (int count = 0; count < 20; count++) {
                timeStep(() -> replica.getLedger().captureQuerySnapshot());
                runFor(100);
            }
        });
        measurePhase("2 s of load across midnight", () -> {
            startMillis += DailyRow.DAY_MILLIS - (startMillis + nowNanos / 1_000_000 + 500) % DailyRow.DAY_MILLIS;
            runFor(2_000);
        });
        cells.forEach(cell -> cell.setLoad(0, 0, false));
        runFor(1_000);
        measurePhase("2 s idle", () -> runFor(2_000));
        measurePhase("close one lease, and 2 s idle", () -> {
            cells.getLast().finishLease();
            runFor(2_000);
            cells.removeLast();
        });
        measurePhase("open one lease", () -> {
            addCell();
            runUntil(cells.getLast().started::isDone);
        });
        load.run();
        runFor(500);
        measurePhase("new leader, and 2 s of load", () -> {
            log.clear();
            walletInputs.clear();
            replica.onLeaderStop();
            term++;
            timeStep(() -> replica.onLeaderStart(term));
            runFor(2_000);
        });
    }

    private void measureSnapshot() {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        LedgerSnapshot snapshot = replica.getLedger().captureSnapshot();
        long capturedNanos = THREADS.getCurrentThreadCpuTime();
        byte[] bytes = LedgerSnapshot.CODEC.encode(snapshot);
        long encodedNanos = THREADS.getCurrentThreadCpuTime();
        var _ = new Ledger(LedgerSnapshot.CODEC.decode(bytes));
        System.out.printf(
                "  snapshot: %d MB, capture %.1f ms, encode %.0f ms, load %.0f ms%n",
                bytes.length >> 20,
                (capturedNanos - startNanos) / 1e6,
                (encodedNanos - capturedNanos) / 1e6,
                (THREADS.getCurrentThreadCpuTime() - encodedNanos) / 1e6);
    }

    private void importCampaigns(int cellCount, Pacing pacing) {
        List<CampaignChange> changes = SyntheticCell.createCampaigns(campaignCount, cellCount).stream()
                .map(campaign -> CampaignChange.of(campaign.withPacing(pacing), CampaignChange.ANY_VERSION))
                .toList();
        var _ = replica.applyCommand(++appliedIndex, term, new PutCampaigns(0, 0, changes, "benchmark", startMillis));
    }

    private void addCell() {
        var cell = new SyntheticCell(
                cells.size(),
                "wallet:1",
                campaignCount,
                BIDDERS_PER_CELL,
                GrantMode.MEMORY,
                statistics,
                () -> nowNanos);
        cells.add(cell);
        connectNode(cell);
    }

    private void connectNode(SyntheticNode node) {
        var walletEnd = new Connection() {
            final Connection self = this;
            final Connection nodeEnd = new Connection() {
                @Override
                public void send(Message message) {
                    Message copy = MessageCodec.INSTANCE.decode(MessageCodec.INSTANCE.encode(message));
                    walletInputs.add(() -> replica.onMessage(self, copy));
                }

                @Override
                public void close() {}
            };

            @Override
            public void send(Message message) {
                nodeInputs.add(() -> {
                    sentBytes += MessageCodec.INSTANCE.encode(message).length;
                    node.receiveMessage(nodeEnd, message);
                });
            }

            @Override
            public void close() {}
        };
        replica.onConnected(walletEnd);
    }

    private void measurePhase(String name, Runnable phase) {
        long startNanos = nowNanos;
        busyNanos = longestStepNanos = logBytes = sentBytes = 0;
        phase.run();
        System.out.printf(
                "  %s: virtual %.1f s, thread %.0f ms, longest step %.1f ms, log %.2f MB, sent %.2f MB%n",
                name,
                (nowNanos - startNanos) / 1e9,
                busyNanos / 1e6,
                longestStepNanos / 1e6,
                logBytes / 1e6,
                sentBytes / 1e6);
    }

    private void runFor(int millis) {
        long endNanos = nowNanos + millis * 1_000_000L;
        runUntil(() -> nowNanos >= endNanos);
    }

    private void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            nowNanos += 1_000_000;
            cells.forEach(SyntheticCell::runTick);
            while (!walletInputs.isEmpty()) {
                timeStep(walletInputs.remove());
            }
            while (!log.isEmpty() && log.getFirst().commitNanos() <= nowNanos) {
                byte[] bytes = log.remove().bytes();
                logBytes += bytes.length;
                Command command = CommandCodec.INSTANCE.decode(bytes);
                timeStep(() -> {
                    var _ = replica.applyCommand(++appliedIndex, term, command);
                });
            }
            timeStep(replica::poll);
            while (!nodeInputs.isEmpty()) {
                nodeInputs.remove().run();
            }
        }
    }

    private void timeStep(Runnable step) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        step.run();
        long stepNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        busyNanos += stepNanos;
        longestStepNanos = Math.max(longestStepNanos, stepNanos);
    }
}
