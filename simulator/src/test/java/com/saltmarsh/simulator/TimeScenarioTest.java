package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.Consensus;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fixture checks that no receipt is dated before the time until which its lease has reported. */
class TimeScenarioTest {
    private final ScenarioFixture fixture = new ScenarioFixture();
    private final Consensus consensus = fixture.cluster.getConsensus();

    /** Replicas probe each other's clocks at multiples of 250 ms, so the follower gets no reading of the second term. */
    @Test
    void deposedLeaderWithAStoppedClockDoesNotBackdateReceipts() {
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        fixture.cluster.addNode(Role.BIDDER, "bidder-host");
        fixture.runForSeconds(1);
        List<SimulatedNode> followers = new ArrayList<>(fixture.cluster.listNodes(Role.WALLET));
        // Otherwise the wall clocks would step the third leader's time forward.
        followers.forEach(replica -> replica.setWallOffsetMillis(-60_000));
        fixture.scheduler.runFor(Duration.ofMillis(1010));

        SimulatedNode firstLeader = consensus.getLeaderNode();
        firstLeader.getProcess().getClock().setRate(0);
        firstLeader.getProcess().pauseFor(Duration.ofMillis(230));
        consensus.electLeader();
        fixture.scheduler.runFor(Duration.ofMillis(220));
        SimulatedNode secondLeader = consensus.getLeaderNode();
        secondLeader.getProcess().kill();
        firstLeader.getProcess().getClock().setRate(1);
        fixture.scheduler.runFor(Duration.ofMillis(25));
        followers.removeAll(List.of(firstLeader, secondLeader));
        while (!followers.contains(consensus.getLeaderNode())) {
            consensus.electLeader();
        }
        fixture.startTraffic(Duration.ofMillis(2));
        fixture.runForSeconds(1);

        assertThat(fixture.answers).hasSizeGreaterThan(400).containsOnly("bid");
    }
}
