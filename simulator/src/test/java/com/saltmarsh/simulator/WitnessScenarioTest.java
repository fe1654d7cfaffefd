package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteOffLease;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.check.DurabilityChecker;
import com.saltmarsh.simulator.check.FloorChecker;
import com.saltmarsh.simulator.check.LeaseChecker;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.BidderProcess;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.MessageCounter;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedDisk;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.IgnoringCaller;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import com.saltmarsh.simulator.fleet.Fleet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The counterexamples of the witness model, and the races of a successor stream. The cell has one bidder on each host,
 * and the oldest takes the requests. The simulator's checkers run throughout.
 */
class WitnessScenarioTest {
    private static final long PRICE = 1000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Scheduler scheduler = new Scheduler(1);
    private final List<String> answers = new ArrayList<>();
    private Timeouts timeouts = Timeouts.DEFAULT;
    private SimulatedCluster cluster;
    private DurabilityChecker receiptChecker;
    private SimulatedNode gateway;
    private SimulatedNode bidder;
    private CellLease lease;

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "2, 1, 0", "2, 2, 1", "3, 2, 0", "3, 2, 1"})
    void witnessesChargeAnOfferOnceWhenItsGatewayAndBidderAreDestroyed(
            int witnessCount, int ackCount, int lostWitnessCount) {
        startCluster(new WitnessPolicy(witnessCount, ackCount), 4);
        sendBid();
        listWitnesses()
                .subList(0, lostWitnessCount)
                .forEach(witness -> witness.getProcess().cutPower());
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
        assertThat(cluster.getLedger().getRecoveredReceipts()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 2", "2, 1, 3", "3, 2, 4"})
    void delayedWitnessesAreNotRemovedWithoutAReplacement(int witnessCount, int ackCount, int bidderCount) {
        startCluster(new WitnessPolicy(witnessCount, ackCount), bidderCount);
        destroyGatewayAndBidderAfterSilence(Duration.ofMillis(600));
    }

    @ParameterizedTest
    @CsvSource({"true, 300", "false, 3300"})
    void lastBidderOfACellResumesBidding(boolean isWitnessKilled, int timeoutMillis) {
        startCluster(WitnessPolicy.DEFAULT, 2);
        if (isWitnessKilled) {
            listWitnesses().getFirst().getProcess().kill();
        } else {
            separateNodes(List.of(gateway), listWitnesses());
        }
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofMillis(timeoutMillis));
        answers.clear();

        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(answers).containsOnly("bid");
    }

    @Test
    void bidderRelaysTheAcknowledgementsOfAWitnessThatCannotReachTheGateway() {
        startCluster(WitnessPolicy.DEFAULT, 2);
        separateNodes(List.of(gateway), listWitnesses());

        destroyGatewayAndBidderAfterTraffic(Duration.ofMillis(800));

        // The gateway probes the witness 20 to 30 ms after the first missing acknowledgement.
        assertThat(answers.subList(4, 75)).containsOnly("bid");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60, 200})
    void firstBidderOfACellWaitsForAWitnessThatJoinsLater(int joinDelayMillis) {
        startCluster(WitnessPolicy.DEFAULT, 2);
        List<SimulatedNode> witnesses = listWitnesses();
        cluster.listNodes(Role.BIDDER).forEach(node -> node.getProcess().kill());
        scheduler.runFor(Duration.ofSeconds(3));
        cluster.startNode(bidder);
        scheduler.scheduleAfter(joinDelayMillis * 1_000_000L, () -> witnesses.forEach(cluster::startNode));

        scheduler.runUntil("the gateway is ready", TIMEOUT, gateway.getProcess()::isReady);
        sendBid();
        destroyGatewayAndBidder();

        awaitClose();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 12})
    void addedGatewaySendsNoBidWithoutAWitness(int bidderCount) {
        startCluster(WitnessPolicy.DEFAULT, bidderCount);
        gateway = cluster.addNode(Role.GATEWAY, "other-gateway-host");
        List<Integer> witnessCounts = new ArrayList<>();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess sender, Caller.Bid bid) {
                witnessCounts.add(cluster.getLedger()
                        .getLeaseTable()
                        .findOpenStream(bid.receipt().streamId())
                        .getWitnesses()
                        .listAwaited()
                        .size());
            }
        });
        scheduler.scheduleEvery(Duration.ofMillis(2), this::sendRequest);

        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(witnessCounts).isNotEmpty().doesNotContain(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15, 30, 45})
    void bidderWaitsForAWitnessWhoseConnectionWasReset(int offsetMillis) {
        startCluster(WitnessPolicy.DEFAULT, 2);
        scheduler.runFor(Duration.ofMillis(offsetMillis));
        listWitnesses().getFirst().getProcess().listConnections().stream()
                .filter(connection -> connection.getRemoteNode().equals(gateway))
                .forEach(connection -> connection.abandon(true));
        scheduler.runFor(Duration.ofMillis(1));

        scheduler.runUntil("the gateway is ready", TIMEOUT, gateway.getProcess()::isReady);
        sendBid();
        destroyGatewayAndBidder();

        awaitClose();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void witnessesAreUsedAgainSoonAfterTheirLinksReturn(int bidderCount) {
        startCluster(WitnessPolicy.DEFAULT, bidderCount);
        List<SimulatedNode> bidders = cluster.listNodes(Role.BIDDER);
        Runnable heal = separateNodes(bidders, bidders);
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(2));
        heal.run();

        destroyGatewayAndBidderAfterTraffic(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffBidderStaysIdleAfterItsRestartOrAPauseOfAWitness(boolean restarts) {
        startCluster(WitnessPolicy.DEFAULT, 3);
        List<SimulatedNode> witnesses = listWitnesses();
        Runnable heal = separateNodes(List.of(bidder), witnesses);
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(3));
        if (restarts) {
            bidder.getProcess().kill();
            cluster.startNode(bidder);
        } else {
            witnesses.getFirst().getProcess().pauseFor(Duration.ofMillis(300));
        }
        scheduler.runFor(Duration.ofSeconds(4));
        answers.clear();
        scheduler.runFor(Duration.ofSeconds(8));
        assertThat(answers).containsOnly("bid");

        destroyGatewayAndBidder();
        heal.run();

        awaitClose();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffBidderStaysIdleWhileItIsTheOnlyWitnessOfTheOther(boolean pausesOtherBidder) {
        startCluster(WitnessPolicy.DEFAULT, 2);
        SimulatedNode otherBidder = listWitnesses().getFirst();
        dropConnectionsToBidder();
        bidder.getProcess().kill();
        cluster.startNode(bidder);
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(3));
        if (pausesOtherBidder) {
            otherBidder.getProcess().pauseFor(Duration.ofMillis(300));
        }
        scheduler.runFor(Duration.ofSeconds(4));
        answers.clear();
        scheduler.runFor(Duration.ofSeconds(8));
        assertThat(answers).containsOnly("bid");

        destroyGatewayAndBidder();

        awaitClose();
    }

    @Test
    void bidderKeepsItsOnlyWitnessWhileThatRejoins() {
        startCluster(WitnessPolicy.DEFAULT, 2);
        SimulatedNode otherBidder = listWitnesses().getFirst();
        dropConnectionsToBidder();
        bidder.getProcess().kill();
        cluster.startNode(bidder);
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(3));
        otherBidder.getProcess().pauseFor(Duration.ofMillis(300));

        for (int millis = 0; millis < 4000; millis++) {
            scheduler.runFor(Duration.ofMillis(1));
            assertThat(lease.getStreams())
                    .filteredOn(stream -> stream.getBidder().name().equals(otherBidder.getName()))
                    .allSatisfy(stream ->
                            assertThat(stream.getWitnesses().listAwaited()).isNotEmpty());
        }
        assertThat(countBids()).isGreaterThan(answers.size() * 95L / 100);
    }

    /** The search of that many hosts outlasts the time for which a host counts as unreachable. */
    @ParameterizedTest
    @ValueSource(ints = {4, 30})
    void bidderWithoutWitnessesRejoinsIfItReachesNoneOfManyHosts(int hostCount) {
        startCluster(WitnessPolicy.DEFAULT, 1);
        dropConnectionsToBidder();
        for (int index = 1; index <= hostCount; index++) {
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(15));

        destroyGatewayAndBidder();

        awaitClose();
    }

    /** New connections to {@link #bidder} time out, while those that it opens work. */
    private void dropConnectionsToBidder() {
        SimulatedNode offlineNode = cluster.addNode(Role.BIDDER, "offline-host");
        offlineNode.getProcess().cutPower();
        cluster.getNetwork().setResolver((_, target) -> target.equals(bidder) ? offlineNode : target);
    }

    @Test
    void idleBidderBecomesReadyAfterItsLinksReturn() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        Runnable heal = separateNodes(List.of(bidder), listWitnesses());
        bidder.getProcess().kill();
        cluster.startNode(bidder);
        scheduler.runFor(Duration.ofSeconds(3));
        assertThat(bidder.getProcess().isReady()).isFalse();

        heal.run();

        scheduler.runUntil("the bidder is ready", TIMEOUT, bidder.getProcess()::isReady);
    }

    @Test
    void bidderThatReachesNoWitnessSendsNoBidWhileOthersHaveWitnesses() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        Runnable heal = separateNodes(List.of(bidder), listWitnesses());
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(3));
        answers.clear();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(answers).containsOnly("bid");

        destroyGatewayAndBidder();
        heal.run();

        awaitClose();
    }

    private void destroyGatewayAndBidderAfterSilence(Duration witnessSilence) {
        separateNodes(List.of(gateway), listWitnesses());
        destroyGatewayAndBidderAfterTraffic(witnessSilence);
    }

    private void destroyGatewayAndBidderAfterTraffic(Duration duration) {
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(duration);
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(getSpend().spentMicros()).isGreaterThanOrEqualTo(countBids() * PRICE);
    }

    @Test
    void witnessThatMissedABidCannotCloseItsStreamAlone() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        List<SimulatedNode> witnesses = listWitnesses();
        separateNodes(List.of(bidder), witnesses.subList(0, 1));
        sendBid();
        Runnable heal = cluster.getNetwork().isolateNodes(witnesses.subList(1, 2));
        destroyGatewayAndBidder();
        scheduler.runFor(TIMEOUT);
        assertThat(lease.getState()).isEqualTo(LeaseState.IN_DOUBT);

        heal.run();
        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
    }

    @Test
    void witnessThatReturnsAfterAWriteOffDeliversItsOffers() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        List<SimulatedNode> witnesses = listWitnesses();
        separateNodes(List.of(bidder), witnesses.subList(0, 1));
        sendBid();
        Runnable heal = cluster.getNetwork().isolateNodes(witnesses.subList(1, 2));
        destroyGatewayAndBidder();
        scheduler.runFor(timeouts.leaseTtl().plus(TIMEOUT));
        cluster.getConsensus()
                .proposeCommand(
                        new WriteOffLease(lease.getId(), cluster.getLedger().computeWriteOffMicros(lease)));
        scheduler.runUntil("the lease is closed", TIMEOUT, () -> lease.getState() == LeaseState.CLOSED);
        long spentMicros = getSpend().spentMicros();

        heal.run();
        scheduler.runUntil("the copy is released", TIMEOUT, () -> countWitnessedOffers(witnesses.getLast()) == 0);
        assertThat(cluster.getLedger().getRecoveredReceipts())
                .filteredOn(recovered -> recovered.kind() == Kind.PRESUMED)
                .hasSize(1);
        assertThat(getSpend().spentMicros()).isEqualTo(spentMicros);
    }

    @Test
    void restartedWitnessCannotReportForItsPredecessor() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        List<SimulatedNode> witnesses = listWitnesses();
        separateNodes(List.of(bidder), witnesses.subList(0, 1));
        sendBid();
        destroyGatewayAndBidder();
        witnesses.getLast().getProcess().kill();
        cluster.startNode(witnesses.getLast());

        scheduler.runFor(TIMEOUT);
        assertThat(lease.getState()).isEqualTo(LeaseState.IN_DOUBT);
    }

    @Test
    void witnessAcknowledgesNothingAfterItsReport() {
        startCluster(new WitnessPolicy(1, 1), 2);
        cluster.addNode(Role.GATEWAY, "other-gateway-host");
        SimulatedNode witness = listWitnesses().getFirst();
        separateNodes(List.of(bidder, gateway), cluster.listNodes(Role.WALLET));
        // The witness gets the requests for its own stream and for its copy together, and still has a gateway.
        Runnable heal = cluster.getNetwork()
                .addPartition((source, destination) -> source.getRole() == Role.WALLET && destination.equals(witness));
        scheduler.runFor(Duration.ofMillis(1200));
        assertThat(lease.getState()).isEqualTo(LeaseState.FENCED);
        heal.run();
        scheduler.scheduleEvery(Duration.ofMillis(1), this::sendRequest);

        awaitClose();
        long bidCount = countBids();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(countBids()).isEqualTo(bidCount).isPositive();
        assertThat(getSpend().spentMicros()).isGreaterThanOrEqualTo(bidCount * PRICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedWitnessesStillCloseTheOffersThatTheyAcknowledged(boolean drains) {
        startCluster(new WitnessPolicy(1, 1), 3);
        SimulatedNode oldWitness = listWitnesses().getFirst();
        long oldStreamId = findBiddingStream().getId();
        sendBidWithoutBackup();
        if (drains) {
            oldWitness.getProcess().startDrain();
        } else {
            oldWitness.getProcess().pauseFor(Duration.ofMillis(300));
        }
        scheduler.runUntil(
                "the bidder has switched", TIMEOUT, () -> findBiddingStream().getId() != oldStreamId);
        scheduler.runFor(Duration.ofMillis(300));
        sendBid();
        assertThat(oldWitness.isUp()).isTrue();
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(cluster.getLedger()
                        .getLeaseTable()
                        .findClosedStream(oldStreamId)
                        .closer())
                .isEqualTo(Closer.WITNESSES);
        assertThat(getSpend().spentMicros()).isEqualTo(2 * PRICE);
        if (!drains) {
            oldWitness.getProcess().startDrain();
        }
        scheduler.runUntil("the old witness has drained", TIMEOUT, () -> !oldWitness.isUp());
    }

    @Test
    void chargedBidWithoutABackupKeepsItsReceipt() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        sendBidWithoutBackup();
        Runnable heal = separateNodes(List.of(bidder), listWitnesses());
        scheduler.runFor(Duration.ofMillis(200));
        assertThat(getSpend().spentMicros()).as("no witness has the outcome").isZero();
        heal.run();
        scheduler.runUntil("the bid is charged", TIMEOUT, () -> getSpend().spentMicros() == PRICE);
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
        assertThat(cluster.getLedger().getRecoveredReceipts())
                .extracting(RecoveredReceipt::kind)
                .containsExactly(Kind.CONFIRMED);
    }

    @Test
    void outcomeThatOneWitnessKnowsIsNotPresumed() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        separateNodes(List.of(gateway), cluster.listNodes(Role.WALLET));
        sendBid();
        gateway.getDisk().stallUntil(Long.MAX_VALUE / 2);
        sendRequest();
        scheduler.runFor(Duration.ofMillis(3));
        separateNodes(List.of(bidder), listWitnesses().subList(0, 1));
        // This request makes the second witness active.
        sendRequest();
        scheduler.runFor(Duration.ofMillis(200));
        assertThat(answers).containsExactly("bid", "timeout", "timeout");
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
        assertThat(getSpend().presumedMicros()).isZero();
    }

    @Test
    void deposedLeaderDoesNotReleaseASuccessorThatItNeverCommitted() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        SimulatedNode deposed = cluster.getConsensus().getLeaderNode();
        List<SimulatedNode> otherReplicas = cluster.listNodes(Role.WALLET).stream()
                .filter(node -> !node.equals(deposed))
                .toList();
        separateNodes(List.of(deposed, bidder), otherReplicas);
        cluster.getConsensus().electLeader();
        long oldStreamId = findBiddingStream().getId();
        listWitnesses().getFirst().getProcess().kill();
        scheduler.runFor(Duration.ofMillis(200));

        assertThat(findBiddingStream().getId()).isGreaterThan(oldStreamId);
        assertThat(bidder.getProcess().isReady()).isTrue();
    }

    @Test
    void bidderRefusesADelayedSwitchToASuccessorThatItHasReported() {
        timeouts = new Timeouts(timeouts.leaseTtl(), timeouts.fenceTimeout(), TIMEOUT);
        startCluster(WitnessPolicy.DEFAULT, 1);
        bidder.getProcess().kill();
        List<SimulatedNode> wallets = cluster.listNodes(Role.WALLET);
        List<Runnable> heals = new ArrayList<>();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onMessageSent(SimulatedProcess sender, Message message) {
                if (message instanceof StreamSwitch && heals.isEmpty()) {
                    heals.add(separateNodes(List.of(gateway), List.of(bidder)));
                    separateNodes(List.of(gateway), wallets);
                } else if (message instanceof RecoveryReport) {
                    cluster.getNetwork()
                            .addPartition(
                                    (source, destination) -> wallets.contains(source) && destination.equals(bidder));
                }
            }
        });
        cluster.startNode(bidder);
        scheduler.runUntil("the switch is delayed", TIMEOUT, () -> !heals.isEmpty());
        cluster.addNode(Role.GATEWAY, "other-gateway-host");
        awaitClose();
        heals.getFirst().run();
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(answers).containsOnly("unavailable");
    }

    @Test
    void restartedBidderDoesNotReleaseTheCopyOfItsPredecessorsStream() {
        startCluster(new WitnessPolicy(1, 1), 2);
        SimulatedNode witness = listWitnesses().getFirst();
        Runnable heal = separateNodes(List.of(gateway, witness), cluster.listNodes(Role.WALLET));
        sendBid();
        bidder.getProcess().kill();
        SimulatedNode otherGateway = cluster.addNode(Role.GATEWAY, "other-gateway-host");
        cluster.startNode(bidder);
        scheduler.runUntil("the other cell is ready", TIMEOUT, otherGateway.getProcess()::isReady);
        cluster.sendRequest(otherGateway, SyntheticMatcher.createRequest(1, 0, 1, 0), new IgnoringCaller());
        scheduler.runFor(Duration.ofSeconds(1));
        gateway.getProcess().cutPower();
        heal.run();

        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(2 * PRICE);
    }

    @Test
    void witnessReleasesItsCopyAfterItsConnectionBecomesHalfOpen() {
        startCluster(new WitnessPolicy(1, 1), 2);
        SimulatedNode witness = listWitnesses().getFirst();
        sendBid();
        scheduler.runFor(Duration.ofMillis(1));
        Runnable heal = separateNodes(List.of(gateway), cluster.listNodes(Role.WALLET));
        scheduler.runFor(Duration.ofMillis(150));
        assertThat(countWitnessedOffers(witness)).isOne();
        abandonConnections(bidder, witness);
        heal.run();

        scheduler.runUntil("the witness has released its copy", TIMEOUT, () -> countWitnessedOffers(witness) == 0);
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
    }

    @Test
    void witnessKeepsAnUnreleasedOfferWhenItRedialsASilentBidder() {
        startCluster(new WitnessPolicy(1, 1), 2);
        SimulatedNode witness = listWitnesses().getFirst();
        sendBidWithoutBackup();
        var received = new MessageCounter(Role.BIDDER);
        cluster.addObserver(received);
        scheduler.runFor(Duration.ofSeconds(3));
        assertThat(received.getCounts().get("CopyRequest")).isEqualTo(1);
        assertThat(countWitnessedOffers(witness)).isOne();
        destroyGatewayAndBidder();

        awaitClose();
        assertThat(getSpend().spentMicros()).isEqualTo(PRICE);
    }

    @Test
    void cellBidsWithoutWitnessesWhileItsBiddersCannotReachEachOther() {
        startCluster(WitnessPolicy.DEFAULT, 5);
        List<SimulatedNode> bidders = cluster.listNodes(Role.BIDDER);
        Runnable heal = separateNodes(bidders, bidders);
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);
        scheduler.runFor(Duration.ofSeconds(2));
        answers.clear();
        scheduler.runFor(Duration.ofSeconds(12));
        assertThat(answers).containsOnly("bid");
        assertThat(countDegradedStreams()).isPositive();

        heal.run();
        scheduler.runUntil(
                "every stream has its witnesses", TIMEOUT.multipliedBy(2), () -> countDegradedStreams() == 0);
    }

    @Test
    void drainOfEveryWitnessLosesNoRequest() {
        startCluster(WitnessPolicy.DEFAULT, 4);
        scheduler.scheduleEvery(Duration.ofNanos(200_000), this::sendRequest);
        List<SimulatedNode> witnesses = listWitnesses();
        witnesses.forEach(witness -> witness.getProcess().startDrain());

        scheduler.runUntil(
                "the witnesses have exited", TIMEOUT, () -> witnesses.stream().noneMatch(SimulatedNode::isUp));
        assertThat(answers).containsOnly("bid");
    }

    @Test
    void cellKeepsBiddingThroughAnElectionAndTheLossOfAWitness() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        cluster.getConsensus().getLeaderNode().getProcess().kill();
        listWitnesses().getFirst().getProcess().kill();
        scheduler.scheduleEvery(Duration.ofMillis(10), this::sendRequest);

        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(answers).containsOnly("bid");
    }

    @ParameterizedTest
    @CsvSource({"true, 3", "false, 8"})
    void flappingGatewayGetsNoBiddersWhileAnotherCellCanTakeThem(boolean hasOtherGateway, int expectedReadyCount) {
        startCluster(WitnessPolicy.DEFAULT, 4);
        if (hasOtherGateway) {
            cluster.addNode(Role.GATEWAY, "other-gateway-host");
        }
        int readyCount = 0;
        for (int flap = 0; flap < 8; flap++) {
            scheduler.runFor(Duration.ofSeconds(3));
            readyCount += gateway.getProcess().isReady() ? 1 : 0;
            gateway.getProcess().pauseFor(Duration.ofMillis(1500));
        }

        assertThat(readyCount).isEqualTo(expectedReadyCount);
        scheduler.runUntil(
                "the gateway bids again",
                Duration.ofSeconds(12),
                () -> !gateway.getProcess().isPaused() && gateway.getProcess().isReady());
    }

    @Test
    void onlyOneWitnessGetsCopiesUntilItIsLate() {
        startCluster(WitnessPolicy.DEFAULT, 3);
        var received = new MessageCounter(Role.BIDDER);
        cluster.addObserver(received);
        for (int count = 0; count < 100; count++) {
            sendBid();
        }
        assertThat(received.getCounts().get("OfferCopy")).isEqualTo(100);

        listWitnesses().getFirst().getProcess().pauseFor(Duration.ofMillis(80));
        scheduler.scheduleEvery(Duration.ofMillis(1), this::sendRequest);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(answers).containsOnly("bid");
    }

    @Test
    void cellOnOneHostBidsWithoutWitnesses() {
        startCluster(WitnessPolicy.DEFAULT, 1);
        cluster.addNode(Role.BIDDER, "bidder-host-0");
        cluster.addNode(Role.BIDDER, "gateway-host");
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(listWitnesses()).isEmpty();
        assertThat(countDegradedStreams()).isEqualTo(2);
        sendBid();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyCellBidsWithin300MillisAfterAQuarterOfTheBiddersPause(boolean failsWholeHosts) {
        for (long seed = 1; seed <= 3; seed++) {
            assertThat(new Fleet(seed, 8, WitnessPolicy.DEFAULT)
                            .failQuarter(process -> process.pauseFor(TIMEOUT), failsWholeHosts))
                    .as("seed=%d", seed)
                    .isLessThan(Duration.ofMillis(300));
        }
    }

    private void startCluster(WitnessPolicy policy, int bidderCount) {
        var latencies = new Latencies(_ -> 200_000, _ -> 1_000_000, _ -> 1_000_000, _ -> 0);
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        3,
                        Durability.LOCAL,
                        GrantMode.MEMORY,
                        Duration.ofMillis(10),
                        timeouts,
                        latencies,
                        _ -> new SyntheticMatcher(),
                        true,
                        policy));
        receiptChecker = new DurabilityChecker(cluster);
        List.of(
                        new MoneyChecker(cluster),
                        new LeaseChecker(Timeouts.DEFAULT),
                        receiptChecker,
                        new FloorChecker(cluster))
                .forEach(cluster::addObserver);
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000 * PRICE, PRICE, PRICE)));
        gateway = cluster.addNode(Role.GATEWAY, "gateway-host");
        for (int index = 0; index < bidderCount; index++) {
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
            scheduler.runFor(Duration.ofMillis(200));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        bidder = cluster.listNodes(Role.BIDDER).getFirst();
        lease = cluster.getLedger().getLeaseTable().getLeases().iterator().next();
    }

    private LedgerStream findBiddingStream() {
        return lease.getStreams().stream()
                .filter(stream -> stream.getBidder().name().equals(bidder.getName()))
                .toList()
                .getLast();
    }

    private List<SimulatedNode> listWitnesses() {
        return findBiddingStream().getWitnesses().listAwaited().stream()
                .map(witness -> cluster.getNode(witness.name()))
                .toList();
    }

    private Runnable separateNodes(List<SimulatedNode> side, List<SimulatedNode> otherSide) {
        return cluster.getNetwork().separateNodes(side, otherSide);
    }

    /** Closes the ends at {@code localNode} without notifying {@code remoteNode}. */
    private static void abandonConnections(SimulatedNode localNode, SimulatedNode remoteNode) {
        localNode.getProcess().listConnections().stream()
                .filter(connection -> connection.getRemoteNode().equals(remoteNode))
                .forEach(connection -> connection.abandon(false));
    }

    private static int countWitnessedOffers(SimulatedNode witness) {
        return ((BidderProcess) witness.getProcess()).getProtocol().getWitnessedOfferCount();
    }

    /** With one gateway, a replica holds the backup. Its first write hangs, and so do all that follow. */
    private void sendBidWithoutBackup() {
        cluster.listNodes(Role.WALLET).forEach(node -> node.getDisk().setMaxExtraDelay(Duration.ofDays(1)));
        sendBid();
        cluster.listNodes(Role.WALLET).forEach(node -> node.getDisk().setMaxExtraDelay(Duration.ZERO));
    }

    private void destroyGatewayAndBidder() {
        List.of(gateway, bidder).forEach(node -> node.getProcess().cutPower());
        gateway.getDisk().restoreImage(SimulatedDisk.Image.EMPTY);
    }

    private void awaitClose() {
        scheduler.runUntil("the lease is closed", TIMEOUT, () -> lease.getState() == LeaseState.CLOSED);
        receiptChecker.reconcileReceipts();
    }

    /** Returns as the bid is sent, before any other node has its outcome. */
    private void sendBid() {
        int answerCount = answers.size();
        sendRequest();
        while (answers.size() == answerCount) {
            scheduler.runFor(Duration.ofNanos(10_000));
        }
        assertThat(answers.getLast()).isEqualTo("bid");
    }

    private void sendRequest() {
        cluster.sendRequest(gateway, SyntheticMatcher.createRequest(1, 0, 1, 0), new RecordingCaller(answers));
    }

    private long countBids() {
        return answers.stream().filter("bid"::equals).count();
    }

    private int countDegradedStreams() {
        return ((GatewayProcess) gateway.getProcess()).getProtocol().getStatus().degradedStreamCount();
    }

    private SpendReport getSpend() {
        return cluster.getLedger().getSpendReport(0, scheduler.getEpochMillis());
    }
}
