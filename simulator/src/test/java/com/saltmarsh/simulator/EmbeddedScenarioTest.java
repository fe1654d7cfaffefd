package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.EmbeddedState;
import com.saltmarsh.protocol.cell.RankingPermit;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways with an embedded bidder, at 2,000 requests/s each. */
class EmbeddedScenarioTest {
    private static final Duration REQUEST_INTERVAL = Duration.ofNanos(500_000);

    private Duration deadline = Duration.ofMillis(10);
    private ScenarioFixture fixture;
    private SimulatedCluster cluster;
    private SimulatedNode gateway;

    /** Whether each sent bid was an embedded bidder's. */
    private final List<Boolean> embeddedFlags = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "LOCAL,  2, 1, a b c,   true",
        "LOCAL,  2, 1, a b,     false",
        "LOCAL,  2, 1, a b b,   false",
        "LOCAL,  2, 1, a b g,   false",
        "LOCAL,  0, 0, a,       true",
        "LOCAL,  0, 0, g,       false",
        "LOCAL,  3, 2, a b c,   false",
        "LOCAL,  3, 2, a b c d, true",
        "QUORUM, 2, 1, a,       true"
    })
    void bidsOnlyWithOneMoreWitnessHostThanThePolicy(
            Durability durability, int witnessCount, int ackCount, String bidderHosts, boolean isEmbedded) {
        createFixture(durability, new WitnessPolicy(witnessCount, ackCount), List.of(""), true);
        startCell(bidderHosts);

        fixture.runForSeconds(1);

        assertThat(getState(gateway)).isEqualTo(isEmbedded ? EmbeddedState.SERVING : EmbeddedState.LACKS_COPIES);
        assertThat(listNoBids()).isEmpty();
        assertThat(embeddedFlags).containsOnly(isEmbedded);
    }

    @ParameterizedTest
    @CsvSource({"2, 6, 1", "4, 4, 3", "3, 3, 3", "8, 5, 5", "6, 9, 2"})
    void everyCellGetsThreeWitnessHosts(int gatewayCount, int bidderHostCount, int biddersPerHost) {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of(""), true);
        for (int index = 0; index < gatewayCount; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
        }
        for (int index = 0; index < bidderHostCount * biddersPerHost; index++) {
            cluster.addNode(Role.BIDDER, "host-" + index / biddersPerHost);
            fixture.scheduler.runFor(Duration.ofMillis(100));
        }

        assertAllGatewaysServe();
    }

    @ParameterizedTest
    @CsvSource({"4, 3, 0", "5, 3, 0", "4, 6, 0", "6, 3, 3", "6, 4, 3", "4, 3, 2", "9, 3, 3"})
    void everyCellGetsThreeWitnessHostsAmongHostsWithGateways(int hostCount, int biddersPerHost, int zoneCount) {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of("zone-0", "zone-1", "zone-2"), true);
        for (int index = 0; index < hostCount; index++) {
            String zone = zoneCount == 0 ? "" : "zone-" + index % zoneCount;
            cluster.addNode(Role.GATEWAY, "host-" + index, zone);
            for (int count = 0; count < biddersPerHost; count++) {
                cluster.addNode(Role.BIDDER, "host-" + index, zone);
            }
            fixture.scheduler.runFor(Duration.ofMillis(700));
        }

        assertAllGatewaysServe();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void witnessesCloseTheStreamOfDestroyedGatewayAndOtherMachine(int bidderIndex) {
        startDefaultCell();
        CellLease lease = fixture.findLease(gateway);
        long streamId = findEmbeddedStream().getId();
        // The lost witness and one other have acknowledged the last bids, which the third lacks.
        cluster.getNetwork().separateNodes(List.of(gateway), List.of(getBidder((bidderIndex + 1) % 3)));
        fixture.scheduler.runFor(Duration.ofMillis(60));

        fixture.destroyNodes(List.of(gateway, getBidder(bidderIndex)));
        fixture.scheduler.runUntil("the lease is closed", Duration.ofSeconds(2), () -> {
            assertThat(lease.getState()).isNotEqualTo(LeaseState.IN_DOUBT);
            return lease.getState() == LeaseState.CLOSED;
        });

        fixture.reconcileReceipts();
        assertThat(findCloser(streamId)).isEqualTo(ClosedStream.Closer.WITNESSES);
        assertThat(fixture.getSpend().spentMicros())
                .isBetween(fixture.sumSentMicros(), fixture.sumSentMicros() + 10 * ScenarioFixture.PRICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotDelayTheRecoveryOfItsGateway(boolean isKilled) {
        assertThat(measureRecovery(true, isKilled))
                .isLessThanOrEqualTo(measureRecovery(false, isKilled).plusMillis(50));
    }

    private Duration measureRecovery(boolean embedsBidder, boolean isKilled) {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of(""), embedsBidder);
        startCell("a b c");
        CellLease lease = fixture.findLease(gateway);
        if (isKilled) {
            gateway.getProcess().kill();
        } else {
            gateway.getProcess().pauseFor(Duration.ofSeconds(10));
        }
        fixture.scheduler.runUntil("the lease is fenced", Duration.ofSeconds(2), () -> !lease.isOpen());
        long fenceNanos = fixture.scheduler.getNanos();
        fixture.awaitClose(lease);
        return Duration.ofNanos(fixture.scheduler.getNanos() - fenceNanos);
    }

    @Test
    void presumesNothingOfGatewayThatLosesOnlyTheWallet() {
        // Offers then wait for their outcomes for several ticks of a witness.
        deadline = Duration.ofMillis(100);
        startDefaultCell();
        gateway.getDisk().setMaxExtraDelay(Duration.ofMillis(30));
        // The cell's slice grows with its demand, and must last until the fence.
        fixture.runForSeconds(6);
        CellLease lease = fixture.findLease(gateway);

        cluster.getNetwork().separateNodes(List.of(gateway), cluster.listNodes(Role.WALLET));
        fixture.scheduler.runUntil("the lease is fenced", Duration.ofSeconds(5), () -> !lease.isOpen());
        assertThat(fixture.answers.getLast()).isEqualTo("bid");
        fixture.awaitClose(lease);
        fixture.runForSeconds(1);

        assertThat(fixture.getSpend().presumedMicros()).isZero();
        assertThat(fixture.getSpend().spentMicros()).isEqualTo(fixture.sumSentMicros());
    }

    @Test
    void sendsTheLastOutcomesToTheWitnessesAtOnce() {
        startDefaultCell();
        CellLease lease = fixture.findLease(gateway);
        fixture.stopTraffic();
        fixture.scheduler.runFor(Duration.ofMillis(6));

        fixture.destroyNodes(List.of(gateway));
        fixture.awaitClose(lease);

        assertThat(fixture.getSpend().presumedMicros()).isZero();
    }

    @Test
    void logClosesTheStreamOnlyAfterTheLastWitnessCanNoLongerReport() {
        startDefaultCell();
        CellLease lease = fixture.findLease(gateway);
        long streamId = findEmbeddedStream().getId();

        getBidder(0).getProcess().kill();
        getBidder(1).getProcess().pauseFor(Duration.ofSeconds(4));
        gateway.getProcess().kill();
        cluster.startNode(getBidder(0));
        cluster.startNode(gateway);

        fixture.stopTraffic();
        fixture.runForSeconds(3);
        fixture.awaitClose(lease);

        assertThat(findCloser(streamId)).isEqualTo(ClosedStream.Closer.WITNESSES);
    }

    @Test
    void logClosesTheStreamAfterRestartOfTheWholeCell() {
        startDefaultCell();
        CellLease lease = fixture.findLease(gateway);
        long streamId = findEmbeddedStream().getId();
        List<SimulatedNode> nodes = List.of(gateway, getBidder(0), getBidder(1), getBidder(2));

        nodes.forEach(node -> node.getProcess().kill());
        nodes.forEach(cluster::startNode);
        fixture.awaitClose(lease);

        assertThat(findCloser(streamId)).isEqualTo(ClosedStream.Closer.LOG);
        assertAllGatewaysServe();
    }

    @ParameterizedTest
    @CsvSource({"0, 8", "1, 50", "2, 150", "0, 500", "1, 3000", "2, 3000"})
    void stallOfOneWitnessCostsNoRequest(int bidderIndex, int pauseMillis) {
        startDefaultCell();

        getBidder(bidderIndex).getProcess().pauseFor(Duration.ofMillis(pauseMillis));
        fixture.runForSeconds(5);

        assertThat(listNoBids()).isEmpty();
        assertThat(embeddedFlags.getLast()).isTrue();
        assertThat(embeddedFlags.contains(false))
                .as("standalone bidders take over once the witness's stream has timed out")
                .isEqualTo(pauseMillis > 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void standaloneBiddersTakeOverFromLostWitnessWithoutLosingRequest(int bidderIndex) {
        startDefaultCell();

        getBidder(bidderIndex).getProcess().kill();
        fixture.scheduler.runFor(Duration.ofMillis(300));
        embeddedFlags.clear();
        fixture.runForSeconds(1);

        assertThat(embeddedFlags).containsOnly(false);
        cluster.startNode(getBidder(bidderIndex));
        assertAllGatewaysServe();
        assertThat(listNoBids()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standaloneBiddersTakeOverFromTwoLostWitnessesAtOnce(boolean areKilled) {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of(""), true);
        startCell("a b c d e");
        List<SimulatedNode> witnesses = findEmbeddedStream().getWitnesses().listAwaited().stream()
                .skip(1)
                .map(witness -> cluster.getNode(witness.name()))
                .toList();

        for (SimulatedNode witness : witnesses) {
            if (areKilled) {
                witness.getProcess().kill();
            } else {
                witness.getProcess().pauseFor(Duration.ofSeconds(5));
            }
        }
        fixture.runForSeconds(1);

        // The requests of half a deadline.
        assertThat(listNoBids()).hasSizeLessThanOrEqualTo(areKilled ? 0 : 10);
        assertThat(embeddedFlags).contains(false).endsWith(true);
    }

    @Test
    void drainsOfWitnessesLoseNoRequest() {
        startDefaultCell();

        for (SimulatedNode bidder : cluster.listNodes(Role.BIDDER)) {
            bidder.getProcess().startDrain();
            fixture.scheduler.runUntil("the bidder exits", Duration.ofSeconds(2), () -> !bidder.isUp());
            cluster.startNode(bidder);
            assertAllGatewaysServe();
        }

        assertThat(listNoBids()).isEmpty();
    }

    @Test
    void drainOfItsGatewayChargesExactlyTheSentBids() {
        startDefaultCell();

        gateway.getProcess().startDrain();
        fixture.scheduler.runUntil("the gateway exits", Duration.ofSeconds(1), () -> !gateway.isUp());

        assertThat(fixture.getSpend().spentMicros()).isEqualTo(fixture.sumSentMicros());
        assertThat(fixture.getSpend().leasedMicros()).isZero();
    }

    @Test
    void lossOfItsZoneLeavesNoMoneyInDoubt() {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of("x", "y", "z"), true);
        gateway = cluster.addNode(Role.GATEWAY, "g", "y");
        List<SimulatedNode> zoneNodes = List.of(
                gateway,
                cluster.getNode("wallet-1"),
                cluster.addNode(Role.BIDDER, "a", "y"),
                cluster.addNode(Role.BIDDER, "b", "y"));
        cluster.addNode(Role.BIDDER, "c", "x");
        fixture.runForSeconds(2);
        assertThat(getState(gateway)).isEqualTo(EmbeddedState.LACKS_COPIES);
        cluster.addNode(Role.BIDDER, "d", "z");
        assertAllGatewaysServe();
        fixture.startTraffic(REQUEST_INTERVAL);
        fixture.runForSeconds(1);
        CellLease lease = fixture.findLease(gateway);

        fixture.destroyNodes(zoneNodes);

        fixture.awaitClose(lease);
        assertThat(embeddedFlags).containsOnly(true);
    }

    @Test
    void itsBidsKeepTheFloorAtTwoHostsWhenItsWitnessReturnsOnTheGatewaysHost() {
        createFixture(Durability.LOCAL, WitnessPolicy.NONE, List.of(""), true);
        startCell("a");
        assertThat(getState(gateway)).isEqualTo(EmbeddedState.SERVING);

        var witness = getBidder(0).getProcess().getInfo();
        getBidder(0).getProcess().kill();
        cluster.getConsensus()
                .proposeCommand(
                        new AdminCommand.RegisterNode(new NodeInfo(Role.BIDDER, witness.name(), 1, "g", "", "", "")));
        fixture.runForSeconds(1);

        assertThat(cluster.getLedger().getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);
    }

    @Test
    void workersMayRankOnlyWhileTheCellRunsAndItsEmbeddedBidderServes() {
        startDefaultCell();
        var process = (GatewayProcess) gateway.getProcess();
        assertThat(canRank(process)).isTrue();

        process.pauseFor(Duration.ofMillis(200));
        fixture.scheduler.runFor(Duration.ofMillis(150));
        assertThat(canRank(process)).isFalse();

        fixture.runForSeconds(1);
        assertThat(canRank(process)).isTrue();

        process.startDrain();
        fixture.scheduler.runFor(Duration.ofMillis(1));
        assertThat(canRank(process)).isFalse();
    }

    @Test
    void workersMayNotRankWithoutWitnessHosts() {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of(""), true);
        startCell("a b");

        assertThat(canRank((GatewayProcess) gateway.getProcess())).isFalse();
    }

    private static boolean canRank(GatewayProcess process) {
        RankingPermit permit = process.getProtocol().getRankingPermit();
        return permit != null && permit.isValid(process.getClock().getNanos());
    }

    private void createFixture(
            Durability durability, WitnessPolicy policy, List<String> walletZones, boolean embedsBidder) {
        fixture = new ScenarioFixture(durability, policy, deadline, walletZones, embedsBidder);
        cluster = fixture.cluster;
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess sender, Caller.Bid bid) {
                LedgerStream stream = cluster.getLedger()
                        .getLeaseTable()
                        .findOpenStream(bid.receipt().streamId());
                embeddedFlags.add(stream != null && stream.getBidder().isEmbedded());
            }
        });
    }

    private void startDefaultCell() {
        createFixture(Durability.LOCAL, WitnessPolicy.DEFAULT, List.of(""), true);
        startCell("a b c");
        assertThat(getState(gateway)).isEqualTo(EmbeddedState.SERVING);
    }

    /** Starts a gateway on the host g, a bidder on each of {@code bidderHosts}, and then the traffic. */
    private void startCell(String bidderHosts) {
        gateway = cluster.addNode(Role.GATEWAY, "g");
        List.of(bidderHosts.split(" ")).forEach(host -> cluster.addNode(Role.BIDDER, host));
        fixture.runForSeconds(2);
        fixture.startTraffic(REQUEST_INTERVAL);
        fixture.runForSeconds(1);
        embeddedFlags.clear();
    }

    private void assertAllGatewaysServe() {
        fixture.runForSeconds(5);
        assertThat(cluster.listNodes(Role.GATEWAY)).extracting(this::getState).containsOnly(EmbeddedState.SERVING);
    }

    /** Returns the index and the reason of each answer that is no bid. */
    private List<String> listNoBids() {
        return IntStream.range(0, fixture.answers.size())
                .filter(index -> !fixture.answers.get(index).equals("bid"))
                .mapToObj(index -> index + ":" + fixture.answers.get(index))
                .toList();
    }

    private EmbeddedState getState(SimulatedNode node) {
        return ((GatewayProcess) node.getProcess()).getProtocol().getEmbeddedState();
    }

    private SimulatedNode getBidder(int index) {
        return cluster.listNodes(Role.BIDDER).get(index);
    }

    private LedgerStream findEmbeddedStream() {
        return fixture.findLease(gateway).getStreams().stream()
                .filter(stream -> stream.getBidder().isEmbedded())
                .findFirst()
                .orElseThrow();
    }

    private ClosedStream.Closer findCloser(long streamId) {
        return cluster.getLedger().getLeaseTable().findClosedStream(streamId).closer();
    }
}
