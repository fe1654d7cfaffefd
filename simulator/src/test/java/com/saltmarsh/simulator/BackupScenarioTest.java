package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.check.DurabilityChecker;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.BidderProcess;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedDisk;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Receipts under the loss of whole hosts. The first gateway takes the requests, and the other two share one host. */
class BackupScenarioTest {
    private static final long PRICE = 1000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Scheduler scheduler = new Scheduler(1);
    private SimulatedCluster cluster;
    private DurabilityChecker receiptChecker;
    private SimulatedNode gateway;
    private CellLease lease;

    @ParameterizedTest
    @CsvSource({"LOCAL, shared-host", "LOCAL, wallet-host-0", "QUORUM, shared-host", "QUORUM, wallet-host-0"})
    void releasedReceiptSurvivesItsGatewayAndOneOtherHost(Durability durability, String hostId) {
        startCluster(durability);
        sendBidAndAwaitRelease();
        sendBidAndAwaitRelease(); // Under quorum durability, the ledger keeps a receipt until the next bid's report.
        List.of("gateway-host", hostId).forEach(this::destroyHost);

        scheduler.runUntil("the lease is closed", TIMEOUT, () -> lease.getState() == LeaseState.CLOSED);
        assertThat(cluster.getLedger().getRecoveredReceipts()).hasSizeLessThan(2);
        receiptChecker.reconcileReceipts();
    }

    @Test
    void replicasReplaceAnUnreachableBackupGateway() {
        startCluster(Durability.LOCAL);
        cluster.getNetwork().separateNodes(List.of(gateway), listNodesOnHost("shared-host"));
        sendBidAndAwaitRelease();

        long position = gateway.getDisk().getLog(lease.getId()).position();
        assertThat(cluster.listNodes(Role.WALLET))
                .filteredOn(node -> node.getDisk().getLog(lease.getId()).position() == position)
                .hasSize(2);
    }

    @Test
    void releasedReceiptSurvivesItsGatewayAndTwoOtherHostsWithThreeWitnesses() {
        startCluster(Durability.LOCAL, new WitnessPolicy(3, 2));
        sendBidAndAwaitRelease();
        String replicaHostId = cluster.listNodes(Role.WALLET).stream()
                .filter(node -> node.getDisk().getLog(lease.getId()).position()
                        == gateway.getDisk().getLog(lease.getId()).position())
                .findFirst()
                .orElseThrow()
                .getProcess()
                .getInfo()
                .hostId();
        List.of("gateway-host", "shared-host", replicaHostId).forEach(this::destroyHost);
        scheduler.runUntil(
                "the lease is closed",
                TIMEOUT,
                () -> cluster.getLedger().getLeaseTable().findLease(lease.getId()) == null);
        receiptChecker.reconcileReceipts();
    }

    private void startCluster(Durability durability) {
        startCluster(durability, WitnessPolicy.DEFAULT);
    }

    private void startCluster(Durability durability, WitnessPolicy witnesses) {
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        3,
                        durability,
                        GrantMode.MEMORY,
                        Duration.ofMillis(100),
                        Timeouts.DEFAULT,
                        Latencies.DEFAULT,
                        _ -> new SyntheticMatcher(),
                        true,
                        witnesses));
        receiptChecker = new DurabilityChecker(cluster);
        receiptChecker.forbidLoss();
        List.of(new MoneyChecker(cluster), receiptChecker).forEach(cluster::addObserver);
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000 * PRICE, PRICE, PRICE)));
        gateway = cluster.addNode(Role.GATEWAY, "gateway-host");
        scheduler.runFor(Duration.ofSeconds(1));
        lease = cluster.getLedger().getLeaseTable().getLeases().iterator().next();
        for (int index = 0; index < 2; index++) {
            cluster.addNode(Role.GATEWAY, "shared-host");
        }
        for (int index = 0; index < 6; index++) {
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        scheduler.runFor(Duration.ofSeconds(2));
    }

    private void sendBidAndAwaitRelease() {
        List<String> answers = new ArrayList<>();
        cluster.sendRequest(gateway, SyntheticMatcher.createRequest(1, 0, 1, 0), new RecordingCaller(answers));
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(answers).containsExactly("bid");
        assertThat(cluster.listNodes(Role.BIDDER))
                .allMatch(node ->
                        ((BidderProcess) node.getProcess()).getProtocol().getRetainedOfferCount() == 0);
    }

    private List<SimulatedNode> listNodesOnHost(String hostId) {
        return cluster.listNodes().stream()
                .filter(node ->
                        node.isUp() && node.getProcess().getInfo().hostId().equals(hostId))
                .toList();
    }

    private void destroyHost(String hostId) {
        for (SimulatedNode node : listNodesOnHost(hostId)) {
            node.getProcess().cutPower();
            node.getDisk().restoreImage(SimulatedDisk.Image.EMPTY);
        }
    }
}
