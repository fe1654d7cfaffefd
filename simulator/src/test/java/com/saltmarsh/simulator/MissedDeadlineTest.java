package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pause stands for the time in which a process compiles, or waits for a CPU. Simulated time makes it deterministic. */
class MissedDeadlineTest {
    private static final String JOURNAL = "journal/cpu-starvation.md";
    private static final Duration DEADLINE = Duration.ofMillis(100);
    private static final Duration SHORT_PAUSE = DEADLINE.dividedBy(5);
    private static final Duration LONG_PAUSE = DEADLINE.multipliedBy(2);

    private static final Duration DEFAULT_DEADLINE = Duration.ofMillis(10);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(5);

    private final Scheduler scheduler = new Scheduler(1);
    private Duration deadline = DEADLINE;
    /** The time that each iteration of every event loop waits for a CPU. */
    private Duration runQueueDelay = Duration.ZERO;

    private Duration syncTime = Duration.ofMillis(1);
    private SimulatedCluster cluster;
    private SimulatedNode gateway;

    @Test
    void bidsAfterShortPauseOfNewLeader() {
        assertThat(sendRequestAfterLeaderChange(SHORT_PAUSE)).isEqualTo("bid");
    }

    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void bidsWhileNewLeaderCompiles() {
        assertThat(sendRequestAfterLeaderChange(LONG_PAUSE)).isEqualTo("bid");
    }

    @Test
    void bidsAfterShortPauseOfBidders() {
        assertThat(sendRequestToPausedBidders(SHORT_PAUSE)).isEqualTo("bid");
    }

    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void bidsWhileBiddersWaitForCpu() {
        assertThat(sendRequestToPausedBidders(LONG_PAUSE)).isEqualTo("bid");
    }

    @Test
    void bidsWithinDefaultDeadlineWithFastSync() {
        assertThat(sendRequestWithSyncTime(Duration.ofMillis(2))).isEqualTo("bid");
    }

    /** A large import was measured to delay one fdatasync by this time, on a disk that the nodes share. */
    @Test
    @ExpectedToFail(value = "journal/large-inputs.md", withExceptions = AssertionError.class)
    void bidsWithinDefaultDeadlineWhileImportDelaysSync() {
        assertThat(sendRequestWithSyncTime(Duration.ofMillis(70))).isEqualTo("bid");
    }

    @Test
    void recoversFromRestartOfEveryNodeWithShortRunQueues() {
        assertThat(isReadyAfterRestartOfEveryNode(DEADLINE)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/slow-restart-of-everything.md", withExceptions = AssertionError.class)
    void recoversFromRestartOfEveryNodeWithLongRunQueues() {
        assertThat(isReadyAfterRestartOfEveryNode(Duration.ofMillis(500))).isTrue();
    }

    private String sendRequestWithSyncTime(Duration time) {
        deadline = DEFAULT_DEADLINE;
        startCluster(Durability.LOCAL);
        syncTime = time;
        return sendRequest();
    }

    /** Returns whether the old lease is closed, and the gateway is ready, within {@link #RECOVERY_LIMIT}. */
    private boolean isReadyAfterRestartOfEveryNode(Duration delay) {
        startCluster(Durability.LOCAL);
        long oldLeaseId = ((GatewayProcess) gateway.getProcess())
                .getProtocol()
                .getStatus()
                .leaseId();
        cluster.listNodes().forEach(node -> node.getProcess().kill());
        runQueueDelay = delay;
        cluster.listNodes().forEach(cluster::startNode);
        scheduler.runFor(RECOVERY_LIMIT);
        return cluster.getLedger().getLeaseTable().findLease(oldLeaseId) == null
                && gateway.getProcess().isReady();
    }

    private String sendRequestAfterLeaderChange(Duration pause) {
        startCluster(Durability.QUORUM);
        cluster.getConsensus().getLeaderNode().getProcess().kill();
        cluster.getConsensus().electLeader();
        cluster.getConsensus().getLeaderNode().getProcess().pauseFor(pause);
        return sendRequest();
    }

    private String sendRequestToPausedBidders(Duration pause) {
        startCluster(Durability.LOCAL);
        cluster.listNodes(Role.BIDDER).forEach(bidder -> bidder.getProcess().pauseFor(pause));
        return sendRequest();
    }

    private void startCluster(Durability durability) {
        var latencies =
                new Latencies(_ -> 200_000, _ -> syncTime.toNanos(), _ -> 1_000_000, _ -> runQueueDelay.toNanos());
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
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000_000, 1_000, 1_000)));
        gateway = cluster.addNode(Role.GATEWAY, "gateway-host");
        List.of("bidder-host-0", "bidder-host-1").forEach(host -> cluster.addNode(Role.BIDDER, host));
        scheduler.runFor(Duration.ofSeconds(2));
    }

    /** Returns "bid", or the reason for its absence. */
    private String sendRequest() {
        var answer = new StringBuilder();
        cluster.sendRequest(gateway, SyntheticMatcher.createRequest(0b1, 0, 1, 0), new Caller() {
            @Override
            public void sendBids(String requestId, List<Bid> bids) {
                answer.append("bid");
            }

            @Override
            public void sendNoBid(NoBidReason reason) {
                answer.append(reason.getHeaderValue());
            }

            @Override
            public void sendRejection(String error) {
                answer.append(error);
            }
        });
        scheduler.runFor(deadline);
        return answer.toString();
    }
}
