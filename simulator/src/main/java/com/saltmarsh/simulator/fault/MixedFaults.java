package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.ledger.AdminCommand.WriteOffLease;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.WalletProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Overlapping faults of every kind, with scaling, edits and operator commands. Only safety is expected meanwhile. */
final class MixedFaults {
    private static final Duration BURST_WINDOW = Duration.ofMillis(8);
    private static final List<Fault> OUTAGES =
            List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.SUSPENSION, Fault.ISOLATION);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final FaultInjector injector;
    private final RandomWorkload workload;

    /** Each seed enables a random subset, which makes the combinations of those faults frequent. */
    private final List<Fault> enabledFaults = new ArrayList<>();

    MixedFaults(SimulatedCluster cluster, FaultInjector injector, RandomWorkload workload) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.getRandom();
        this.injector = injector;
        this.workload = workload;
        enabledFaults.add(scheduler.pickElement(OUTAGES));
        Stream.of(Fault.values()).filter(_ -> random.nextInt(3) == 0).forEach(enabledFaults::add);
    }

    void runOnAllNodes() {
        runRounds(this::injectAnyFault);
    }

    void runOnBidders() {
        runRounds(() -> injectNodeFault(scheduler.pickElement(cluster.listNodes(Role.BIDDER))));
    }

    private void runRounds(Runnable injection) {
        for (int roundCount = random.nextInt(2, 12); roundCount > 0; roundCount--) {
            for (int faultCount = random.nextInt(1, 4); faultCount > 0; faultCount--) {
                workload.sendBurst(BURST_WINDOW);
                scheduler.runFor(Duration.ofNanos(random.nextLong(BURST_WINDOW.toNanos())));
                injection.run();
            }
            scheduler.runFor(Duration.ofMillis(random.nextLong(random.nextBoolean() ? 200 : 1500)));
        }
    }

    private void injectAnyFault() {
        switch (random.nextInt(14)) {
            case 0 -> injector.splitNetwork(pickDuration());
            case 1 -> cluster.getConsensus().electLeader();
            case 2 -> injectNodeFault(cluster.getConsensus().getLeaderNode());
            // The leader still answers its cells, but nothing that it appends can commit.
            case 3 -> injector.separateFromRole(cluster.getConsensus().getLeaderNode(), Role.WALLET, pickDuration());
            case 4, 5 -> workload.editCampaign();
            case 6 -> cluster.addNode(random.nextInt(3) == 0 ? Role.GATEWAY : Role.BIDDER, "host-" + random.nextInt(6));
            case 7 -> transferSnapshot();
            case 8 -> injectCellFault();
            case 9 -> writeOffLease();
            case 10, 11 -> injectNodeFault(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)));
            default -> injectNodeFault(scheduler.pickElement(cluster.listNodes()));
        }
    }

    private void injectNodeFault(SimulatedNode node) {
        injector.injectAtRandomStep(scheduler.pickElement(enabledFaults), node, pickDuration());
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
                .ifPresent(lease -> cluster.getConsensus().proposeCommand(new WriteOffLease(lease.getId())));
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
