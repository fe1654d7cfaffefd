package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.AdminCommand.ConfirmLog;
import com.saltmarsh.protocol.ledger.AdminCommand.RecordLateReceipts;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteOffLease;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.FenceLease;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.protocol.wallet.Calendar;
import com.saltmarsh.simulator.check.DurabilityChecker;
import com.saltmarsh.simulator.check.FloorChecker;
import com.saltmarsh.simulator.check.LeaseChecker;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.check.ScheduleChecker;
import com.saltmarsh.simulator.check.TimeChecker;
import com.saltmarsh.simulator.cluster.BidderProcess;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedDisk;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.cluster.WalletProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a random small cluster runs through faults under all checks, and must then recover and spend its budgets. */
public final class FaultSimulation {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    /** With a short lease, more faults outlast it for the same simulated time. */
    private static final Timeouts SHORT_LEASE =
            new Timeouts(Duration.ofSeconds(3), Timeouts.DEFAULT.fenceTimeout(), Timeouts.DEFAULT.streamTimeout());

    private static final List<WitnessPolicy> WITNESS_POLICIES = List.of(
            WitnessPolicy.NONE,
            WitnessPolicy.NONE,
            new WitnessPolicy(1, 1),
            WitnessPolicy.DEFAULT,
            WitnessPolicy.DEFAULT,
            WitnessPolicy.DEFAULT,
            new WitnessPolicy(2, 2),
            new WitnessPolicy(3, 2));

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final MoneyChecker moneyChecker;
    private final DurabilityChecker receiptChecker;
    private final FloorChecker floorChecker;
    private final TimeChecker timeChecker;
    private final ScheduleChecker scheduleChecker;
    private final RandomWorkload workload;
    private final FaultScheduler injector;
    private final LateReceiptReader lateReceipts;
    /** 0 if the hosts have no zones. */
    private final int zoneCount;

    private final boolean usesPricer;

    /** Prepares the run of {@code seed}. Each line of its trace goes to {@code traceOutput}, if there is one. */
    public FaultSimulation(long seed, @Nullable Consumer<String> traceOutput) {
        scheduler = new Scheduler(seed);
        random = scheduler.getRandom();
        zoneCount = Math.floorMod(seed, 4);
        usesPricer = Math.floorMod(seed, 5) == 0;
        var config = new ClusterConfig(
                random.nextInt(8) == 0 ? 5 : 3,
                random.nextInt(3) == 0 ? Durability.QUORUM : Durability.LOCAL,
                scheduler.pickElement(List.of(GrantMode.values())),
                Duration.ofMillis(scheduler.pickElement(List.of(10, 10, 100, 1000))),
                random.nextInt(4) == 0 ? Timeouts.DEFAULT : SHORT_LEASE,
                Latencies.DEFAULT,
                _ -> new SyntheticMatcher(),
                random.nextInt(8) == 0,
                scheduler.pickElement(WITNESS_POLICIES),
                /* embedsBidder= */ Math.floorMod(seed, 3) != 0);
        cluster = new SimulatedCluster(scheduler, config, List.of(formatZone(0), formatZone(1), formatZone(2)));
        // The moduli of the zones, the pricer, the embedded bidder, pacing, bursts and this are coprime, so every
        // combination occurs.
        if (Math.floorMod(seed, 7) > 1) {
            cluster.enableDelegation(/* minCellCount= */ 1);
        }
        // One worker in fifty is descheduled, or has a response that waits behind a pipelined request.
        cluster.setDeliveryDelay(generator -> generator.nextLong(generator.nextInt(50) == 0 ? 20_000_000 : 200_000));
        Consumer<String> trace = _ -> {};
        if (traceOutput != null) {
            trace = line -> traceOutput.accept("%9d us %s".formatted(scheduler.getNanos() / 1000, line));
            trace.accept("durability=%s grantMode=%s deadline=%s %s %s embedsBidder=%s"
                    .formatted(
                            config.durability(),
                            config.grantMode(),
                            config.deadline(),
                            config.timeouts(),
                            config.witnesses(),
                            config.embedsBidder()));
            cluster.addObserver(new Tracer(trace));
        }
        moneyChecker = new MoneyChecker(cluster);
        receiptChecker = new DurabilityChecker(cluster);
        floorChecker = new FloorChecker(cluster);
        timeChecker = new TimeChecker(cluster);
        List.of(moneyChecker, timeChecker, receiptChecker, floorChecker, new LeaseChecker(config.timeouts()))
                .forEach(cluster::addObserver);
        RandomPacing pacing = Math.floorMod(seed, 11) < 4 ? new RandomPacing(scheduler) : null;
        Calendar calendar = pacing == null ? Calendar.SYSTEM : pacing.getCalendar();
        cluster.setCalendar(calendar);
        scheduleChecker = new ScheduleChecker(cluster, calendar);
        if (pacing != null) {
            cluster.addObserver(scheduleChecker);
        }
        workload = new RandomWorkload(cluster, pacing, /* isBursty= */ Math.floorMod(seed, 17) < 2);
        injector = new FaultScheduler(cluster, timeChecker, trace);
        lateReceipts = new LateReceiptReader(cluster, workload.getAdminCaller());
    }

