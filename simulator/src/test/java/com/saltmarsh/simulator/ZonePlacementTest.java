package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host's zone is the first letter of its name. */
class ZonePlacementTest {
    @ParameterizedTest
    @CsvSource({
        "a b, a0 a1 b0, 2, 3, 1",
        "a a b b, a0 a1 b0, 8, 3, 1",
        "a b, a0 a1 a2 a3 a4 b0, 1, 3, 1",
        "a b, a0 a1 b0 b1, 3, 3, 2",
        "a b c, a0 b0 c0, 3, 3, 2",
        "a b, a0 a1 a2 b0 b1 b2, 2, 3, 2",
        "a b c, a0 b0 c0, 1, 1, 1"
    })
    void everyCellSpansHostsAndZonesInAnyStartOrder(
            String gatewayZones, String hosts, int biddersPerHost, int expectedHostCount, int expectedRemoteCount) {
        for (int seed = 0; seed < 6; seed++) {
            var fixture = new ScenarioFixture();
            for (String zone : gatewayZones.split(" ", -1)) {
                fixture.cluster.addNode(
                        Role.GATEWAY, "host-" + fixture.cluster.listNodes().size(), zone);
            }
            fixture.runForSeconds(2);
            List<String> hostIds = new ArrayList<>(List.of(hosts.split(" ", -1)));
            Collections.shuffle(hostIds, new Random(seed));
            for (String hostId : hostIds) {
                for (int count = 0; count < biddersPerHost; count++) {
                    fixture.cluster.addNode(Role.BIDDER, hostId, hostId.substring(0, 1));
                }
                // A cell's only bidder never moves, so such bidders start together.
                fixture.runForSeconds(expectedHostCount > 1 ? seed % 2 : 0);
            }
            fixture.runForSeconds(5);

            for (CellLease lease : fixture.cluster.getLedger().getLeaseTable().getLeases()) {
                assertThat(listHosts(lease))
                        .as("seed=%d", seed)
                        .hasSizeGreaterThanOrEqualTo(expectedHostCount)
                        .filteredOn(hostId ->
                                !hostId.startsWith(lease.getTerms().gateway().zone()))
                        .hasSizeGreaterThanOrEqualTo(expectedRemoteCount);
            }
            long lastId = fixture.cluster.getLedger().getLeaseTable().getLastId();
            fixture.runForSeconds(2);
            assertThat(fixture.cluster.getLedger().getLeaseTable().getLastId())
                    .as("no further stream opens")
                    .isEqualTo(lastId);
        }
    }

    @Test
    void remoteBidderOutranksAvoidingTheGatewaysHost() {
        var fixture = new ScenarioFixture();
        List.of("a0", "a2").forEach(hostId -> fixture.cluster.addNode(Role.GATEWAY, hostId, "a"));
        fixture.runForSeconds(2);
        for (String hostId : List.of("a0", "a0", "a0", "a1", "b0", "b0")) {
            fixture.cluster.addNode(Role.BIDDER, hostId, hostId.substring(0, 1));
        }
        fixture.runForSeconds(5);

        assertThat(fixture.cluster.getLedger().getLeaseTable().getLeases())
                .hasSize(2)
                .allSatisfy(lease -> assertThat(listHosts(lease)).contains("b0"));
    }

    @ParameterizedTest
    @CsvSource({
        "a0 a0 a0 a1 a2 a3",
        "a0 a0 a0 a1 a1 a2",
        "a0 a0 a1 a2",
        "a0 a0 a9 a9",
        "a0 a0 a0 a9 a9 a9",
        "a0 a0 a1 a1"
    })
    void witnessOutranksAvoidingTheGatewaysHost(String bidderHosts) {
        var fixture = new ScenarioFixture();
        List.of("a0", "a9").forEach(hostId -> fixture.cluster.addNode(Role.GATEWAY, hostId));
        fixture.runForSeconds(2);
        for (String hostId : bidderHosts.split(" ", -1)) {
            fixture.cluster.addNode(Role.BIDDER, hostId);
        }
        fixture.runForSeconds(5);

        assertThat(fixture.cluster.getLedger().getLeaseTable().getLeases())
                .hasSize(2)
                .allSatisfy(lease -> assertThat(listHosts(lease)).hasSizeGreaterThan(1));
    }

    @Test
    void cellThatIsLeftWithOneLocalBidderGetsARemoteOne() {
        var fixture = new ScenarioFixture();
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "a0", "a");
        fixture.cluster.addNode(Role.BIDDER, "a1", "a");
        fixture.runForSeconds(2);
        fixture.cluster.addNode(Role.GATEWAY, "a2", "a");
        fixture.runForSeconds(1);
        List.of("b0", "b1", "b2").forEach(hostId -> fixture.cluster.addNode(Role.BIDDER, hostId, "b"));
        fixture.runForSeconds(2);
        CellLease lease = fixture.findLease(gateway);
        assertThat(listHosts(lease)).hasSize(2).contains("a1");

        lease.getStreams().stream()
                .map(LedgerStream::getBidder)
                .filter(bidder -> bidder.zone().equals("b"))
                .forEach(bidder ->
                        fixture.cluster.getNode(bidder.name()).getProcess().kill());
        fixture.runForSeconds(2);

        assertThat(listHosts(lease)).anyMatch(hostId -> hostId.startsWith("b"));
    }

    private static List<String> listHosts(CellLease lease) {
        return lease.getStreams().stream()
                .map(stream -> stream.getBidder().hostId())
                .distinct()
                .toList();
    }
}
