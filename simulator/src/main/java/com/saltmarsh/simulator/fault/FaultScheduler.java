package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.TimeChecker;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Network;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedDisk;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Applies faults to nodes, and ends each fault after its duration. */
final class FaultScheduler {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Network network;
    private final TimeChecker timeChecker;
    private final Consumer<String> trace;
    private int activeFaultCount;

    FaultScheduler(SimulatedCluster cluster, TimeChecker timeChecker, Consumer<String> trace) {
        this.cluster = cluster;
        this.timeChecker = timeChecker;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.getRandom();
        this.network = cluster.getNetwork();
        this.trace = trace;
    }

    boolean haveFaultsEnded() {
        return activeFaultCount == 0;
    }

    /** Applies the fault either now or in the middle of the node's next flush. */
    void injectAtRandomStep(Fault fault, SimulatedNode node, Duration duration) {
        if (node.isUp() && random.nextBoolean()) {
            long expiryNanos = scheduler.getNanos() + Timeouts.HEARTBEAT_NANOS;
            scheduleRepair(Duration.ofNanos(Timeouts.HEARTBEAT_NANOS), () -> {});
            node.getProcess().interruptNextFlush(() -> {
                if (scheduler.getNanos() < expiryNanos) {
                    injectFault(fault, node, duration);
                }
            });
        } else {
            injectFault(fault, node, duration);
        }
    }

    void injectFault(Fault fault, SimulatedNode node, Duration duration) {
        if (!node.isUp()) {
            return;
        }
        trace.accept("fault " + fault + " on " + node + " for " + duration.toMillis() + " ms");
        SimulatedProcess process = node.getProcess();
        SimulatedDisk disk = node.getDisk();
        switch (fault) {
            case KILL -> {
                process.kill();
                scheduleRepair(duration, () -> startNode(node));
            }
            case POWER_LOSS -> cutPower(node, duration, () -> {});
            case PAUSE -> {
                process.pauseFor(duration);
                scheduleRepair(duration, () -> {});
            }
            case SUSPENSION -> {
                changeClockRate(process, 0, duration);
                process.pauseFor(duration);
            }
            case DRAIN -> drainProcess(process, duration);
            case ISOLATION -> scheduleRepair(duration, network.isolateNodes(List.of(node)));
            case ONE_WAY_ISOLATION -> {
                boolean outbound = random.nextBoolean();
                scheduleRepair(
                        duration,
                        network.addPartition((source, destination) -> node.equals(outbound ? source : destination)));
            }
            case ROLE_PARTITION -> separateFromRole(node, scheduler.pickElement(List.of(Role.values())), duration);
            case CONGESTION -> scheduleRepair(duration, network.addCongestion(node, pickDelay()));
            case CONNECTION_RESET ->
                process.listConnections().stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(connection -> connection.abandon(random.nextBoolean()));
            case CLOCK_JUMP -> stepClock(process, duration);
            case CLOCK_DRIFT -> changeClockRate(process, random.nextDouble(0.5, 2), duration);
            case SLOW_DISK -> {
                disk.setMaxExtraDelay(pickDelay());
                scheduleRepair(duration, () -> disk.setMaxExtraDelay(Duration.ZERO));
            }
            case STALLED_DISK -> {
                disk.stallUntil(scheduler.getNanos() + duration.toNanos());
                scheduleRepair(duration, () -> {});
            }
            case FAILED_DISK -> {
                if (process instanceof GatewayProcess gateway) {
                    gateway.failLog();
                    scheduleRepair(
                            duration, random.nextBoolean() ? gateway::repairDisk : () -> restartProcess(process));
                }
            }
            case EMPTY_DISK -> cutPower(node, duration, () -> disk.restoreImage(SimulatedDisk.Image.EMPTY));
            case RESTORED_DISK -> {
                SimulatedDisk.Image oldImage = disk.captureImage();
                scheduleRepair(pickDelay(), () -> cutPower(node, duration, () -> restoreDisk(node, oldImage)));
            }
            case DAMAGED_DISK ->
                cutPower(
                        node,
                        duration,
                        () -> listLeases(node).forEach(lease -> disk.damageLastBlock(lease.getId(), random)));
            case TRUNCATED_DISK -> cutPower(node, duration, () -> truncateLogs(node));
        }
    }

    /** Splits all nodes into two random sides, in one direction or in both. */
    void splitNetwork(Duration duration) {
        List<SimulatedNode> side =
                cluster.listNodes().stream().filter(_ -> random.nextBoolean()).toList();
        boolean oneWay = random.nextInt(3) == 0;
        trace.accept("fault partition of " + side + " with oneWay=" + oneWay + " for " + duration.toMillis() + " ms");
        scheduleRepair(
                duration,
                oneWay
                        ? network.addPartition(
                                (source, destination) -> side.contains(source) && !side.contains(destination))
                        : network.isolateNodes(side));
    }

