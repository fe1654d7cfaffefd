package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway that misses its deadlines is not ready, unless too few others could take its traffic. */
class WithdrawalScenarioTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                    3,
                    Durability.LOCAL,
                    GrantMode.MEMORY,
                    Duration.ofMillis(10),
                    Timeouts.DEFAULT,
                    Latencies.DEFAULT,
                    _ -> new SyntheticMatcher(),
                    true));
    private final List<GatewayProcess> gateways = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 1, 1", "2, 2, 2", "3, 1, 2", "3, 2, 3", "4, 2, 2"})
    void atMostHalfOfTheGatewaysWithdraw(int gatewayCount, int slowCount, int expectedReadyCount) {
        startCluster(gatewayCount);

        reportMissedDeadlines(slowCount);

        assertThat(gateways).filteredOn(GatewayProcess::isReady).hasSize(expectedReadyCount);
        assertThat(gateways.subList(slowCount, gatewayCount)).allMatch(GatewayProcess::isReady);

        reportMissedDeadlines(0);

        assertThat(gateways).allMatch(GatewayProcess::isReady);
    }

    @Test
    void withdrawalContinuesWhileTheMonitorWaitsForTheDisk() {
        startCluster(2);

        gateways.getFirst().getProtocol().setMissingDeadlines(true);
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(gateways).map(GatewayProcess::isReady).containsExactly(false, true);
    }

    @Test
    void gatewayWithStalledDiskCannotReplaceAnother() {
        var fixture = new ScenarioFixture(Durability.LOCAL, WitnessPolicy.DEFAULT);
        SimulatedNode slowNode = fixture.cluster.addNode(Role.GATEWAY, "gateway-host-0");
        SimulatedNode stalledNode = fixture.cluster.addNode(Role.GATEWAY, "gateway-host-1");
        gateways.add((GatewayProcess) slowNode.getProcess());
        gateways.add((GatewayProcess) stalledNode.getProcess());
        fixture.runForSeconds(1);
        for (int index = 0; index < 4; index++) {
            fixture.cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        fixture.startTraffic(Duration.ofMillis(5));
        fixture.runForSeconds(10);
        stalledNode.getDisk().stallUntil(Long.MAX_VALUE / 2);
        fixture.runForSeconds(1);
        assertThat(gateways).map(GatewayProcess::isReady).containsExactly(true, false);

        gateways.getFirst().getProtocol().setMissingDeadlines(true);
        fixture.runForSeconds(1);

        assertThat(gateways).map(GatewayProcess::isReady).containsExactly(true, false);
    }

    private void startCluster(int gatewayCount) {
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add((GatewayProcess)
                    cluster.addNode(Role.GATEWAY, "gateway-host-" + index).getProcess());
        }
        scheduler.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 2 * gatewayCount; index++) {
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(gateways).allMatch(GatewayProcess::isReady);
    }

    private void reportMissedDeadlines(int slowCount) {
        for (int sample = 0; sample < 4; sample++) {
            for (int index = 0; index < gateways.size(); index++) {
                gateways.get(index).getProtocol().setMissingDeadlines(index < slowCount);
            }
            scheduler.runFor(Duration.ofMillis(250));
        }
    }
}
