package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which bidders a cell has, and which of them get its requests, at the default deadline. */
class RoutingScenarioTest {
    private static final Duration DEADLINE = Duration.ofMillis(10);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private record ReceivedBatch(SimulatedNode bidder, int requestCount) {}

    private long networkDelayNanos = 1_200_000;
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                    3,
                    Durability.LOCAL,
                    GrantMode.MEMORY,
                    DEADLINE,
                    Timeouts.DEFAULT,
                    new Latencies(_ -> networkDelayNanos, _ -> 2_500_000, _ -> 1_000_000, _ -> 0),
                    _ -> new SyntheticMatcher(),
                    true));
    private final List<String> answers = new ArrayList<>();
    private final Caller caller = new RecordingCaller(answers);

    /** The sync is too slow for a hedge to save a request. */
    @Test
    void slowBidderGetsNoRequestsUntilItIsTheFastest() {
        SimulatedNode gateway = startGateway();
        SimulatedNode first = addBidder();
        SimulatedNode second = addBidder();
        sendRequestsWithSlowBidder(gateway, second);
        sendRequestsWithSlowBidder(gateway, first);

        assertThat(sendRequestsWithSlowBidder(gateway, first)).containsOnly("bid");

        sendRequestsWithSlowBidder(gateway, second);
        assertThat(sendRequestsWithSlowBidder(gateway, second)).containsOnly("bid");
    }

    @ParameterizedTest
    @CsvSource({"100, 1000", "1200, 1600"})
    void steadyTrafficGoesToOneBidderInLargeBatches(int networkDelayMicros, int expectedBatchCount) {
        networkDelayNanos = 1000L * networkDelayMicros;
        SimulatedNode gateway = startGateway();
        for (int index = 0; index < 4; index++) {
            addBidder();
        }
        List<ReceivedBatch> batches = recordBatches();

        sendRequestsForMillis(gateway, 1000);
        scheduler.runFor(DEADLINE);

        assertThat(answers).hasSize(8000).containsOnly("bid");
        assertThat(batches).hasSizeBetween(expectedBatchCount * 8 / 10, expectedBatchCount + 1);
        assertThat(batches.stream().map(ReceivedBatch::bidder).distinct()).hasSize(1);
    }

    @Test
    void roundTripOfFullBatchesDoesNotMoveTrafficToAnIdleBidder() {
        SimulatedNode gateway = startGateway();
        SimulatedNode first = addBidder();
        addBidder();
        List<ReceivedBatch> batches = recordBatches();

        for (int index = 0; index < 4000; index++) {
            cluster.sendRequest(gateway, Arrays.copyOf(SyntheticMatcher.createRequest(1, 0, 1, 0), 1000), caller);
            scheduler.runFor(Duration.ofNanos(20_000));
        }

        assertThat(batches).extracting(ReceivedBatch::bidder).containsOnly(first);
    }

    @Test
    void shortPauseMovesALightLoadToAnotherBidder() {
        int requestIntervalMicros = 125;
        SimulatedNode gateway = startGateway();
        SimulatedNode first = addBidder();
        addBidder();
        sendRequestsForMillis(gateway, 200, requestIntervalMicros);
        List<ReceivedBatch> batches = recordBatches();

        first.getProcess().pauseFor(Duration.ofMillis(4));
        sendRequestsForMillis(gateway, 50, requestIntervalMicros);

        assertThat(batches.stream().map(ReceivedBatch::bidder).distinct()).hasSize(2);
    }

    @Test
    void longPauseMovesTrafficWithin20MillisecondsAtAHighRate() {
        SimulatedNode gateway = startGateway();
        SimulatedNode first = addBidder();
        SimulatedNode second = addBidder();
        sendRequestsForMillis(gateway, 200, 25);

        first.getProcess().pauseFor(Duration.ofMillis(500));
        sendRequestsForMillis(gateway, 20, 25);
        List<ReceivedBatch> batches = recordBatches();
        answers.clear();
        sendRequestsForMillis(gateway, 20, 25);

        assertThat(batches).extracting(ReceivedBatch::bidder).containsOnly(second);
        assertThat(answers).contains("bid").doesNotContain("timeout");
    }

    @Test
    void isolatedRequestDoesNotWaitForABatch() {
        SimulatedNode gateway = startGateway();
        addBidder();
        List<ReceivedBatch> batches = recordBatches();

        sendRequest(gateway);
        scheduler.runFor(Duration.ofNanos(1_300_000));

        assertThat(batches).hasSize(1);
    }

    @Test
    void requestsThatGatherDuringAPauseFormBoundedBatches() {
        SimulatedNode gateway = startGateway();
        addBidder();
        List<ReceivedBatch> batches = recordBatches();

        gateway.getProcess().pauseFor(Duration.ofMillis(1));
        for (int index = 0; index < 514; index++) {
            sendRequest(gateway);
        }
        scheduler.runFor(DEADLINE);

        assertThat(batches).extracting(ReceivedBatch::requestCount).containsExactly(256, 256, 2);
    }

    @Test
    void bidderThatBecameSlowWithoutRequestsIsAvoidedWithinASecond() {
        SimulatedNode gateway = startGateway();
        SimulatedNode first = addBidder();
        SimulatedNode slow = addBidder();
        SimulatedNode third = addBidder();
        for (int index = 0; index < 1000 / 7; index++) {
            slow.getProcess().pauseFor(Duration.ofNanos(6_900_000));
            sendRequestsForMillis(gateway, 7);
        }
        List<ReceivedBatch> batches = recordBatches();

        first.getProcess().kill();
        sendRequestsForMillis(gateway, 50);

        assertThat(batches).extracting(ReceivedBatch::bidder).containsOnly(third);
    }

    @Test
    void cellWithOnlySilentBiddersIsUnavailableUntilOneReplies() {
        SimulatedNode gateway = startGateway();
        addBidder().getProcess().pauseFor(Duration.ofMillis(300));
        assertThat(sendRequestAndWait(gateway)).isEqualTo("timeout");

        assertThat(sendRequestAndWait(gateway)).isEqualTo("unavailable");
        assertThat(gateway.getProcess().isReady()).isFalse();

        scheduler.runFor(Duration.ofMillis(110));
        assertThat(sendRequestAndWait(gateway)).isEqualTo("bid");
    }

    @Test
    void pauseOfTheGatewayIsNotTakenForSilenceOfItsBidder() {
        SimulatedNode gateway = startGateway();
        addBidder().getProcess().pauseFor(Duration.ofMillis(102));
        sendRequest(gateway);
        scheduler.runFor(Duration.ofMillis(1));
        gateway.getProcess().pauseFor(Duration.ofMillis(100));
        scheduler.runFor(Duration.ofMillis(101));

        assertThat(sendRequestAndWait(gateway)).isEqualTo("bid");
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 2, 1, 2", "3, 4, 8, 4, 4", "8, 12, 8, 4, 5"})
    void cellsAreSpreadOverFewHostsAfterGatewaysJoinOneByOne(
            int gatewayCount, int hostCount, int biddersPerHost, long maxBiddersOnOneHost, int maxHostsPerCell) {
        for (int index = 0; index < hostCount * biddersPerHost; index++) {
            cluster.addNode(Role.BIDDER, "bidder-host-" + index / biddersPerHost);
        }
        for (int index = 0; index < gatewayCount; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            scheduler.runFor(Duration.ofSeconds(2));
        }
        scheduler.runFor(SETTLING_TIME);
        List<Long> streamIds = listStreamIds();

        assertThat(cluster.getLedger().getLeaseTable().getLeases())
                .hasSize(gatewayCount)
                .allSatisfy(lease -> {
                    Map<String, Long> countsByHost = lease.getStreams().stream()
                            .collect(Collectors.groupingBy(
                                    stream -> stream.getBidder().hostId(), Collectors.counting()));
                    assertThat(countsByHost.values())
                            .hasSizeBetween(2, maxHostsPerCell)
                            .allMatch(count -> count <= maxBiddersOnOneHost);
                });
        scheduler.runFor(SETTLING_TIME);
        assertThat(listStreamIds()).as("no bidder moves again").isEqualTo(streamIds);
    }

    private List<Long> listStreamIds() {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .map(stream -> stream.getId())
                .toList();
    }

    private SimulatedNode startGateway() {
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000_000_000L, 1000, 1000)));
        return cluster.addNode(Role.GATEWAY, "gateway-host");
    }

    private SimulatedNode addBidder() {
        SimulatedNode bidder = cluster.addNode(Role.BIDDER, "bidder-host");
        scheduler.runFor(Duration.ofSeconds(1));
        return bidder;
    }

    /** Sends 4,000 requests/s for 2 s while {@code bidder} runs only every 20 ms, and returns the answers. */
    private List<String> sendRequestsWithSlowBidder(SimulatedNode gateway, SimulatedNode bidder) {
        answers.clear();
        for (int index = 0; index < 8000; index++) {
            if (index % 80 == 0) {
                bidder.getProcess().pauseFor(Duration.ofNanos(19_900_000));
            }
            sendRequest(gateway);
            scheduler.runFor(Duration.ofNanos(250_000));
        }
        return answers;
    }

    private void sendRequestsForMillis(SimulatedNode gateway, int durationMillis) {
        sendRequestsForMillis(gateway, durationMillis, 125);
    }

    private void sendRequestsForMillis(SimulatedNode gateway, int durationMillis, int requestIntervalMicros) {
        for (int index = 0; index < 1000 * durationMillis / requestIntervalMicros; index++) {
            sendRequest(gateway);
            scheduler.runFor(Duration.ofNanos(1000L * requestIntervalMicros));
        }
    }

    /** Returns a list that collects the batches with requests from now on. */
    private List<ReceivedBatch> recordBatches() {
        List<ReceivedBatch> batches = new ArrayList<>();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onMessageReceived(SimulatedProcess receiver, Message message) {
                if (message instanceof AuctionBatch batch && !batch.requests().isEmpty()) {
                    batches.add(new ReceivedBatch(
                            receiver.getNode(), batch.requests().size()));
                }
            }
        });
        return batches;
    }

    private String sendRequestAndWait(SimulatedNode gateway) {
        sendRequest(gateway);
        scheduler.runFor(Duration.ofMillis(100));
        return answers.getLast();
    }

    private void sendRequest(SimulatedNode gateway) {
        cluster.sendRequest(gateway, SyntheticMatcher.createRequest(1, 0, 1, 0), caller);
    }
}
