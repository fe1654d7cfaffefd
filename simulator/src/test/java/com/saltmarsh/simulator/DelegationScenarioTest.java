package com.saltmarsh.simulator;

import static com.saltmarsh.simulator.ScenarioFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fleet is so large that a follower's share exceeds one cell's holdback. The fixture fails at any overspend. */
class DelegationScenarioTest {
    private static final int CELL_COUNT = 24;
    private static final long BUDGET_MICROS = 6000 * PRICE;
    private static final long RAISED_PRICE = 20 * PRICE;

    private final ScenarioFixture fixture = new ScenarioFixture(Durability.LOCAL, WitnessPolicy.NONE);
    private final SimulatedCluster cluster = fixture.cluster;

    /** The test cannot tell which follower serves the cell, so it runs with each. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fencedCellTakesNoGrantAtAPriceThatItsHoldbackDoesNotCover(int followerIndex) {
        cluster.enableDelegation(/* minCellCount= */ 1);
        putCampaign(PRICE);
        for (int index = 0; index < CELL_COUNT; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        fixture.runForSeconds(3);
        List<SimulatedNode> gateways = cluster.listNodes(Role.GATEWAY);
        SimulatedNode gateway = gateways.getFirst();
        SimulatedNode leader = cluster.getConsensus().getLeaderNode();
        SimulatedNode follower = cluster.listNodes(Role.WALLET).stream()
                .filter(replica -> !replica.equals(leader))
                .toList()
                .get(followerIndex);
        CellLease lease = fixture.findLease(gateway);
        assertThat(lease.isDelegated()).isTrue();

        // The gateway still receives the catalog, and its follower does not learn of the fence.
        SimulatedNode bidder = cluster.getNode(
                lease.listStandaloneStreams().getFirst().getBidder().name());
        cluster.getNetwork().separateNodes(List.of(bidder), List.of(leader));
        cluster.getNetwork()
                .addPartition((source, destination) -> source.equals(gateway) && destination.equals(leader));
        fixture.scheduler.runFor(Duration.ofMillis(600));
        Runnable repair = cluster.getNetwork().separateNodes(List.of(leader), List.of(follower));
        fixture.scheduler.runUntil("the lease is fenced", Duration.ofSeconds(1), () -> !lease.isOpen());
        putCampaign(RAISED_PRICE);
        fixture.scheduler.runFor(Duration.ofMillis(30));
        for (int count = 0; count < 50; count++) {
            fixture.sendRequest(gateway);
            fixture.scheduler.runFor(Duration.ofMillis(2));
        }
        repair.run();
        for (int count = 0; count < 100; count++) {
            gateways.stream().skip(1).forEach(fixture::sendRequest);
            fixture.scheduler.runFor(Duration.ofMillis(20));
        }

        assertThat(Collections.frequency(fixture.answers, "bid") * RAISED_PRICE)
                .isBetween(BUDGET_MICROS * 9 / 10, BUDGET_MICROS);
    }

    private void putCampaign(long priceMicros) {
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, BUDGET_MICROS, priceMicros, priceMicros)));
    }
}
