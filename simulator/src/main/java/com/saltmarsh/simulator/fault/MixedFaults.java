package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.ledger.AdminCommand.WriteOffLease;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.LeaderCommand.FenceLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.LowerBudgets;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecoverFromWitness;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecoverStream;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.LeaseOpened;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.message.WitnessMessage.StartCopy;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessRequest;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.cluster.WalletProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Overlapping faults of every kind, with scaling, edits and operator commands. Only safety is expected meanwhile. */
final class MixedFaults implements ClusterObserver {
    private static final Duration BURST_WINDOW = Duration.ofMillis(8);
    private static final List<Fault> OUTAGES =
            List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.SUSPENSION, Fault.ISOLATION);

    /** Messages and commands that are too rare to be in flight at a random time. */
    private static final List<Class<?>> TRIGGERS = List.of(
            LeaseOpened.class,
            StreamAssignment.class,
            StreamHello.class,
            LeaveRequest.class,
            RecoveryRequest.class,
            RecoveryReport.class,
            StreamRelease.class,
            StartCopy.class,
            StreamSwitch.class,
            StreamSwitched.class,
            WitnessRequest.class,
            WitnessReport.class,
            RecoverFromWitness.class,
            LogReport.class,
            GrantBatch.class,
            GrantReply.class,
            FenceLease.class,
            RecoverStream.class,
            LowerBudgets.class);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final FaultScheduler injector;
    private final RandomWorkload workload;

    /** Each seed enables a random subset, which makes the combinations of those faults frequent. */
    private final List<Fault> enabledFaults = new ArrayList<>();

    private final List<Class<?>> armedTriggers = new ArrayList<>();
    private boolean losesSettlements;

    MixedFaults(SimulatedCluster cluster, FaultScheduler injector, RandomWorkload workload) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.getRandom();
        this.injector = injector;
        this.workload = workload;
        enabledFaults.add(scheduler.pickElement(OUTAGES));
        Stream.of(Fault.values()).filter(_ -> random.nextInt(3) == 0).forEach(enabledFaults::add);
    }

    void runOnAllNodes() {
        runWithTriggers(this::injectAnyFault);
    }

    void runOnWitnesses() {
        runWithTriggers(this::injectWitnessFault);
    }

    private void runWithTriggers(Runnable injection) {
        cluster.addObserver(this);
        TRIGGERS.stream().filter(_ -> random.nextInt(8) == 0).forEach(armedTriggers::add);
        losesSettlements = cluster.hasDelegation() && random.nextBoolean();
        runRounds(injection);
        losesSettlements = false;
        armedTriggers.clear();
    }

    /** Delays a trigger message, and changes the cluster's state before it arrives. */
    @Override
    public void onMessageSent(SimulatedProcess sender, Message message) {
        if (message instanceof DelegatedReply reply && losesSettlements && random.nextInt(3) == 0) {
            loseSettlement(sender.getNode(), reply.reply().leaseId());
        } else if (message instanceof GrantBatch && sender.getNode().getRole() == Role.BIDDER) {
            if (armedTriggers.remove(GrantBatch.class)) {
                loseGrantBeforeItsOffer(sender.getNode());
            }
        } else if (armedTriggers.remove(message.getClass())) {
            injector.blockOutput(sender.getNode(), pickDuration());
            scheduler.scheduleAfter(0, this::injectAnyFault);
        }
    }

    /** A cell spends a follower's grant, and then loses the leader or that follower before it reports the grant. */
    private void loseSettlement(SimulatedNode follower, long leaseId) {
        CellLease lease = cluster.getLedger().getLeaseTable().findLease(leaseId);
        if (lease == null) {
            return;
        }
        losesSettlements = random.nextBoolean();
        SimulatedNode gateway = cluster.getNode(lease.getTerms().gateway().name());
        SimulatedNode leader = cluster.getConsensus().getLeaderNode();
        switch (random.nextInt(4)) {
            case 0 -> injector.scheduleFault(Fault.KILL, gateway, BURST_WINDOW, pickDuration());
            case 1 ->
                scheduler.scheduleAfter(random.nextLong(BURST_WINDOW.toNanos()), cluster.getConsensus()::electLeader);
            default -> {}
        }
        injector.separateNodes(
                List.of(leader), random.nextBoolean() ? List.of(gateway) : List.of(gateway, follower), pickDuration());
        workload.sendCellBurst(gateway, Duration.ofSeconds(1));
        workload.sendCellBurst(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)), Duration.ofSeconds(2));
    }

    /** The gateway gets a bidder's grant, then a leader that lacks it, and only then the offer. */
    private void loseGrantBeforeItsOffer(SimulatedNode bidder) {
        injector.separateFromRole(bidder, Role.GATEWAY, Duration.ofMillis(random.nextLong(20, 150)));
        injector.separateFromRole(cluster.getConsensus().getLeaderNode(), Role.WALLET, pickDuration());
        scheduler.scheduleAfter(random.nextLong(BURST_WINDOW.toNanos()), cluster.getConsensus()::electLeader);
    }

    /** Delays the commit of a trigger command, while the leader keeps serving. */
    @Override
    public void onAppend(Command command) {
        if (armedTriggers.contains(command.getClass())) {
            injector.injectFault(
                    Fault.STALLED_DISK,
                    cluster.getConsensus().getLeaderNode(),
                    Duration.ofMillis(random.nextLong(500)));
        }
    }

    void runOnBidders() {
        runRounds(() -> injectNodeFault(scheduler.pickElement(cluster.listNodes(Role.BIDDER))));
    }

    /** Causes elections and periods without a leader, while the network stays healthy. */
    void runOnWallets() {
        List<Fault> faults = List.of(Fault.KILL, Fault.PAUSE, Fault.DRAIN, Fault.SLOW_DISK, Fault.STALLED_DISK);
        runRounds(() -> injector.injectAtRandomStep(
                scheduler.pickElement(faults), scheduler.pickElement(cluster.listNodes(Role.WALLET)), pickDuration()));
    }

    private void runRounds(Runnable injection) {
        for (int roundCount = random.nextInt(2, 12); roundCount > 0; roundCount--) {
            if (losesSettlements) {
                workload.sendCellBurst(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)), BURST_WINDOW);
            }
            for (int faultCount = random.nextInt(1, 4); faultCount > 0; faultCount--) {
                workload.sendBurst(BURST_WINDOW);
                scheduler.runFor(Duration.ofNanos(random.nextLong(BURST_WINDOW.toNanos())));
                injection.run();
            }
            scheduler.runFor(Duration.ofMillis(random.nextLong(random.nextBoolean() ? 200 : 1500)));
        }
    }

    private void injectAnyFault() {
        switch (random.nextInt(16)) {
            case 0 -> injector.splitNetwork(pickDuration());
            case 1 -> cluster.getConsensus().electLeader();
            case 2 -> injectNodeFault(cluster.getConsensus().getLeaderNode());
            // The leader still answers its cells, but nothing that it appends can commit.
            case 3 -> injector.separateFromRole(cluster.getConsensus().getLeaderNode(), Role.WALLET, pickDuration());
            case 4, 5 -> {
                workload.editCampaign();
                workload.editPacing();
                workload.getAdminCaller().toggleToken();
            }
            case 6 -> scaleOut();
            case 7 -> transferSnapshot();
            case 8 -> injectCellFault();
            case 9 -> {
                writeOffLease();
                workload.getAdminCaller()
                        .removeGateway(scheduler
                                .pickElement(cluster.listNodes(Role.GATEWAY))
                                .getName());
            }
            case 10, 11 -> injectNodeFault(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)));
            case 12 ->
                injector.separateFromRole(
                        scheduler.pickElement(cluster.listNodes(Role.GATEWAY)), Role.WALLET, pickDuration());
            case 13 -> injectCorrelatedFault();
            default -> injectNodeFault(scheduler.pickElement(cluster.listNodes()));
        }
    }

    private void injectNodeFault(SimulatedNode node) {
        injector.injectAtRandomStep(scheduler.pickElement(enabledFaults), node, pickDuration());
    }

    /** Applies one kind of fault to every node, or to every node of one role. */
    private void injectCorrelatedFault() {
        Fault fault = scheduler.pickElement(enabledFaults);
        List<SimulatedNode> nodes = random.nextInt(3) == 0
                ? cluster.listNodes()
                : cluster.listNodes(scheduler.pickElement(List.of(Role.values())));
        nodes.forEach(node -> injector.injectFault(fault, node, pickDuration()));
    }

    /** Cuts a whole cell off from the wallet, or fails its gateway together with some of its bidders. */
    private void injectCellFault() {
        List<CellLease> leases = List.copyOf(cluster.getLedger().getLeaseTable().getLeases());
        if (leases.isEmpty()) {
            return;
        }
        CellLease lease = scheduler.pickElement(leases);
        SimulatedNode gateway = cluster.getNode(lease.getTerms().gateway().name());
        List<SimulatedNode> bidders = lease.getStreams().stream()
                .map(stream -> cluster.getNode(stream.getBidder().name()))
                .toList();
        if (random.nextInt(4) == 0) {
            Duration duration = pickDuration();
            injector.separateFromRole(gateway, Role.WALLET, duration);
            bidders.forEach(bidder -> injector.separateFromRole(bidder, Role.WALLET, duration));
        } else {
            injectNodeFault(gateway);
            bidders.stream().filter(_ -> random.nextBoolean()).forEach(this::injectNodeFault);
        }
    }

    /** Delays or replaces a witness, or makes a recovery depend on witnesses that fail before or during it. */
    private void injectWitnessFault() {
        List<LedgerStream> streams = cluster.getLedger().getLeaseTable().getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .filter(stream -> !stream.getWitnesses().listAwaited().isEmpty())
                .toList();
        if (streams.isEmpty()) {
            injectAnyFault();
            return;
        }
        LedgerStream stream = scheduler.pickElement(streams);
        SimulatedNode gateway =
                cluster.getNode(stream.getLease().getTerms().gateway().name());
        SimulatedNode bidder = cluster.getNode(stream.getBidder().name());
        SimulatedNode witness = cluster.getNode(
                scheduler.pickElement(stream.getWitnesses().listAwaited()).name());
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> injector.separateNodes(List.of(bidder), List.of(witness), pickDuration());
            case 3 -> injectNodeFault(witness);
            case 4 ->
                injector.scheduleFault(
                        scheduler.pickElement(OUTAGES),
                        witness,
                        Duration.ofMillis(random.nextLong(1500)),
                        pickDuration());
            case 5 -> {
                // The gateway and the bidder keep bidding, while the wallet recovers from the witnesses.
                Duration duration = pickDuration().plusSeconds(1);
                injector.separateNodes(List.of(gateway, bidder), cluster.listNodes(Role.WALLET), duration);
                injector.separateNodes(List.of(witness), cluster.listNodes(Role.WALLET), pickDuration());
            }
            case 6 ->
                injector.separateNodes(
                        List.of(bidder), List.of(cluster.getConsensus().getLeaderNode()), pickDuration());
            default -> {}
        }
        if (random.nextInt(3) == 0) {
            Duration delay = Duration.ofMillis(random.nextLong(random.nextBoolean() ? 10 : 700));
            injector.scheduleFault(scheduler.pickElement(enabledFaults), gateway, delay, pickDuration());
            injector.scheduleFault(scheduler.pickElement(OUTAGES), bidder, delay, pickDuration());
        }
    }

    /** A gateway comes with a bidder, so that every cell can have one. */
    private void scaleOut() {
        injector.startWarmUp(cluster.addNode(Role.BIDDER, "host-" + random.nextInt(6)));
        if (random.nextInt(3) == 0) {
            injector.startWarmUp(cluster.addNode(Role.GATEWAY, "host-" + random.nextInt(6)));
        }
    }

    private void transferSnapshot() {
        SimulatedNode node = scheduler.pickElement(cluster.listNodes(Role.WALLET));
        if (node.isUp() && node.getProcess() instanceof WalletProcess wallet) {
            wallet.saveSnapshot();
            wallet.installSnapshot();
        }
    }

    /** A write-off must be safe even if the lease's nodes are still running. */
    private void writeOffLease() {
        cluster.getLedger().getLeaseTable().getLeases().stream()
                .filter(lease -> !lease.isOpen())
                .findFirst()
                .ifPresent(lease -> workload.getAdminCaller()
                        .proposeCommand(new WriteOffLease(
                                lease.getId(), cluster.getLedger().computeWriteOffMicros(lease))));
    }

    /** Most durations are near the failure-detection timeouts, and some exceed the lease TTL. */
    private Duration pickDuration() {
        long leaseTtlMillis = cluster.getConfig().timeouts().leaseTtl().toMillis();
        return Duration.ofMillis(
                switch (random.nextInt(16)) {
                    case 0 -> random.nextLong(leaseTtlMillis, 2 * leaseTtlMillis);
                    case 1, 2, 3 -> random.nextLong(1, 20);
                    case 4, 5, 6, 7 -> random.nextLong(20, 700);
                    default -> random.nextLong(700, 3000);
                });
    }
}
