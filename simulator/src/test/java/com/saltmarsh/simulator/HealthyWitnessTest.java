package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With enough hosts every bid has a witness, although the floor needs none. Each node has a host of its own. */
class HealthyWitnessTest {
    private final ScenarioFixture fixture = new ScenarioFixture();
    private final Set<Integer> witnessCounts = new HashSet<>();

    @BeforeEach
    void startGateways() {
        addNodes(Role.GATEWAY, 2, Duration.ZERO);
        fixture.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess gateway, Caller.Bid bid) {
                witnessCounts.add(fixture.cluster
                        .getLedger()
                        .getLeaseTable()
                        .findOpenStream(bid.receipt().streamId())
                        .getWitnesses()
                        .listAwaited()
                        .size());
            }
        });
        fixture.startTraffic(Duration.ofMillis(2));
    }

    @AfterEach
    void assertEveryBidHadAWitness() {
        fixture.runForSeconds(2);
        assertThat(witnessCounts).isNotEmpty().doesNotContain(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 100})
    void startsBidders(int intervalMillis) {
        addNodes(Role.BIDDER, 6, Duration.ofMillis(intervalMillis));
    }

    @ParameterizedTest
    @CsvSource({"GATEWAY, true", "GATEWAY, false", "BIDDER, true", "BIDDER, false"})
    void restartsEachNode(Role role, boolean drains) {
        addNodes(Role.BIDDER, 6, Duration.ZERO);
        for (SimulatedNode node : fixture.cluster.listNodes(role)) {
            fixture.runForSeconds(2);
            if (drains) {
                node.getProcess().startDrain();
            } else {
                node.getProcess().kill();
            }
            fixture.runForSeconds(2);
            fixture.cluster.startNode(node);
        }
    }

    private void addNodes(Role role, int nodeCount, Duration interval) {
        for (int index = 0; index < nodeCount; index++) {
            fixture.cluster.addNode(role, role + "-host-" + index);
            fixture.scheduler.runFor(interval);
        }
    }
}
