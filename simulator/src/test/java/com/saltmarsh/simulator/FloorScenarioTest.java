package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand.ForgetLocation;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.BidderProcess;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures and delays stop a stream instead of lowering its copies. The fixture checks the floor at each bid and each dropped offer. */
class FloorScenarioTest {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(2);
    private static final List<String> ZONES = List.of("a", "b", "c");

    private ScenarioFixture fixture = new ScenarioFixture();

    @ParameterizedTest
    @ValueSource(ints = {150, 600, 1800, 8000})
    void lossOfTheGatewaysHostLosesNothingAfterTheOtherHostHasStalled(int stallMillis) {
        SimulatedNode gateway = addGateway("first", "");
        SimulatedNode localBidder = addBidder("first", "");
        SimulatedNode remoteBidder = addBidder("second", "");
        startTraffic();

        remoteBidder.getProcess().pauseFor(Duration.ofMillis(stallMillis));
        fixture.scheduler.runFor(Duration.ofMillis(stallMillis - 1));

        assertLossIsSurvived(gateway, List.of(gateway, localBidder));
    }

    @Test
    void blockedStreamIsNotReadyUntilTheOtherHostReturns() {
        SimulatedNode gateway = addGateway("first", "");
        SimulatedNode localBidder = addBidder("first", "");
        SimulatedNode remoteBidder = addBidder("second", "");
        startTraffic();

        remoteBidder.getProcess().kill();
        fixture.runForSeconds(30);
        assertAnswers("unavailable");
        assertThat(gateway.getProcess().isReady()).isFalse();
        assertThat(localBidder.getProcess().isReady()).isFalse();
        assertThat(countBlockedStreams(gateway)).isOne();

        fixture.cluster.startNode(remoteBidder);
        fixture.scheduler.runFor(Duration.ofMillis(300));
        assertAnswers("bid");
        assertThat(localBidder.getProcess().isReady()).isTrue();
        assertThat(countBlockedStreams(gateway)).isZero();
    }