    void blockOutput(SimulatedNode node, Duration duration) {
        trace.accept("fault blocked output of " + node + " for " + duration.toMillis() + " ms");
        scheduleRepair(duration, network.addPartition((source, _) -> source.equals(node)));
    }

    /** Restarts a gateway without its last synced records, which possibly only its bidders know of. */
    void dropSyncedWrites(SimulatedNode gateway) {
        trace.accept("fault dropped synced writes on " + gateway);
        SimulatedDisk disk = gateway.getDisk();
        cutPower(
                gateway,
                pickDelay(),
                () -> listLeases(gateway)
                        .forEach(lease -> truncateLog(
                                disk, lease, disk.getLog(lease.getId()).position())));
    }

    void separateFromRole(SimulatedNode node, Role role, Duration duration) {
        trace.accept("fault partition of " + node + " from " + role + " for " + duration.toMillis() + " ms");
        scheduleRepair(
                duration,
                network.addPartition((source, destination) -> (source.equals(node) && destination.getRole() == role)
                        || (destination.equals(node) && source.getRole() == role)));
    }

    void separateNodes(List<SimulatedNode> side, List<SimulatedNode> otherSide, Duration duration) {
        trace.accept("fault partition of " + side + " from " + otherSide + " for " + duration.toMillis() + " ms");
        scheduleRepair(duration, network.separateNodes(side, otherSide));
    }

    void scheduleFault(Fault fault, SimulatedNode node, Duration delay, Duration duration) {
        scheduleRepair(delay, () -> injectAtRandomStep(fault, node, duration));
    }

    /** Keeps half of the new processes in their warm-up for a random time. */
    void startWarmUp(SimulatedNode node) {
        if (node.getRole() != Role.WALLET && random.nextBoolean()) {
            Duration duration = pickDelay();
            trace.accept("warm-up of " + node + " for " + duration.toMillis() + " ms");
            SimulatedProcess process = node.getProcess();
            process.setWarmingUp(true);
            scheduleRepair(duration, () -> process.setWarmingUp(false));
        }
    }

    private void startNode(SimulatedNode node) {
        if (!node.isUp()) {
            cluster.startNode(node);
            startWarmUp(node);
        }
    }

    private void cutPower(SimulatedNode node, Duration downtime, Runnable diskChange) {
        if (node.isUp()) {
            node.getProcess().cutPower();
            diskChange.run();
            scheduleRepair(downtime, () -> startNode(node));
        }
    }

    /** An operator may have confirmed a copy as complete, so only original files are replaced by older ones. */
    private void restoreDisk(SimulatedNode node, SimulatedDisk.Image oldImage) {
        SimulatedDisk disk = node.getDisk();
        boolean allOriginal = listLeases(node).stream()
                .allMatch(lease -> disk.getLog(lease.getId()).original());
        disk.restoreImage(allOriginal && random.nextInt(3) > 0 ? oldImage : disk.captureImage());
    }

    /** Under local durability, the fault model covers only the loss of a position that a survivor knows. */
    private void truncateLogs(SimulatedNode node) {
        for (CellLease lease : listLeases(node)) {
            long limit = cluster.getConfig().durability() == Durability.QUORUM
                    ? node.getDisk().getLog(lease.getId()).position()
                    : lease.getProgress().logPosition();
            truncateLog(node.getDisk(), lease, limit);
        }
    }

    private void truncateLog(SimulatedDisk disk, CellLease lease, long lostPosition) {
        disk.truncateLog(lease.getId(), Math.max(0, lostPosition - random.nextLong(1, 20)));
    }

    private List<CellLease> listLeases(SimulatedNode gateway) {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .filter(lease -> lease.getTerms().gateway().name().equals(gateway.getName()))
                .toList();
    }

    private void drainProcess(SimulatedProcess process, Duration duration) {
        process.startDrain();
        scheduleRepair(
                duration,
                () -> scheduleRepair(process.isAlive() ? DRAIN_TIMEOUT : Duration.ZERO, () -> restartProcess(process)));
    }

    private void restartProcess(SimulatedProcess process) {
        process.kill();
        startNode(process.getNode());
    }

    private void stepClock(SimulatedProcess process, Duration duration) {
        timeChecker.onClockFault();
        if (random.nextBoolean()) {
            process.getClock().advanceBothClocks(duration);
        } else {
            process.getClock().stepWallClock(random.nextLong(-3_600_000, 3_600_000));
        }
    }

    private void changeClockRate(SimulatedProcess process, double rate, Duration duration) {
        timeChecker.onClockFault();
        process.getClock().setRate(rate);
        scheduleRepair(duration, () -> process.getClock().setRate(1));
    }

    private Duration pickDelay() {
        return Duration.ofMillis(scheduler.pickElement(List.of(3, 8, 50, 400, 1500)));
    }

    private void scheduleRepair(Duration delay, Runnable repair) {
        activeFaultCount++;
        scheduler.scheduleAfter(delay.toNanos(), () -> {
            repair.run();
            activeFaultCount--;
        });
    }
}
