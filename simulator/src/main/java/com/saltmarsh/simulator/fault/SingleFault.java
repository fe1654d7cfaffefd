package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Fails one node of a healthy cluster, and checks the promised recovery times. */
final class SingleFault implements ClusterObserver {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(6);
    private static final long REPORT_RECOVERY_MILLIS = 2000;
    private static final long BIDDER_RECOVERY_MILLIS = 3000;
    private static final long GATEWAY_RECOVERY_MILLIS = 5000;

    /** A request counts as in flight until its outcome has had time to reach a second node. */
    private static final long IN_FLIGHT_MILLIS = 100;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Ledger ledger;
    private final SimulatedNode node;
    private final List<CellLease> leases;
    private final List<LedgerStream> streams;
    private final List<SimulatedNode> readyGateways;
    private final long startMillis;

    SingleFault(SimulatedCluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.ledger = cluster.getLedger();
        this.node = node;
        leases = List.copyOf(ledger.getLeaseTable().getLeases());
        streams = leases.stream()
                .flatMap(lease -> lease.listStandaloneStreams().stream())
                .filter(stream -> stream.getBidder().name().equals(node.getName()))
                .toList();
        readyGateways = cluster.listNodes(Role.GATEWAY).stream()
                .filter(gateway -> gateway.getProcess().isReady())
                .toList();
        startMillis = scheduler.getEpochMillis();
    }

    void runFault(FaultScheduler injector) {
        cluster.addObserver(this);
        if (node.getRole() == Role.BIDDER && scheduler.getRandom().nextInt(4) == 0) {
            injector.separateFromRole(node, Role.WALLET, FAULT_DURATION);
            scheduler.runFor(FAULT_DURATION.dividedBy(2));
            cluster.getConsensus().electLeader();
            scheduler.runFor(FAULT_DURATION.dividedBy(2));
        } else {
            List<Fault> faults = new ArrayList<>(
                    List.of(Fault.KILL, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION, Fault.DRAIN, Fault.EMPTY_DISK));
            if (node.getRole() == Role.GATEWAY) {
                faults.addAll(List.of(Fault.FAILED_DISK, Fault.STALLED_DISK));
            }
            Fault fault = scheduler.pickElement(faults);
            injector.injectFault(fault, node, FAULT_DURATION);
            while (getElapsedMillis() < FAULT_DURATION.toMillis()) {
                checkRecovery(fault);
                scheduler.runFor(Duration.ofMillis(20));
            }
        }
        checkPresumedSpend();
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        if (getElapsedMillis()
                        > 2 * cluster.getConfig().timeouts().streamTimeout().toMillis()
                && getElapsedMillis() < FAULT_DURATION.toMillis()
                && streams.stream()
                        .anyMatch(stream -> stream.getId() == bid.receipt().streamId())) {
            throw new CheckFailure("P2: %s still bids %d ms after it was cut off", node, getElapsedMillis());
        }
    }

    private void checkRecovery(Fault fault) {
        long elapsedMillis = getElapsedMillis();
        for (CellLease lease : leases) {
            boolean failed = fault != Fault.STALLED_DISK
                    && lease.getTerms().gateway().name().equals(node.getName());
            if (failed
                    ? elapsedMillis >= GATEWAY_RECOVERY_MILLIS && lease.getState() != LeaseState.CLOSED
                    : !lease.isOpen()) {
                throw new CheckFailure(
                        "recovery: leaseId=%d has state=%s %d ms after %s failed",
                        lease.getId(), lease.getState(), elapsedMillis, node);
            }
        }
        for (LedgerStream stream : streams) {
            if (elapsedMillis >= BIDDER_RECOVERY_MILLIS
                    && ledger.getLeaseTable().findOpenStream(stream.getId()) != null) {
                throw new CheckFailure(
                        "recovery: streamId=%d is open %d ms after %s failed", stream.getId(), elapsedMillis, node);
            }
        }
        for (int campaignIndex = 0; campaignIndex < ledger.getCampaigns().size(); campaignIndex++) {
            SpendReport report = ledger.getSpendReport(campaignIndex, scheduler.getEpochMillis());
            if (elapsedMillis >= REPORT_RECOVERY_MILLIS && report.isStale(scheduler.getEpochMillis())) {
                throw new CheckFailure("P4: %s is stale %d ms after %s failed", report, elapsedMillis, node);
            }
        }
        if (node.getRole() == Role.WALLET
                && !readyGateways.stream()
                        .allMatch(gateway -> gateway.getProcess().isReady())) {
            throw new CheckFailure("recovery: a gateway stopped bidding %d ms after %s failed", elapsedMillis, node);
        }
    }

    private void checkPresumedSpend() {
        for (RecoveredReceipt recovered : ledger.getRecoveredReceipts()) {
            if (recovered.kind() == Kind.PRESUMED
                    && (node.getRole() != Role.GATEWAY
                            || recovered.receipt().timeMillis() < startMillis - IN_FLIGHT_MILLIS)) {
                throw new CheckFailure(
                        "presumed: %s was not in flight on %s at timeMillis=%d", recovered, node, startMillis);
            }
        }
    }

    private long getElapsedMillis() {
        return scheduler.getEpochMillis() - startMillis;
    }
}