    /** The budget pays for one of two impressions, whose bid waits while a paused bidder has the second auction of the other. */
    @Test
    void storedBidIsNotSentBelowAFloorThatHasRisenSince() {
        fixture = new ScenarioFixture(Durability.LOCAL, WitnessPolicy.NONE, Duration.ofSeconds(1));
        long price = ScenarioFixture.PRICE;
        fixture.cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(1, price, price, price)));
        SimulatedNode gateway = addGateway("first", "");
        SimulatedNode localBidder = addBidder("first", "");
        fixture.runForSeconds(2);
        fixture.cluster.addObserver(new ClusterObserver() {
            private boolean isSecondHostAdded;

            @Override
            public void onMessageReceived(SimulatedProcess receiver, Message message) {
                if (message instanceof ReplyBatch batch && !batch.replies().isEmpty() && !isSecondHostAdded) {
                    isSecondHostAdded = true;
                    localBidder.getProcess().pauseFor(Duration.ofMillis(600));
                    fixture.scheduler.scheduleAfter(Duration.ofMillis(300).toNanos(), () -> addBidder("second", ""));
                }
            }
        });

        for (int requestIndex = 0; requestIndex < 2; requestIndex++) {
            fixture.cluster.sendRequest(
                    gateway, SyntheticMatcher.createRequest(2, 0, 2, 0), new RecordingCaller(fixture.answers));
            fixture.runForSeconds(2);
        }

        // The money of the voided bid is spent once, by either request.
        assertThat(fixture.answers).containsExactlyInAnyOrder("budget", "bid");
    }

    /** The bids then have two copies, which is the floor. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bidderWithoutWitnessesBidsAndSurvivesTheLossOfOneHost(boolean losesGateway) {
        SimulatedNode gateway = addGateway("gateway-host", "");
        List<SimulatedNode> bidders = addBidders("", 3);
        startTraffic();
        bidders.subList(1, 3).forEach(witness -> witness.getProcess().pauseFor(Duration.ofSeconds(20)));
        fixture.runForSeconds(2);
        assertAnswers("bid");

        if (losesGateway) {
            assertLossIsSurvived(gateway, List.of(gateway));
        } else {
            fixture.destroyNodes(bidders.subList(0, 1));
            fixture.runForSeconds(3);
            fixture.reconcileReceipts();
            assertThat(fixture.getSpend().spentMicros()).isEqualTo(fixture.sumSentMicros());
        }
    }

    /** Money in doubt is never granted again, and quorum durability leaves none. */
    @ParameterizedTest
    @CsvSource({"LOCAL, IN_DOUBT", "QUORUM, CLOSED"})
    void lossOfBothCopiesOverspendsNothing(Durability durability, LeaseState expectedState) {
        fixture = new ScenarioFixture(durability, WitnessPolicy.DEFAULT);
        SimulatedNode gateway = addGateway("gateway-host", "");
        SimulatedNode bidder = addBidder("bidder-host", "");
        startTraffic();
        CellLease lease = fixture.findLease(gateway);

        fixture.destroyNodes(List.of(gateway, bidder));
        fixture.runForSeconds(15);

        assertThat(lease.getState()).isEqualTo(expectedState);
        assertThat(fixture.getSpend().spentMicros() + fixture.getSpend().inDoubtMicros())
                .isGreaterThanOrEqualTo(fixture.sumSentMicros());
    }

    @Test
    void drainOfTheOtherHostLowersTheFloorAndLosesNoRequest() {
        addGateway("first", "");
        addBidder("first", "");
        SimulatedNode remoteBidder = addBidder("second", "");
        startTraffic();

        remoteBidder.getProcess().startDrain();
        fixture.runForSeconds(3);

        assertThat(remoteBidder.isUp()).isFalse();
        assertThat(getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
        assertThat(Set.copyOf(fixture.answers)).containsOnly("bid");
    }

    @Test
    void drainOfTheOtherGatewayLowersTheFloor() {
        addGateway("first", "");
        SimulatedNode otherGateway = addGateway("second", "");
        addBidder("first", "");
        fixture.runForSeconds(3);
        assertThat(getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);

        otherGateway.getProcess().startDrain();
        fixture.runForSeconds(3);

        assertThat(getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
        startTraffic();
        assertAnswers("bid");
    }

    @ParameterizedTest
    @CsvSource({"true, ONE_HOST", "false, TWO_HOSTS"})
    void operatorLowersTheFloorOnlyForAHostThatIsGone(boolean isGone, CopyFloor expectedFloor) {
        addGateway("first", "");
        addBidder("first", "");
        SimulatedNode remoteBidder = addBidder("second", "");
        startTraffic();
        if (isGone) {
            fixture.destroyNodes(List.of(remoteBidder));
        }
        fixture.runForSeconds(3);

        fixture.cluster.getConsensus().proposeCommand(new ForgetLocation(false, "second", Long.MAX_VALUE));
        fixture.runForSeconds(1);

        assertThat(getBidFloor()).isEqualTo(expectedFloor);
        assertAnswers("bid");
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 400", "2, 1, 1800", "2, 1, 6000", "3, 2, 400", "3, 2, 1800", "3, 2, 6000"})
    void lossOfTheGatewaysZoneLosesNothingAfterItsRemoteBiddersWereCutOff(
            int witnessCount, int ackCount, int partitionMillis) {
        fixture = ScenarioFixture.createInThreeZones(new WitnessPolicy(witnessCount, ackCount));
        SimulatedNode gateway = addGateway("gateway-host", "a");
        List<SimulatedNode> remoteBidders = new ArrayList<>(addBidders("b", 1));
        remoteBidders.addAll(addBidders("c", 1));
        fixture.runForSeconds(1);
        addBidders("a", 3);
        startTraffic();

        fixture.cluster.getNetwork().separateNodes(listNodes("a", Role.GATEWAY, Role.BIDDER), remoteBidders);
        fixture.scheduler.runFor(Duration.ofMillis(partitionMillis));

        assertLossIsSurvived(gateway, listNodes("a", Role.values()));
    }

    @Test
    void slowRemoteWitnessesAreNotReplacedByLocalOnes() {
        fixture = ScenarioFixture.createInThreeZones(WitnessPolicy.DEFAULT);
        SimulatedNode gateway = addGateway("gateway-host", "a");
        addBidders("a", 3);
        List<SimulatedNode> remoteBidders = List.of(addBidder("b0", "b"), addBidder("c0", "c"));
        startTraffic();

        for (int count = 0; count < 40; count++) {
            remoteBidders.forEach(bidder -> bidder.getProcess().pauseFor(Duration.ofMillis(140)));
            fixture.scheduler.runFor(Duration.ofMillis(150));
        }

        assertLossIsSurvived(gateway, listNodes("a", Role.values()));
    }

    @Test
    void biddersRetainOffersUpToTheirLimitWhileNoStoreInAnotherZoneWorks() {
        fixture = ScenarioFixture.createInThreeZones(WitnessPolicy.DEFAULT);
        SimulatedNode gateway = addGateway("gateway-host", "a");
        SimulatedNode bidder = addBidder("b0", "b");
        fixture.runForSeconds(2);
        fixture.cluster.getNetwork().separateNodes(List.of(gateway), listNodes("b", Role.WALLET));
        fixture.cluster.getNetwork().separateNodes(List.of(gateway), listNodes("c", Role.WALLET));
        fixture.startTraffic(Duration.ofNanos(50_000));

        fixture.runForSeconds(7);

        assertAnswers("unavailable");
        assertThat(((BidderProcess) bidder.getProcess()).getProtocol().getRetainedOfferCount())
                .isBetween(100_000, 101_000);
        assertThat(countBlockedStreams(gateway)).isOne();
        assertLossIsSurvived(gateway, listNodes("a", Role.values()));
    }

    /** Each cell has bidders in both other zones, so it only replaces witnesses. That needs an election if the zone has the leader, which is in a. */
    @ParameterizedTest
    @CsvSource({"1, 2, a, 700", "1, 2, b, 300", "2, 2, c, 300", "2, 3, a, 700", "3, 4, b, 300", "2, 12, a, 700"})
    void otherCellsBidSoonAfterTheLossOfAZone(
            int gatewaysPerZone, int biddersPerGateway, String lostZone, int timeoutMillis) {
        startThreeZones(gatewaysPerZone, biddersPerGateway);

        fixture.destroyNodes(listNodes(lostZone, Role.values()));
        fixture.scheduler.runFor(Duration.ofMillis(timeoutMillis));
        fixture.answers.clear();
        fixture.runForSeconds(6);

        assertThat(Set.copyOf(fixture.answers)).containsOnly("bid");
        assertThat(getBidFloor()).isEqualTo(CopyFloor.TWO_ZONES);
        fixture.stopTraffic();
        fixture.runForSeconds(1);
        fixture.reconcileReceipts();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void cellsWithOneBidderGetAnotherAfterTheLossOfAZone(String lostZone) {
        startThreeZones(1, 1);

        fixture.destroyNodes(listNodes(lostZone, Role.values()));
        fixture.runForSeconds(3);

        assertAnswers("bid");
    }

    /** The bidder that states no zone meets the floor of its cell, but cannot witness the other bidder of its host. */
    @Test
    void bidderLeavesACellWhoseOnlyOtherZoneIsOnItsOwnHost() {
        fixture = ScenarioFixture.createInThreeZones(WitnessPolicy.DEFAULT);
        ZONES.forEach(zone -> addGateway("gateway-" + zone, zone));
        fixture.runForSeconds(1);
        List<SimulatedNode> bidders = new ArrayList<>();
        for (String hostAndZone : List.of("shared/", "shared/b", "shared/", "third/c", "shared/b", "first/a")) {
            String[] parts = hostAndZone.split("/", -1);
            bidders.add(addBidder(parts[0], parts[1]));
            fixture.runForSeconds(1);
        }
        fixture.runForSeconds(5);

        assertThat(bidders).allMatch(bidder -> bidder.getProcess().isReady());
    }

    private void startThreeZones(int gatewaysPerZone, int biddersPerGateway) {
        fixture = ScenarioFixture.createInThreeZones(WitnessPolicy.DEFAULT);
        ZONES.forEach(zone ->
                IntStream.range(0, gatewaysPerZone).forEach(index -> addGateway("gateway-" + zone + index, zone)));
        ZONES.forEach(zone -> addBidders(zone, gatewaysPerZone * biddersPerGateway));
        fixture.runForSeconds(6);
        startTraffic();
        assertAnswers("bid");
    }

    private void startTraffic() {
        fixture.runForSeconds(2);
        fixture.startTraffic(REQUEST_INTERVAL);
        fixture.runForSeconds(1);
        assertThat(fixture.sumSentMicros()).isPositive();
    }

    private void assertAnswers(String expectedAnswer) {
        int startIndex = fixture.answers.size();
        fixture.runForSeconds(1);
        assertThat(Set.copyOf(fixture.answers.subList(startIndex, fixture.answers.size())))
                .containsOnly(expectedAnswer);
    }

    /** Requires that no money stays in doubt, and that every bid is charged and keeps its receipt. */
    private void assertLossIsSurvived(SimulatedNode gateway, List<SimulatedNode> lostNodes) {
        CellLease lease = fixture.findLease(gateway);
        fixture.destroyNodes(lostNodes);
        fixture.awaitClose(lease);
        assertThat(fixture.getSpend().spentMicros()).isGreaterThanOrEqualTo(fixture.sumSentMicros());
    }

    private CopyFloor getBidFloor() {
        return fixture.cluster.getLedger().getTopology().getBidFloor();
    }

    private static int countBlockedStreams(SimulatedNode gateway) {
        return ((GatewayProcess) gateway.getProcess()).getProtocol().getStatus().blockedStreamCount();
    }

    private List<SimulatedNode> listNodes(String zone, Role... roles) {
        return fixture.cluster.listNodes().stream()
                .filter(node ->
                        node.getLocation().zone().equals(zone) && List.of(roles).contains(node.getRole()))
                .toList();
    }

    private SimulatedNode addGateway(String hostId, String zone) {
        return fixture.cluster.addNode(Role.GATEWAY, hostId, zone);
    }

    private SimulatedNode addBidder(String hostId, String zone) {
        return fixture.cluster.addNode(Role.BIDDER, hostId, zone);
    }

    private List<SimulatedNode> addBidders(String zone, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> addBidder("bidder-" + zone + index, zone))
                .toList();
    }
}
