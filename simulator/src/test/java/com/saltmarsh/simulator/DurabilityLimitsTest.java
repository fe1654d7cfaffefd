package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of bidding without a round trip to the wallet. */
class DurabilityLimitsTest {
    @Test
    @ExpectedToFail(value = "journal/bugs/cut-off-cell-in-doubt.md", withExceptions = AssertionError.class)
    void cutOffCellIsSettledUnderLocalDurability() {
        assertCutOffCellIsSettled(Durability.LOCAL);
    }

    @Test
    void cutOffCellIsSettledUnderQuorumDurability() {
        assertCutOffCellIsSettled(Durability.QUORUM);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/unsent-offers-presumed.md", withExceptions = AssertionError.class)
    void offersThatTheGatewayNeverReceivedAreFreeUnderLocalDurability() {
        assertUnreceivedOffersAreFree(Durability.LOCAL);
    }

    @Test
    void offersThatTheGatewayNeverReceivedAreFreeUnderQuorumDurability() {
        assertUnreceivedOffersAreFree(Durability.QUORUM);
    }

    @Test
    void walletOutageFencesNoGatewayUnderLocalDurability() {
        assertWalletOutageFencesNoGateway(Durability.LOCAL);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/quorum-outage-fences.md", withExceptions = AssertionError.class)
    void walletOutageFencesNoGatewayUnderQuorumDurability() {
        assertWalletOutageFencesNoGateway(Durability.QUORUM);
    }

    private static void assertWalletOutageFencesNoGateway(Durability durability) {
        ScenarioFixture fixture = startCell(durability);
        CellLease lease =
                fixture.findLease(fixture.cluster.listNodes(Role.GATEWAY).getFirst());
        fixture.startTraffic(Duration.ofMillis(5));
        fixture.runForSeconds(1);

        Runnable heal = fixture.cluster.getNetwork().isolateNodes(fixture.cluster.listNodes(Role.WALLET));
        fixture.runForSeconds(4);
        heal.run();
        fixture.runForSeconds(3);

        assertThat(lease.isOpen()).isTrue();
        assertThat(fixture.getSpend().presumedMicros()).isZero();
    }

    private static void assertCutOffCellIsSettled(Durability durability) {
        ScenarioFixture fixture = startCell(durability);
        fixture.startTraffic(Duration.ofMillis(50));
        fixture.runForSeconds(1);

        fixture.cluster.getNetwork().isolateNodes(fixture.cluster.listNodes(Role.WALLET));
        fixture.scheduler.runFor(Timeouts.DEFAULT.leaseTtl().plusSeconds(30));

        assertThat(fixture.getSpend().inDoubtMicros() + fixture.getSpend().leasedMicros())
                .isZero();
        assertThat(fixture.getSpend().isStale(fixture.scheduler.getEpochMillis()))
                .isFalse();
        assertThat(fixture.getSpend().spentMicros()).isPositive().isGreaterThanOrEqualTo(fixture.sumSentMicros());
    }

    private static void assertUnreceivedOffersAreFree(Durability durability) {
        ScenarioFixture fixture = startCell(durability);
        SimulatedNode gateway = fixture.cluster.listNodes(Role.GATEWAY).getFirst();
        CellLease lease = fixture.findLease(gateway);

        fixture.cluster.getNetwork().addPartition((_, destination) -> destination.equals(gateway));
        fixture.startTraffic(Duration.ofMillis(5));
        fixture.awaitClose(lease);

        assertThat(fixture.answers).contains("timeout").doesNotContain("bid");
        assertThat(fixture.getSpend().spentMicros()).isZero();
    }

    private static ScenarioFixture startCell(Durability durability) {
        var fixture = new ScenarioFixture(durability, WitnessPolicy.DEFAULT);
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        for (int index = 0; index < 3; index++) {
            fixture.cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        fixture.runForSeconds(2);
        return fixture;
    }
}
