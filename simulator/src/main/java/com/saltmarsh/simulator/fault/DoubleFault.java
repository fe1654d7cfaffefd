package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Fails a gateway together with as many other hosts as its witnesses promise to survive, and checks the recovery. */
final class DoubleFault {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(7);
    private static final long MONEY_RECOVERY_MILLIS = 5000;
    private static final long REPORT_RECOVERY_MILLIS = 4000;
    private static final List<Fault> OUTAGES = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Ledger ledger;
    private final CellLease lease;

    DoubleFault(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.ledger = cluster.getLedger();
        lease = scheduler.pickElement(List.copyOf(ledger.getLeaseTable().getLeases()));
    }

    void runFault(FaultScheduler injector) {
        SimulatedNode gateway = cluster.getNode(lease.getTerms().gateway().name());
        List<SimulatedNode> others = selectOtherNodes();
        if (scheduler.getRandom().nextBoolean()) {
            injector.injectFault(scheduler.pickElement(OUTAGES), gateway, FAULT_DURATION);
        } else {
            Fault fault = scheduler.pickElement(List.of(Fault.EMPTY_DISK, Fault.TRUNCATED_DISK, Fault.DAMAGED_DISK));
            injector.injectFault(
                    fault, gateway, Duration.ofMillis(scheduler.getRandom().nextLong(1, 2000)));
        }
        others.forEach(node -> injector.injectFault(scheduler.pickElement(OUTAGES), node, FAULT_DURATION));
        awaitRecovery(others);
    }

    /** Erases the disks of the gateway and of one store with a copy of its log, while both are down. */
    void destroyGatewayAndBackup(FaultScheduler injector) {
        SimulatedNode gateway = cluster.getNode(lease.getTerms().gateway().name());
        SimulatedNode backup = scheduler.pickElement(cluster.listNodes().stream()
                .filter(node -> !node.equals(gateway)
                        && node.getDisk().getLog(lease.getId()).position() > 0)
                .toList());
        List.of(gateway, backup).forEach(node -> injector.injectFault(Fault.EMPTY_DISK, node, FAULT_DURATION));
        awaitRecovery(List.of(backup));
    }

    private void awaitRecovery(List<SimulatedNode> others) {
        long startMillis = scheduler.getEpochMillis();
        while (scheduler.getEpochMillis() - startMillis < FAULT_DURATION.toMillis()) {
            checkRecovery(scheduler.getEpochMillis() - startMillis, others);
            scheduler.runFor(Duration.ofMillis(20));
        }
    }

    /** Returns the leader or the cell's bidders on one host, once for each acknowledgement that every bid has. */
    private List<SimulatedNode> selectOtherNodes() {
        List<LedgerStream> streams = lease.listStandaloneStreams();
        int hostCount = streams.stream()
                .filter(stream -> stream.getWitnesses().permitsBids())
                .mapToInt(stream -> lease.getTerms()
                        .witnesses()
                        .shrinkTo(stream.getWitnesses().listAwaited().size())
                        .ackCount())
                .min()
                .orElse(0);
        Set<SimulatedNode> nodes = new LinkedHashSet<>();
        for (int count = 0; count < hostCount; count++) {
            String hostId = scheduler.pickElement(streams).getBidder().hostId();
            if (scheduler.getRandom().nextInt(4) == 0) {
                nodes.add(cluster.getConsensus().getLeaderNode());
            } else {
                streams.stream()
                        .map(LedgerStream::getBidder)
                        .filter(bidder -> bidder.hostId().equals(hostId))
                        .forEach(bidder -> nodes.add(cluster.getNode(bidder.name())));
            }
        }
        return List.copyOf(nodes);
    }

    private void checkRecovery(long elapsedMillis, List<SimulatedNode> others) {
        if (lease.getState() == LeaseState.IN_DOUBT
                || (elapsedMillis >= MONEY_RECOVERY_MILLIS && lease.getState() != LeaseState.CLOSED)) {
            throw new CheckFailure(
                    "P3: leaseId=%d has state=%s %d ms after its gateway and %s failed",
                    lease.getId(), lease.getState(), elapsedMillis, others);
        }
        for (int campaignIndex = 0; campaignIndex < ledger.getCampaigns().size(); campaignIndex++) {
            SpendReport report = ledger.getSpendReport(campaignIndex, scheduler.getEpochMillis());
            if (elapsedMillis >= REPORT_RECOVERY_MILLIS && report.isStale(scheduler.getEpochMillis())) {
                throw new CheckFailure(
                        "P4: %s is stale %d ms after a gateway and %s failed", report, elapsedMillis, others);
            }
        }
    }
}
