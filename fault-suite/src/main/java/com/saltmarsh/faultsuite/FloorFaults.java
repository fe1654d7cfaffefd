package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.FaultInjector.excludeNodes;

import com.saltmarsh.cluster.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scripts that keep a bid's second copy away for several seconds, and then destroy the host or zone with its first. */
final class FloorFaults {
    /** Longer than the timeouts of a witness, a stream and a backup together. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(5);

    private FloorFaults() {}

    static void pauseWitnessesAndWipeHost(FaultInjector injector) throws Exception {
        TestCluster cluster = injector.cluster;
        List<Node> hostNodes = cluster.getNodes().stream()
                .filter(node -> Setup.SHARED_HOST.getHostId(node).equals(Setup.SHARED_HOST_ID))
                .toList();
        List<Node> witnesses = excludeNodes(cluster.getNodes(NodeRole.BIDDER), hostNodes);
        injector.pauseNodes(witnesses);
        Thread.sleep(STALL_DURATION);
        double blockedCount = 0;
        for (Node gateway : cluster.getNodes(NodeRole.GATEWAY)) {
            requireGauge(cluster, gateway, "saltmarsh_gateway_ready", 0);
            blockedCount += cluster.readGauge(gateway, "saltmarsh_gateway_blocked_bidders");
        }
        int expectedCount = cluster.getNodes(NodeRole.BIDDER).size() - witnesses.size();
        if (blockedCount != expectedCount) {
            throw new IllegalStateException("blockedCount=%s, expected %d".formatted(blockedCount, expectedCount));
        }
        injector.destroyNodes(hostNodes);
        injector.resumeNodes(witnesses);
        injector.restartNodes(hostNodes);
    }

    static void destroyZone(FaultInjector injector) throws IOException {
        injector.destroyNodes(listLeaderZone(injector));
    }

    static void pauseBiddersAndDestroyZone(FaultInjector injector) throws Exception {
        List<Node> zoneNodes = listLeaderZone(injector);
        List<Node> remoteBidders = excludeNodes(injector.cluster.getNodes(NodeRole.BIDDER), zoneNodes);
        injector.pauseNodes(remoteBidders);
        Thread.sleep(STALL_DURATION);
        requireGauge(injector.cluster, findGateway(zoneNodes), "saltmarsh_gateway_ready", 0);
        injector.destroyNodes(zoneNodes);
        injector.resumeNodes(remoteBidders);
    }

    /** The gateway still reaches the leader and its bidders, so it bids, and only they have copies outside its zone. */
    static void partitionStoresAndDestroyZone(FaultInjector injector) throws Exception {
        TestCluster cluster = injector.cluster;
        List<Node> zoneNodes = listLeaderZone(injector);
        Node gateway = findGateway(zoneNodes);
        injector.separateNode(
                gateway, excludeNodes(excludeNodes(cluster.getNodes(), zoneNodes), cluster.getNodes(NodeRole.BIDDER)));
        Thread.sleep(STALL_DURATION.multipliedBy(2));
        requireGauge(cluster, gateway, "saltmarsh_receipt_backups_below_floor", 1);
        injector.destroyNodes(zoneNodes);
    }

    private static List<Node> listLeaderZone(FaultInjector injector) {
        String zone =
                Setup.THREE_ZONES.getZone(injector.selectNodes(Target.LEADER).getFirst());
        return injector.cluster.getNodes().stream()
                .filter(node -> Setup.THREE_ZONES.getZone(node).equals(zone))
                .toList();
    }

    private static Node findGateway(List<Node> nodes) {
        return nodes.stream()
                .filter(node -> node.role() == NodeRole.GATEWAY)
                .findFirst()
                .orElseThrow();
    }

    private static void requireGauge(TestCluster cluster, Node node, String name, double expectedValue)
            throws IOException, InterruptedException {
        double value = cluster.readGauge(node, name);
        if (value != expectedValue) {
            throw new IllegalStateException(
                    "%s of node=%s is %s, expected %s".formatted(name, node.name(), value, expectedValue));
        }
    }
}
