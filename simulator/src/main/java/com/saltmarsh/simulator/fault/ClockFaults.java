package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.TimeChecker;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sets wall clocks wrong while nodes fail, and requires the true time whenever most replicas' clocks have it. */
final class ClockFaults {
    private static final List<Long> ERRORS_MILLIS = List.of(300L, 1500L, 6000L, 59_000L, 3_600_000L, 400 * 86_400_000L);
    private static final List<Fault> NODE_FAULTS = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

    /** Longer than the validity of a clock reading. */
    private static final Duration SETTLING_DELAY = Duration.ofMillis(2500);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final FaultScheduler injector;
    private final RandomWorkload workload;
    private final TimeChecker checker;
    private final List<SimulatedNode> replicas;

    ClockFaults(SimulatedCluster cluster, FaultScheduler injector, RandomWorkload workload, TimeChecker checker) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.getRandom();
        this.injector = injector;
        this.workload = workload;
        this.checker = checker;
        replicas = new ArrayList<>(cluster.listNodes(Role.WALLET));
        Collections.shuffle(replicas, random);
    }

    /** The clocks of a minority of the replicas, and of all gateways and bidders, step at random. */
    void runWrongMinority() {
        checker.setRequiresTrueTime(true);
        List<SimulatedNode> wrongNodes = new ArrayList<>(replicas.subList(0, replicas.size() / 2));
        wrongNodes.addAll(cluster.listNodes(Role.GATEWAY));
        wrongNodes.addAll(cluster.listNodes(Role.BIDDER));
        for (int remaining = random.nextInt(2, 6); remaining > 0; remaining--) {
            wrongNodes.forEach(node -> node.setWallOffsetMillis(pickErrorMillis() * random.nextInt(-1, 2)));
            workload.scheduleEnd();
            scheduler.runFor(Duration.ofMillis(random.nextLong(600)));
            runNodeFault();
        }
        scheduler.runFor(SETTLING_DELAY);
        checker.requireCurrentTime();
    }

    /** Most replicas' clocks are behind by the same amount, or ahead. In the second case an operator corrects the time. */
    void runWrongMajority() {
        checker.onClockFault();
        long errorMillis = random.nextInt(3) == 0 ? -pickErrorMillis() : pickErrorMillis();
        replicas.subList(0, random.nextInt(replicas.size() / 2, replicas.size()) + 1)
                .forEach(node -> node.setWallOffsetMillis(errorMillis));
        scheduler.runFor(Duration.ofMillis(random.nextLong(1500)));
        runNodeFault();
        replicas.forEach(node -> node.setWallOffsetMillis(0));
        scheduler.runFor(SETTLING_DELAY);
        if (random.nextBoolean()) {
            injectNodeFault(scheduler.pickElement(cluster.listNodes()));
        }
        long correctionCount = cluster.getLedger().getTime().correctionCount();
        scheduler.runUntil("ledger time is right", RECOVERY_TIMEOUT, () -> {
            correctTimeIfAhead(correctionCount);
            return injector.haveFaultsEnded() && checker.isTimeCurrent() && areLeasesCurrent();
        });
        if (errorMillis < 0 && cluster.getLedger().getTime().correctionCount() != correctionCount) {
            throw new CheckFailure("time: clocks that were behind by errorMillis=%d needed a correction", errorMillis);
        }
        scheduler.runFor(SETTLING_DELAY);
        checker.setRequiresTrueTime(true);
        workload.scheduleEnd();
        runNodeFault();
    }

    /** Acts as the operator, who repeats the call until it has an effect. The slew removes a lead below one second. */
    private void correctTimeIfAhead(long correctionCount) {
        if (cluster.getLedger().getTimeMillis() > scheduler.getEpochMillis() + 1000 && random.nextInt(20) == 0) {
            workload.getAdminCaller()
                    .proposeCommand(new AdminCommand.CorrectTime(correctionCount, scheduler.getEpochMillis()));
        }
    }

    private boolean areLeasesCurrent() {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .allMatch(lease ->
                        scheduler.getEpochMillis() - lease.getProgress().asOfMillis() < 2000);
    }

    /** Returns when the fault has ended. */
    private void runNodeFault() {
        switch (random.nextInt(5)) {
            case 0 -> cluster.getConsensus().electLeader();
            case 1 -> injectNodeFault(cluster.getConsensus().getLeaderNode());
            case 2 -> {
                // No process keeps the time, and the replicas return in any order.
                long outageMillis = random.nextLong(100, 4000);
                replicas.forEach(node -> injector.injectFault(
                        Fault.KILL, node, Duration.ofMillis(outageMillis + random.nextLong(2000))));
            }
            default -> injectNodeFault(scheduler.pickElement(cluster.listNodes()));
        }
        workload.sendBurst(Duration.ofMillis(5));
        scheduler.runUntil("the fault has ended", RECOVERY_TIMEOUT, injector::haveFaultsEnded);
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private void injectNodeFault(SimulatedNode node) {
        injector.injectFault(scheduler.pickElement(NODE_FAULTS), node, Duration.ofMillis(random.nextLong(50, 3000)));
    }

    private long pickErrorMillis() {
        return scheduler.pickElement(ERRORS_MILLIS);
    }
}
