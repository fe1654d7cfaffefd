package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreachableGatewayTest {
    private final ScenarioFixture fixture = new ScenarioFixture();

    @ParameterizedTest
    @CsvSource({"2, 0", "8, 0", "2, 10"})
    void bidderFindsTheOnlyReachableGateway(int unreachableCount, int outageSeconds) {
        for (int index = 0; index < unreachableCount; index++) {
            fixture.cluster.addNode(Role.GATEWAY, "host-" + index);
        }
        List<SimulatedNode> unreachableGateways = fixture.cluster.listNodes(Role.GATEWAY);
        // A gateway in the bidder's zone is the last choice.
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        fixture.runForSeconds(2);
        List<SimulatedNode> bidders = List.of(fixture.cluster.addNode(Role.BIDDER, "bidder-host", "a"));
        fixture.cluster.getNetwork().separateNodes(bidders, unreachableGateways);
        Runnable heal = fixture.cluster.getNetwork().separateNodes(bidders, List.of(gateway));
        fixture.runForSeconds(outageSeconds);
        heal.run();

        fixture.runForSeconds(2 * unreachableCount + 2);

        fixture.scheduler.scheduleEvery(Duration.ofMillis(100), () -> fixture.sendRequest(gateway));
        fixture.runForSeconds(25);
        assertThat(fixture.answers).containsOnly("bid");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyCellBidsWhileTheLinkBetweenTwoZonesIsDown(int biddersPerGateway) {
        List<SimulatedNode> firstZone = new ArrayList<>(addNodes(Role.GATEWAY, "a", 2));
        List<SimulatedNode> secondZone = new ArrayList<>(addNodes(Role.GATEWAY, "b", 2));
        fixture.runForSeconds(2);
        firstZone.addAll(addNodes(Role.BIDDER, "a", 2 * biddersPerGateway));
        secondZone.addAll(addNodes(Role.BIDDER, "b", 2 * biddersPerGateway));
        fixture.runForSeconds(2);

        fixture.cluster.getNetwork().separateNodes(firstZone, secondZone);
        fixture.runForSeconds(6);

        fixture.startTraffic(Duration.ofMillis(100));
        fixture.runForSeconds(30);
        assertThat(fixture.answers).containsOnly("bid");
    }

    private List<SimulatedNode> addNodes(Role role, String zone, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> fixture.cluster.addNode(role, role + zone + index, zone))
                .toList();
    }
}
