package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.LeaseChecker;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedConnection;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.WalletProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Partitions between cells and wallet replicas, while the replicas reach each other. */
class LeaderReachabilityTest {
    private static final long PRICE = 1000;
    private static final Duration PARTITION_DURATION =
            Timeouts.DEFAULT.leaseTtl().multipliedBy(2);

    private final Scheduler scheduler = new Scheduler(1);
    private final List<String> answers = new ArrayList<>();
    private Duration commitDelay = Duration.ofMillis(1);
    private Duration deadline = Duration.ofMillis(100);
    private SimulatedCluster cluster;
    private List<SimulatedNode> gateways;
    private List<SimulatedNode> cellNodes;
    private SimulatedNode firstLeader;

    @ParameterizedTest
    @CsvSource({
        "LOCAL, true, true",
        "LOCAL, true, false",
        "LOCAL, false, true",
        "QUORUM, true, true",
        "QUORUM, true, false",
        "QUORUM, false, true"
    })
    void cellsKeepTheirLeasesAndBidWhenTheyLoseOnlyTheLeader(
            Durability durability, boolean dropsInbound, boolean dropsOutbound) {
        startCluster(durability, 3);
        List<CellLease> leases = List.copyOf(cluster.getLedger().getLeaseTable().getLeases());
        dropPackets(dropsInbound ? cellNodes : List.of(), List.of(firstLeader));
        dropPackets(List.of(firstLeader), dropsOutbound ? cellNodes : List.of());

        scheduler.runFor(Timeouts.DEFAULT.fenceTimeout());
        assertThat(countTransfers()).isOne();
        scheduler.runFor(PARTITION_DURATION);

        assertThat(countTransfers()).isOne();
        assertThat(leases).hasSize(3).allMatch(CellLease::isOpen);
        assertThat(sendRequests()).containsExactly("bid", "bid", "bid");
    }

