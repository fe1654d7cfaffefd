package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Outcomes that cannot reach a second node are reported all the same. */
class OverdueOutcomeTest {
    @ParameterizedTest
    @EnumSource(Durability.class)
    void reportsStayCurrentAfterABidderCrashesWhileNoBackupWorks(Durability durability) {
        var fixture = new ScenarioFixture(durability, WitnessPolicy.DEFAULT);
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        SimulatedNode bidder = fixture.cluster.addNode(Role.BIDDER, "bidder-host");
        fixture.runForSeconds(2);
        CellLease lease = fixture.findLease(gateway);
        fixture.cluster.listNodes(Role.WALLET).forEach(node -> node.getDisk().blockLogWrites());
        fixture.sendRequest(gateway);
        while (fixture.answers.isEmpty()) {
            fixture.scheduler.runFor(Duration.ofNanos(10_000));
        }

        bidder.getProcess().kill();
        fixture.runForSeconds(1);

        assertThat(fixture.getSpend().spentMicros()).isEqualTo(ScenarioFixture.PRICE);
        fixture.runForSeconds(3);
        assertThat(fixture.getSpend().isStale(fixture.scheduler.getEpochMillis()))
                .isFalse();
        fixture.destroyNodes(List.of(gateway));
        fixture.runForSeconds(12);
        assertThat(lease.isOpen()).isFalse();
        fixture.reconcileReceipts();
    }

    @ParameterizedTest
    @EnumSource(Durability.class)
    void offersThatTimedOutOnAStalledDiskAreNotPresumed(Durability durability) {
        var fixture = new ScenarioFixture(durability, WitnessPolicy.DEFAULT);
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        fixture.cluster.addNode(Role.BIDDER, "bidder-host");
        fixture.startTraffic(Duration.ofMillis(5));
        fixture.runForSeconds(2);
        CellLease lease = fixture.findLease(gateway);
        gateway.getDisk().stallUntil(Long.MAX_VALUE / 2);
        fixture.runForSeconds(1);
        fixture.stopTraffic();
        fixture.runForSeconds(1);

        gateway.getProcess().kill();

        fixture.awaitClose(lease);
        assertThat(fixture.answers).contains("bid", "timeout");
        assertThat(fixture.getSpend().spentMicros()).isEqualTo(fixture.sumSentMicros());
    }
}