    /** Runs the seed, and returns counts that show what it exercised. It throws if a check fails. */
    public Map<String, Long> runSeed() {
        Map<String, Long> counts = new TreeMap<>();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess gateway, Caller.Bid bid) {
                LedgerStream stream = cluster.getLedger()
                        .getLeaseTable()
                        .findOpenStream(bid.receipt().streamId());
                if (stream != null && stream.getBidder().isEmbedded()) {
                    counts.merge(
                            "embedded bids with durability "
                                    + cluster.getConfig().durability(),
                            1L,
                            Long::sum);
                }
            }

            @Override
            public void onBatchDelivery(int bidCount) {
                counts.merge("bids delivered in batches", (long) bidCount, Long::sum);
                if (bidCount > 1) {
                    counts.merge("batches with several bids", 1L, Long::sum);
                }
            }

            @Override
            public void onMessageReceived(SimulatedProcess receiver, Message message) {
                if (message instanceof DelegatedReply delegated) {
                    counts.merge(
                            "grants from followers",
                            (long) delegated.reply().grants().size(),
                            Long::sum);
                }
                if (message instanceof CellReport report) {
                    counts.merge("cell reports " + report.phase(), 1L, Long::sum);
                }
            }

            @Override
            public void onCommit(Command command, CommandResult result) {
                if (command instanceof RecordLateReceipts) {
                    counts.merge("entries with late receipts", 1L, Long::sum);
                }
            }
        });
        startCluster();
        runFaults();
        requireProgress();
        counts.put("time corrections", cluster.getLedger().getTime().correctionCount());
        if (scheduleChecker.getFullDayCount() > 0) {
            counts.put("bids that completed a daily budget", scheduleChecker.getFullDayCount());
        }
        counts.put("pricer selections", cluster.getLedger().getPricer().version());
        counts.put("events", scheduler.getEventCount());
        counts.put("simulated seconds", scheduler.getNanos() / 1_000_000_000);
        counts.put("bids", (long) moneyChecker.getBidCount());
        cluster.getLedger()
                .getLeaseTable()
                .getClosedStreams()
                .forEach(stream -> counts.merge("streams closed by " + stream.closer(), 1L, Long::sum));
        cluster.getLedger()
                .getRecoveredReceipts()
                .forEach(receipt -> counts.merge("recovered receipts " + receipt.kind(), 1L, Long::sum));
        return counts;
    }

    private void startCluster() {
        workload.createCampaigns();
        if (usesPricer) {
            new RandomPricers(cluster).startPricing(workload.getAdminCaller());
        }
        int gatewayCount = random.nextInt(1, 4);
        for (int index = 0; index < gatewayCount; index++) {
            addNode(Role.GATEWAY, index);
        }
        for (int remaining = gatewayCount + random.nextInt(random.nextInt(4) == 0 ? 10 : 4);
                remaining > 0;
                remaining--) {
            addNode(Role.BIDDER, random.nextInt(6));
        }
        if (cluster.getConfig().embedsBidder() && random.nextBoolean()) {
            // The hosts above rarely suffice for the witnesses of an embedded bidder.
            for (int index = 0; index < 3 * gatewayCount; index++) {
                addNode(Role.BIDDER, 3 + index % 4);
            }
        }
        scheduler.runUntil(
                "the campaigns exist",
                PROGRESS_TIMEOUT,
                () -> cluster.getLedger().getCampaigns().size() > 0);
        workload.startTraffic();
        workload.startMidnightBursts();
        scheduler.scheduleEvery(LateReceiptReader.INTERVAL, lateReceipts::proposeReceipts);
    }

    private void addNode(Role role, int hostIndex) {
        cluster.addNode(role, "host-" + hostIndex, formatZone(hostIndex));
    }

    private String formatZone(int hostIndex) {
        return zoneCount == 0 ? "" : "zone-" + hostIndex % zoneCount;
    }

    private void runFaults() {
        switch (random.nextInt(27)) {
            case 23, 24 -> {
                runHealthyCluster();
                new ClockFaults(cluster, injector, workload, timeChecker).runWrongMinority();
            }
            case 25, 26 -> {
                runHealthyCluster();
                new ClockFaults(cluster, injector, workload, timeChecker).runWrongMajority();
            }
            case 0 -> runSingleFault(cluster.getConsensus().getLeaderNode());
            case 1 -> runSingleFault(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)));
            case 2 -> runSingleFault(scheduler.pickElement(cluster.listNodes()));
            case 3 -> runBidderFaults();
            case 4 -> {
                runHealthyCluster();
                injector.dropSyncedWrites(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)));
            }
            case 5 -> runWalletFaults();
            case 6, 7 -> {
                runHealthyCluster();
                receiptChecker.forbidLoss();
                new DoubleFault(cluster).runFault(injector);
            }
            case 22 -> {
                runHealthyCluster();
                receiptChecker.forbidLoss();
                new DoubleFault(cluster).destroyGatewayAndBackup(injector);
            }
            case 8, 9, 10, 11 -> {
                runHealthyCluster();
                new MixedFaults(cluster, injector, workload).runOnWitnesses();
            }
            default -> new MixedFaults(cluster, injector, workload).runOnAllNodes();
        }
        scheduler.runUntil("all faults have ended", PROGRESS_TIMEOUT, injector::haveFaultsEnded);
    }

    private void runSingleFault(SimulatedNode node) {
        runHealthyCluster();
        new SingleFault(cluster, node).runFault(injector);
    }

    private void runHealthyCluster() {
        scheduler.runFor(Duration.ofMillis(random.nextLong(1500, 2000)));
        scheduler.runUntil("every usable node is ready", PROGRESS_TIMEOUT, floorChecker::areUsableNodesReady);
        workload.editPacing();
        workload.sendBurst(Duration.ofMillis(5));
        scheduler.runFor(Duration.ofMillis(4));
    }

    private void runBidderFaults() {
        forbidRecovery(Role.BIDDER);
        new MixedFaults(cluster, injector, workload).runOnBidders();
    }

    private void runWalletFaults() {
        runHealthyCluster();
        forbidRecovery(Role.WALLET);
        new MixedFaults(cluster, injector, workload).runOnWallets();
    }

    /** While no gateway fails, no lease may be fenced and no spend presumed. */
    private void forbidRecovery(Role failingRole) {
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onCommit(Command command, CommandResult result) {
                if (command instanceof FenceLease
                        || !cluster.getLedger().getRecoveredReceipts().isEmpty()) {
                    throw new CheckFailure(
                            "fence: only nodes of role=%s failed, but the wallet committed %s", failingRole, command);
                }
            }
        });
    }

    private void requireProgress() {
        scheduler.scheduleEvery(Duration.ofSeconds(1), this::resolveDamagedLogs);
        scheduler.runUntil("no money is in doubt", PROGRESS_TIMEOUT, this::areAllLeasesOpen);
        scheduler.runUntil("every usable node is ready", PROGRESS_TIMEOUT, floorChecker::areUsableNodesReady);
        scheduler.runUntil("each paced campaign bids on a new day", PROGRESS_TIMEOUT, workload.createPacingProgress());
        workload.limitBudgets();
        scheduler.scheduleEvery(Duration.ofSeconds(1), workload::limitBudgets);
        workload.setMeanInterval(Duration.ofMillis(5));
        scheduler.runUntil("every budget is spent to within one price", PROGRESS_TIMEOUT, workload::areBudgetsSpent);
        workload.stopTraffic();
        scheduler.runUntil(
                "every request is answered",
                PROGRESS_TIMEOUT,
                () -> streamProcesses(GatewayProcess.class).allMatch(gateway -> gateway.getUnansweredCount() == 0));
        scheduler.runUntil("every bid is charged", PROGRESS_TIMEOUT, moneyChecker::areAllBidsCharged);
        scheduler.runUntil(
                "no bidder retains an offer",
                PROGRESS_TIMEOUT,
                () -> streamProcesses(BidderProcess.class)
                        .allMatch(bidder -> bidder.getProtocol().getRetainedOfferCount() == 0
                                && bidder.getProtocol().getWitnessedOfferCount() == 0));
        List<Receipt> loggedBids = new ArrayList<>(lateReceipts.listSentBids());
        scheduler.runUntil("every bid that a log shows as sent is confirmed", PROGRESS_TIMEOUT, () -> {
            loggedBids.removeIf(moneyChecker::isConfirmed);
            return loggedBids.isEmpty();
        });
        streamProcesses(WalletProcess.class).forEach(WalletProcess::saveSnapshot);
        scheduler.runFor(Duration.ofMillis(100));
        receiptChecker.reconcileReceipts();
    }

    /** Acts as the operator, but only for a lease whose log is damaged. All others must settle by themselves. */
    private void resolveDamagedLogs() {
        for (CellLease lease : cluster.getLedger().getLeaseTable().getLeases()) {
            SimulatedDisk disk =
                    cluster.getNode(lease.getTerms().gateway().name()).getDisk();
            if (disk.hasLostRecords(lease.getId())) {
                workload.getAdminCaller()
                        .proposeCommand(new WriteOffLease(
                                lease.getId(), cluster.getLedger().computeWriteOffMicros(lease)));
            } else if (!lease.isOpen() && !disk.getLog(lease.getId()).original()) {
                workload.getAdminCaller().proposeCommand(new ConfirmLog(lease.getId()));
            }
        }
    }

    private boolean areAllLeasesOpen() {
        return cluster.getLedger().getLeaseTable().getLeases().stream().allMatch(CellLease::isOpen);
    }

    private <T> Stream<T> streamProcesses(Class<T> type) {
        return cluster.listNodes().stream()
                .map(SimulatedNode::getProcess)
                .filter(type::isInstance)
                .map(type::cast);
    }
}
