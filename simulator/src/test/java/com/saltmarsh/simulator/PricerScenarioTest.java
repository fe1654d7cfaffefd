package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.CellStatus;
import com.saltmarsh.protocol.cell.EmbeddedState;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.BidderProcess;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Latencies.Distribution;
import com.saltmarsh.simulator.cluster.PricerModel;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routing and admission for auctions that take time, at the default deadline and with Poisson arrivals. */
class PricerScenarioTest {
    private static final String PRICER_NAME = "model";

    private final Scheduler scheduler = new Scheduler(1);
    private final Map<SimulatedNode, Long> workMicrosByBidder = new HashMap<>();
    private final Set<SimulatedNode> throwingBidders = new HashSet<>();
    private final List<String> answers = new ArrayList<>();
    private final List<SimulatedNode> bidders = new ArrayList<>();
    private long workMicros = 300;
    private Distribution network = Distribution.createUniform(50, 150);
    private final SimulatedCluster cluster = new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                    1,
                    Durability.LOCAL,
                    GrantMode.MEMORY,
                    Duration.ofMillis(10),
                    Timeouts.DEFAULT,
                    new Latencies(
                            random -> network.sampleNanos(random),
                            Distribution.createUniform(300, 1000),
                            _ -> 1_000_000,
                            _ -> 10_000),
                    _ -> new SyntheticMatcher(),
                    false,
                    WitnessPolicy.DEFAULT,
                    /* embedsBidder= */ true));
    private SimulatedNode gateway;

    @ParameterizedTest
    @CsvSource({"4, 100", "16, 100", "8, 1500"})
    void biddersShareSeventyPercentOfTheirCapacityEvenly(int bidderCount, int hopMicros) {
        network = Distribution.createUniform(hopMicros / 2, hopMicros * 3 / 2);
        startCluster(bidderCount);
        sendTraffic(0.7 * bidderCount, 500);

        LongSummaryStatistics counts =
                Arrays.stream(sendTraffic(0.7 * bidderCount, 1000)).summaryStatistics();

        assertThat(computeBidShare()).isGreaterThan(0.995);
        assertThat((double) counts.getMax()).isLessThan(1.15 * counts.getAverage());
    }

    @ParameterizedTest
    @CsvSource({"300, 4", "3000, 4", "30, 1"})
    void threefoldOverloadKeepsTheBiddersBusyAndRefusesTheRest(long newWorkMicros, int bidderCount) {
        workMicros = newWorkMicros;
        startCluster(bidderCount);
        sendTraffic(3 * bidderCount, 500);

        sendTraffic(3 * bidderCount, 500);

        assertThat(computeBidShare()).isGreaterThan(0.95 / 3);
        assertThat(Collections.frequency(answers, "timeout")).isLessThan(answers.size() / 100);
        sendTraffic(0.3 * bidderCount, 100);
        sendTraffic(0.3 * bidderCount, 300);
        assertThat(answers).doesNotContain("overload");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.45})
    void suddenTrafficSpreadsBeforeARequestIsLate(double earlierLoad) {
        workMicros = 800;
        network = Distribution.createUniform(900, 1100);
        startCluster(12);
        if (earlierLoad > 0) {
            sendTraffic(earlierLoad, 1000);
        }

        sendTraffic(6, 300);

        assertThat(answers).containsOnly("bid");
    }

    /** The typical answer takes over 7 ms, and no thread is busy. */
    @Test
    void slowNetworkCausesNoRefusalAtAHighRate() {
        workMicros = 10;
        network = random -> (long) (2_200_000 + 400_000 * random.nextExponential());
        startCluster(4);
        sendTraffic(0.01, 100);

        sendTraffic(0.3, 1000);

        assertThat(answers).doesNotContain("overload");
    }

    @Test
    void embeddedBiddersBatchesOverlapOnASlowNetwork() {
        network = _ -> 1_500_000;
        startCluster(3);
        cluster.setPricer("");
        scheduler.runFor(Duration.ofSeconds(1));
        var copyCount = new AtomicInteger();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onMessageReceived(SimulatedProcess receiver, Message message) {
                if (message instanceof OfferCopy && receiver.getNode().equals(bidders.getFirst())) {
                    copyCount.incrementAndGet();
                }
            }
        });

        sendTraffic(3, 1000);

        assertThat(answers).containsOnly("bid");
        assertThat(copyCount).hasValueBetween(1400, 2100);
    }

    @Test
    void lightLoadStaysOnOneBidderThroughAShortPause() {
        workMicros = 10;
        startCluster(4);
        sendTraffic(0.45, 600);

        bidders.getFirst().getProcess().pauseFor(Duration.ofMillis(3));

        assertThat(Arrays.stream(sendTraffic(0.45, 100)).filter(count -> count > 0))
                .hasSize(1);
    }

    @Test
    void requestsAvoidTheBidderThatHasALargeRequest() {
        workMicros = 50;
        startCluster(2);
        sendTraffic(0.1, 100);
        long[] before = countRequests();

        sendRequest(256 << 10);
        sendRequest(16);
        scheduler.runFor(Duration.ofMillis(10));

        assertThat(countRequests()).containsExactly(before[0] + 1, before[1] + 1);
    }

    @Test
    void newBidderGetsItsShareWithoutLateAnswersWhileItsCodeIsCold() {
        startCluster(4);
        sendTraffic(2.5, 500);
        SimulatedNode newBidder = addBidder();

        for (long coldMicros = 20_000; coldMicros > workMicros; coldMicros /= 2) {
            workMicrosByBidder.put(newBidder, coldMicros);
            sendTraffic(2.5, 300);
            assertThat(computeBidShare()).isGreaterThan(0.998);
        }
        workMicrosByBidder.clear();
        sendTraffic(2.5, 2000);

        assertThat(sendTraffic(2.5, 500)[4]).isGreaterThan(answers.size() / 5 * 8 / 10);
    }

    @Test
    void slowBidderGetsFewerRequests() {
        startCluster(4);
        workMicrosByBidder.put(bidders.getFirst(), 3 * workMicros);
        sendTraffic(2, 500);

        long[] counts = sendTraffic(2, 1000);

        assertThat(answers).containsOnly("bid");
        assertThat(counts[0]).isBetween(counts[1] / 20, counts[1] / 2);
    }

    @ParameterizedTest
    @CsvSource({"throw, 2", "hang, 2", "throw, 0.2", "hang, 0.2"})
    void faultyPricerCostsFewRequestsAndGetsTrafficAgainAfterwards(String fault, double load) {
        startCluster(4);
        sendTraffic(load, 500);
        SimulatedNode faulty = bidders.getFirst();
        if (fault.equals("throw")) {
            throwingBidders.add(faulty);
        }
        workMicrosByBidder.put(faulty, fault.equals("throw") ? 5L : 2_000_000L);

        sendTraffic(load, 1900);

        assertThat(computeBidShare()).isGreaterThan(0.99);
        throwingBidders.clear();
        workMicrosByBidder.clear();
        sendTraffic(load, 5000);
        assertThat(sendTraffic(load, 500)[0]).isGreaterThan(answers.size() / 8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfAQuarterOfTheBiddersCostsUnderATenthOfASecond(boolean isKilled) {
        startCluster(8);
        sendTraffic(4, 500);

        for (SimulatedNode bidder : bidders.subList(0, 2)) {
            if (isKilled) {
                bidder.getProcess().kill();
            } else {
                bidder.getProcess().pauseFor(Duration.ofSeconds(20));
            }
        }
        sendTraffic(4, 2000);

        assertThat(computeBidShare()).isGreaterThan(1 - 0.1 / 2);
    }

    @ParameterizedTest
    @CsvSource({"0.1, 3", "3, 6", "8, 16"})
    void requiredBidderCountFollowsTheOfferedLoad(double load, double expectedCount) {
        startCluster(4);

        sendTraffic(load, 3000);

        assertThat(getCellStatus().requiredBidderCount()).isBetween(0.85 * expectedCount, 1.1 * expectedCount);
    }

    @Test
    void onlyBiddersWithTheClustersPricerGetRequests() {
        startCluster(1);
        cluster.setPricerFactory(_ -> new PricerModel("other", () -> 0, _ -> {}));
        addBidder();
        cluster.setPricerFactory(_ -> null);
        addBidder();
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(sendTraffic(2, 200)).endsWith(0, 0);
        assertThat(getCellStatus().lackingPricerCount()).isEqualTo(2);
        assertThat(getGateway().getProtocol().getEmbeddedState()).isEqualTo(EmbeddedState.OFF);
        assertThat(bidders).map(bidder -> bidder.getProcess().isReady()).containsExactly(true, false, false);

        cluster.setPricer("");
        scheduler.runFor(Duration.ofMillis(200));
        assertThat(sendTraffic(2, 200)).containsOnly(0);
        assertThat(answers).containsOnly("bid");
    }

    private void startCluster(int bidderCount) {
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000_000_000L, 1000, 1000)));
        cluster.setPricer(PRICER_NAME);
        cluster.setPricerFactory(node ->
                new PricerModel(PRICER_NAME, () -> 1000 * workMicrosByBidder.getOrDefault(node, workMicros), _ -> {
                    if (throwingBidders.contains(node)) {
                        throw new IllegalStateException();
                    }
                }));
        gateway = cluster.addNode(Role.GATEWAY, "gateway-host");
        for (int count = 0; count < bidderCount; count++) {
            addBidder();
            scheduler.runFor(Duration.ofMillis(300));
        }
        scheduler.runFor(Duration.ofSeconds(4));
    }

    private SimulatedNode addBidder() {
        bidders.add(cluster.addNode(Role.BIDDER, "bidder-host-" + bidders.size()));
        return bidders.getLast();
    }

    /** Sends the work of {@code load} bidders, replaces {@link #answers}, and returns each bidder's number of requests. */
    private long[] sendTraffic(double load, int durationMillis) {
        answers.clear();
        long[] counts = countRequests();
        for (long endNanos = scheduler.getNanos() + durationMillis * 1_000_000L; scheduler.getNanos() < endNanos; ) {
            sendRequest(16);
            scheduler.runFor(
                    Duration.ofNanos((long) (scheduler.getRandom().nextExponential() * 1000 * workMicros / load)));
        }
        scheduler.runFor(Duration.ofMillis(10));
        long[] newCounts = countRequests();
        Arrays.setAll(counts, index -> newCounts[index] - counts[index]);
        return counts;
    }

    private void sendRequest(int bodyBytes) {
        byte[] body = Arrays.copyOf(SyntheticMatcher.createRequest(1, 0, 1, 0), bodyBytes);
        cluster.sendRequest(gateway, body, new RecordingCaller(answers));
    }

    private long[] countRequests() {
        return bidders.stream()
                .mapToLong(node -> node.isUp()
                        ? ((BidderProcess) node.getProcess())
                                .getProtocol()
                                .getCounters()
                                .getRequestCount()
                        : 0)
                .toArray();
    }

    private double computeBidShare() {
        return (double) Collections.frequency(answers, "bid") / answers.size();
    }

    private GatewayProcess getGateway() {
        return (GatewayProcess) gateway.getProcess();
    }

    private CellStatus getCellStatus() {
        return getGateway().getProtocol().getStatus();
    }
}
