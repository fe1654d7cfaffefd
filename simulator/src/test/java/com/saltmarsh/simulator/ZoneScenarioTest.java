package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneScenarioTest {
    @ParameterizedTest
    @CsvSource({"2, 1, 1", "2, 1, 2", "1, 1, 1", "2, 2, 1", "3, 2, 1", "3, 2, 2"})
    void bidsSurviveTheGatewaysZoneAfterTheOtherZoneWasPartitioned(int witnessCount, int ackCount, int remoteCount) {
        var fixture = new ScenarioFixture(Durability.LOCAL, new WitnessPolicy(witnessCount, ackCount));
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 4);
        List<SimulatedNode> remoteBidders = addBidders(fixture, "b", remoteCount);
        fixture.runForSeconds(2);
        Runnable heal = fixture.cluster.getNetwork().isolateNodes(remoteBidders);
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofMillis(2));
        fixture.runForSeconds(1);
        heal.run();
        fixture.runForSeconds(4);

        assertBidsSurviveZoneLoss(fixture, gateway, localBidders);
        assertThat(fixture.answers).containsOnly("bid");
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void remoteWitnessIsUsedSoonAfterItsLinkToTheBiddersReturns(int remoteCount) {
        var fixture = new ScenarioFixture();
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 3);
        fixture.runForSeconds(2);
        List<SimulatedNode> remoteBidders = addBidders(fixture, "b", remoteCount);
        fixture.startTraffic(Duration.ofMillis(2));
        fixture.runForSeconds(2);
        Runnable heal = fixture.cluster.getNetwork().separateNodes(localBidders, remoteBidders);
        fixture.runForSeconds(3);
        heal.run();
        fixture.runForSeconds(1);

        assertBidsSurviveZoneLoss(fixture, gateway, localBidders);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500})
    void lostLocalWitnessIsReplacedWhileTheRemoteWitnessIsUnreachable(int offsetMillis) {
        var fixture = new ScenarioFixture(Durability.LOCAL, new WitnessPolicy(1, 1));
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 3);
        fixture.runForSeconds(2);
        List<SimulatedNode> remoteBidders = addBidders(fixture, "b", 1);
        fixture.cluster.getNetwork().separateNodes(localBidders, remoteBidders);
        fixture.scheduler.runFor(Duration.ofSeconds(3).plusMillis(offsetMillis));
        LedgerStream stream = fixture.findLease(gateway).getStreams().stream()
                .filter(open ->
                        open.getBidder().name().equals(localBidders.getFirst().getName()))
                .findFirst()
                .orElseThrow();

        fixture.cluster
                .getNode(stream.getWitnesses().listAwaited().getFirst().name())
                .getProcess()
                .kill();

        fixture.scheduler.runUntil(
                "the stream has a successor",
                Duration.ofMillis(300),
                () -> fixture.cluster.getLedger().getLeaseTable().findOpenStream(stream.getId()) == null);
    }

    @Test
    void repeatedPacketLossAtTheGatewayDoesNotMarkTheRemoteWitnessAsSlow() {
        var fixture = new ScenarioFixture();
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 3);
        List<SimulatedNode> remoteBidders = addBidders(fixture, "b", 1);
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofMillis(2));

        for (int count = 0; count < 8; count++) {
            Runnable heal = fixture.cluster.getNetwork().separateNodes(List.of(gateway), remoteBidders);
            fixture.scheduler.runFor(Duration.ofMillis(300));
            heal.run();
            fixture.scheduler.runFor(Duration.ofMillis(200));
        }
        // The last retransmission can follow the partition's end by 400 ms. A witness stays slow for 5 s.
        fixture.scheduler.runFor(Duration.ofMillis(500));

        assertBidsSurviveZoneLoss(fixture, gateway, localBidders);
        assertThat(fixture.answers).containsOnly("bid");
    }

    @Test
    void cellWithThreeWitnessesBidsSoonAfterTheOtherZonePauses() {
        var fixture = new ScenarioFixture(Durability.LOCAL, new WitnessPolicy(3, 2));
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        addBidders(fixture, "a", 2);
        fixture.runForSeconds(2);
        List<SimulatedNode> remoteBidders = addBidders(fixture, "b", 3);
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofMillis(2));

        remoteBidders.forEach(bidder -> bidder.getProcess().pauseFor(Duration.ofSeconds(5)));
        fixture.scheduler.runFor(Duration.ofMillis(400));
        fixture.answers.clear();
        fixture.runForSeconds(2);

        assertThat(fixture.answers).containsOnly("bid");
    }

    @Test
    void cellBidsWhileItsOnlyRemoteWitnessIsSlowAndUsesItAgainAfterwards() {
        var fixture = new ScenarioFixture();
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 3);
        SimulatedNode remoteBidder = addBidders(fixture, "b", 1).getFirst();
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofMillis(2));
        pauseRepeatedly(fixture, remoteBidder, 20, Duration.ofMillis(150));
        int startIndex = fixture.answers.size();

        pauseRepeatedly(fixture, remoteBidder, 80, Duration.ofMillis(150));

        assertThat(Set.copyOf(fixture.answers.subList(startIndex, fixture.answers.size())))
                .containsOnly("bid");
        fixture.runForSeconds(6);
        assertBidsSurviveZoneLoss(fixture, gateway, localBidders);
    }

    @ParameterizedTest
    @CsvSource({"BIDDER, 5, 2000", "GATEWAY, 40, 200"})
    void rareWitnessPausesAndGatewayPausesKeepTheRemoteCopy(Role pausedRole, int pauseCount, int periodMillis) {
        var fixture = new ScenarioFixture();
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List<SimulatedNode> localBidders = addBidders(fixture, "a", 3);
        SimulatedNode remoteBidder = addBidders(fixture, "b", 1).getFirst();
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofMillis(2));

        pauseRepeatedly(
                fixture,
                pausedRole == Role.GATEWAY ? gateway : remoteBidder,
                pauseCount,
                Duration.ofMillis(periodMillis));

        assertBidsSurviveZoneLoss(fixture, gateway, localBidders);
    }

    /** Each pause exceeds the deadline of 100 ms. */
    private static void pauseRepeatedly(ScenarioFixture fixture, SimulatedNode node, int pauseCount, Duration period) {
        for (int index = 0; index < pauseCount; index++) {
            node.getProcess().pauseFor(Duration.ofMillis(140));
            fixture.scheduler.runFor(period);
        }
    }

    private static void assertBidsSurviveZoneLoss(
            ScenarioFixture fixture, SimulatedNode gateway, List<SimulatedNode> localBidders) {
        CellLease lease = fixture.findLease(gateway);
        fixture.destroyNodes(List.of(gateway));
        fixture.destroyNodes(localBidders);
        fixture.awaitClose(lease);
        assertThat(fixture.getSpend().spentMicros()).isGreaterThanOrEqualTo(fixture.sumSentMicros());
    }

    private static List<SimulatedNode> addBidders(ScenarioFixture fixture, String zone, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> fixture.cluster.addNode(Role.BIDDER, zone + index, zone))
                .toList();
    }
}
