package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        CellLease lease = fixture.findLease(gateway);

        fixture.destroyNodes(List.of(gateway));
        fixture.destroyNodes(localBidders);

        fixture.awaitClose(lease);
        assertThat(fixture.answers).containsOnly("bid");
        assertThat(fixture.getSpend().spentMicros()).isGreaterThanOrEqualTo(fixture.sumSentMicros());
    }

    private static List<SimulatedNode> addBidders(ScenarioFixture fixture, String zone, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> fixture.cluster.addNode(Role.BIDDER, zone + index, zone))
                .toList();
    }
}