    @ParameterizedTest
    @CsvSource({
        "LOCAL, 0, 0, 0",
        "LOCAL, 1, 1, 1",
        "LOCAL, 2, 1, 0",
        "QUORUM, 2, 1, 0",
        "LOCAL, 3, 1, 0",
        "LOCAL, 3, 2, 1",
        "QUORUM, 3, 2, 1"
    })
    void transfersOnlyForMostGateways(Durability durability, int cellCount, int cutOffCount, int expectedCount) {
        startCluster(durability, cellCount);
        dropPackets(gateways.subList(0, cutOffCount), List.of(firstLeader));
        scheduler.runFor(PARTITION_DURATION);

        assertThat(countTransfers()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void keepsTheLeaderWhenEveryReplicaIsCutOff(boolean dropsInbound, boolean dropsOutbound) {
        startCluster(Durability.LOCAL, 3);
        dropPackets(dropsInbound ? cellNodes : List.of(), cluster.listNodes(Role.WALLET));
        dropPackets(cluster.listNodes(Role.WALLET), dropsOutbound ? cellNodes : List.of());
        scheduler.runFor(PARTITION_DURATION);

        assertThat(countTransfers()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, true, 0", "true, false, 6", "false, true, 0"})
    void cellsBidWhenBiddersLoseOnlyTheLeader(boolean dropsInbound, boolean dropsOutbound, int expectedNewStreamCount) {
        startCluster(Durability.LOCAL, 3);
        List<SimulatedNode> bidders = cluster.listNodes(Role.BIDDER);
        long lastId = cluster.getLedger().getLeaseTable().getLastId();
        dropPackets(dropsInbound ? bidders : List.of(), List.of(firstLeader));
        dropPackets(List.of(firstLeader), dropsOutbound ? bidders : List.of());
        scheduler.runFor(Duration.ofSeconds(4));
        assertThat(sendRequests()).containsExactly("bid", "bid", "bid");
        scheduler.runFor(PARTITION_DURATION);
        assertThat(countTransfers()).isOne();
        // A bidder that still hears the leader notices the partition only when the leader closes the connection.
        // It then joins again, with a first stream and its successor.
        assertThat(cluster.getLedger().getLeaseTable().getLastId()).isEqualTo(lastId + expectedNewStreamCount);
    }

    @Test
    void biddersRecoverAndJoinWhileNoneReachesTheFirstLeader() {
        startCluster(Durability.LOCAL, 3);
        cluster.getNetwork()
                .addPartition(
                        (source, destination) -> source.getRole() == Role.BIDDER && destination.equals(firstLeader));
        SimulatedNode newBidder = cluster.addNode(Role.BIDDER, "host-new");
        gateways.getFirst().getProcess().kill();
        gateways = gateways.subList(1, 3);
        scheduler.runFor(Timeouts.DEFAULT.leaseTtl());
        assertThat(countTransfers()).isOne();
        assertThat(cluster.getLedger().getLeaseTable().getLeases()).hasSize(2).allMatch(CellLease::isOpen);
        assertThat(cluster.getLedger().getLeaseTable().getOpenStreamCount()).isEqualTo(4);
        assertThat(newBidder.getProcess().isReady()).isTrue();
        assertThat(sendRequests()).containsExactly("bid", "bid");
    }

    @Test
    void keepsTheLeaderWhenGatewaysReachOnlyItAndBiddersOnlyItsFollowers() {
        startCluster(Durability.LOCAL, 3);
        dropPackets(
                gateways,
                cluster.listNodes(Role.WALLET).stream()
                        .filter(node -> !node.equals(firstLeader))
                        .toList());
        scheduler.runFor(Duration.ofSeconds(3));
        dropPackets(cluster.listNodes(Role.BIDDER), List.of(firstLeader));
        scheduler.runFor(PARTITION_DURATION);
        assertThat(countTransfers()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"10, 500, 0", "10, 3000, 1", "100, 3000, 0"})
    void replacesOnlyALeaderWhoseGrantsWouldBeLate(long deadlineMillis, long extraDelayMicros, int expectedCount) {
        deadline = Duration.ofMillis(deadlineMillis);
        startCluster(Durability.LOCAL, 3);
        scheduler.runFor(Duration.ofSeconds(5));
        firstLeader.setExtraWalletDelay(Duration.ofNanos(extraDelayMicros * 1000));
        scheduler.runFor(Duration.ofSeconds(11));
        assertThat(countTransfers()).isEqualTo(expectedCount);
        scheduler.runFor(PARTITION_DURATION);
        assertThat(countTransfers()).isEqualTo(expectedCount);
        assertThat(sendRequests()).containsExactly("bid", "bid", "bid");
    }

    @Test
    void keepsALeaderThatIsSlowForAFewSecondsAtATime() {
        deadline = Duration.ofMillis(10);
        startCluster(Durability.LOCAL, 3);

        for (int second = 0; second < 120; second++) {
            firstLeader.setExtraWalletDelay(Duration.ofMillis(second % 10 < 5 ? 3 : 0));
            scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(countTransfers()).isZero();
    }

    @Test
    void keepsALeaderThatIsSlowOnlyDuringABurstOfGrantRequests() {
        deadline = Duration.ofMillis(10);
        startCluster(Durability.LOCAL, 3);
        firstLeader.setExtraWalletDelay(Duration.ofMillis(3));
        var batch = new GrantBatch(0, deadline.toNanos(), List.of());

        for (int tick = 0; tick < 1500; tick++) {
            SimulatedConnection connection =
                    firstLeader.getProcess().listConnections().getFirst();
            for (int count = 0; count < 30; count++) {
                ((WalletProcess) firstLeader.getProcess()).getProtocol().onMessage(connection, batch);
            }
            scheduler.runFor(Duration.ofMillis(10));
        }

        assertThat(countTransfers()).isZero();
    }

    @Test
    void transfersEverLessOftenWhenEveryLeaderIsSlow() {
        deadline = Duration.ofMillis(10);
        startCluster(Durability.LOCAL, 3);
        for (int second = 0; second < 200; second++) {
            for (SimulatedNode replica : cluster.listNodes(Role.WALLET)) {
                replica.setExtraWalletDelay(
                        Duration.ofMillis(replica.equals(cluster.getConsensus().getLeaderNode()) ? 3 : 0));
            }
            scheduler.runFor(Duration.ofSeconds(1));
        }

        // The hold times are 5, 10, 20, 40, 80 and 160 s. The first leader starts to count one term later.
        assertThat(countTransfers()).isEqualTo(6);
    }

    /** The offer waits 750 ms for a grant whose request is dropped. The isolation is reported within 1,500 to 1,800 ms. */
    @ParameterizedTest
    @CsvSource({"500, bid", "1400, unavailable"})
    void offerInFlightIsVoidedOnceItsBidderIsReportedAsIsolated(long requestDelayMillis, String expectedAnswer) {
        deadline = Duration.ofSeconds(1);
        startCluster(Durability.LOCAL, 1);
        // The best campaign is too small for a slice, so its bids need a grant.
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(1, 2 * PRICE, 2 * PRICE, 2 * PRICE)));
        scheduler.runFor(Duration.ofMillis(500));
        dropPackets(cluster.listNodes(Role.BIDDER), cluster.listNodes(Role.WALLET));
        dropPackets(cluster.listNodes(Role.WALLET), cluster.listNodes(Role.BIDDER));
        scheduler.runFor(Duration.ofMillis(requestDelayMillis));

        cluster.sendRequest(
                gateways.getFirst(), SyntheticMatcher.createRequest(0b11, 0, 1, 0), new RecordingCaller(answers));
        scheduler.runFor(deadline.dividedBy(2));
        assertThat(answers).isEmpty();
        scheduler.runFor(deadline.dividedBy(2));

        assertThat(answers).containsExactly(expectedAnswer);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getLedger().getLeaseTable().getOpenStreamCount()).isZero();
    }

    @Test
    void keepsALeaderWhoseCommitsAreSlow() {
        startCluster(Durability.LOCAL, 3);
        commitDelay = Duration.ofSeconds(2);
        scheduler.runFor(PARTITION_DURATION);

        assertThat(countTransfers()).isZero();
    }

    @ParameterizedTest
    @EnumSource(Durability.class)
    void leadershipSettlesUnderRandomPartitions(Durability durability) {
        startCluster(durability, 3);
        for (int round = 0; round < 20; round++) {
            List<Runnable> repairs = new ArrayList<>();
            for (SimulatedNode node : cellNodes) {
                for (SimulatedNode replica : cluster.listNodes(Role.WALLET)) {
                    switch (scheduler.getRandom().nextInt(4)) {
                        case 0 -> repairs.add(dropPackets(List.of(node), List.of(replica)));
                        case 1 -> repairs.add(dropPackets(List.of(replica), List.of(node)));
                        default -> {}
                    }
                }
            }
            scheduler.runFor(PARTITION_DURATION);
            long expectedCount = countTransfers();
            scheduler.runFor(PARTITION_DURATION);
            assertThat(countTransfers()).as("transfers after round=%d", round).isEqualTo(expectedCount);
            repairs.forEach(Runnable::run);
        }
        assertThat(countTransfers()).isPositive();
    }

    private void startCluster(Durability durability, int cellCount) {
        var latencies = new Latencies(_ -> 200_000, _ -> 1_000_000, _ -> commitDelay.toNanos(), _ -> 0);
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
                        true));
        List.of(new MoneyChecker(cluster), new LeaseChecker(Timeouts.DEFAULT)).forEach(cluster::addObserver);
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000 * PRICE, PRICE, PRICE)));
        cellNodes = new ArrayList<>();
        for (Role role : List.of(Role.GATEWAY, Role.BIDDER)) {
            for (int index = 0; index < cellCount; index++) {
                cellNodes.add(cluster.addNode(role, "host-" + cellNodes.size()));
            }
            scheduler.runFor(Duration.ofSeconds(1));
        }
        gateways = cluster.listNodes(Role.GATEWAY);
        firstLeader = cluster.getConsensus().getLeaderNode();
    }

    private Runnable dropPackets(List<SimulatedNode> sources, List<SimulatedNode> destinations) {
        return cluster.getNetwork()
                .addPartition((source, destination) -> sources.contains(source) && destinations.contains(destination));
    }

    private long countTransfers() {
        return cluster.getConsensus().getTerm() - 1;
    }

    /** Sends one request to each gateway, and returns the answers. */
    private List<String> sendRequests() {
        gateways.forEach(gateway -> cluster.sendRequest(
                gateway, SyntheticMatcher.createRequest(0b1, 0, 1, 0), new RecordingCaller(answers)));
        scheduler.runFor(Duration.ofMillis(200));
        return answers;
    }
}
