package com.saltmarsh.simulator;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.check.DurabilityChecker;
import com.saltmarsh.simulator.check.FloorChecker;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedDisk;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A simulated wallet with one large campaign, under the money and receipt checks. Tests add the gateways and bidders. */
final class ScenarioFixture {
    static final long PRICE = 1000;

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedCluster cluster;
    final List<String> answers = new ArrayList<>();
    private final DurabilityChecker receiptChecker;
    private boolean isTrafficStopped;

    ScenarioFixture() {
        this(Durability.LOCAL, WitnessPolicy.DEFAULT);
    }

    ScenarioFixture(Durability durability, WitnessPolicy policy) {
        this(durability, policy, Duration.ofMillis(100));
    }

    ScenarioFixture(Durability durability, WitnessPolicy policy, Duration deadline) {
        this(durability, policy, deadline, List.of(""));
    }

    /** Returns a wallet with one replica in each of the zones a, b and c. */
    static ScenarioFixture createInThreeZones(WitnessPolicy policy) {
        return new ScenarioFixture(Durability.LOCAL, policy, Duration.ofMillis(100), List.of("a", "b", "c"));
    }

    ScenarioFixture(Durability durability, WitnessPolicy policy, Duration deadline, List<String> walletZones) {
        this(durability, policy, deadline, walletZones, /* embedsBidder= */ false);
    }

    ScenarioFixture(
            Durability durability,
            WitnessPolicy policy,
            Duration deadline,
            List<String> walletZones,
            boolean embedsBidder) {
        var latencies = new Latencies(_ -> 200_000, _ -> 1_000_000, _ -> 1_000_000, _ -> 0);
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        3,
                        durability,
                        GrantMode.MEMORY,
                        deadline,
                        Timeouts.DEFAULT,
                        latencies,
                        _ -> new SyntheticMatcher(),
                        true,
                        policy,
                        embedsBidder),
                walletZones);
        receiptChecker = new DurabilityChecker(cluster);
        receiptChecker.forbidLoss();
        List.of(new MoneyChecker(cluster), receiptChecker, new FloorChecker(cluster))
                .forEach(cluster::addObserver);
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000 * PRICE, PRICE, PRICE)));
    }

    /** Sends one request to each gateway per {@code interval}. */
    void startTraffic(Duration interval) {
        scheduler.scheduleEvery(interval, () -> {
            if (!isTrafficStopped) {
                cluster.listNodes(Role.GATEWAY).forEach(this::sendRequest);
            }
        });
    }

    void stopTraffic() {
        isTrafficStopped = true;
    }

    void sendRequest(SimulatedNode gateway) {
        cluster.sendRequest(gateway, SyntheticMatcher.createRequest(1, 0, 1, 0), new RecordingCaller(answers));
    }

    void runForSeconds(int seconds) {
        scheduler.runFor(Duration.ofSeconds(seconds));
    }

    CellLease findLease(SimulatedNode gateway) {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .filter(lease -> lease.getTerms().gateway().name().equals(gateway.getName()))
                .findFirst()
                .orElseThrow();
    }

    void destroyNodes(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            node.getProcess().cutPower();
            node.getDisk().restoreImage(SimulatedDisk.Image.EMPTY);
        }
    }

    /** Requires that {@code lease} closes within 5 s, and that every sent bid has a receipt. */
    void awaitClose(CellLease lease) {
        scheduler.runUntil("the lease is closed", Duration.ofSeconds(5), () -> lease.getState() == LeaseState.CLOSED);
        reconcileReceipts();
    }

    void reconcileReceipts() {
        receiptChecker.reconcileReceipts();
    }

    SpendReport getSpend() {
        return cluster.getLedger().getSpendReport(0, scheduler.getEpochMillis());
    }

    long sumSentMicros() {
        return Collections.frequency(answers, "bid") * PRICE;
    }
}
