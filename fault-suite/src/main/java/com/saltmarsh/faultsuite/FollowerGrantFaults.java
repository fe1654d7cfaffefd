package com.saltmarsh.faultsuite;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Faults in a cluster whose followers answer grant requests. */
final class FollowerGrantFaults {
    private static final Duration DOWNTIME = Duration.ofSeconds(6);

    private FollowerGrantFaults() {}

    /** The follower has answered grant requests, and its loss must start no election. */
    static void killFollowerAndGateway(FaultInjector injector) throws Exception {
        TestCluster cluster = injector.cluster;
        Node leader = injector.selectNodes(Target.LEADER).getFirst();
        List<Node> follower = injector.selectNodes(Target.FOLLOWER);
        TestCluster.waitUntil(
                "the follower has received grant requests",
                () -> cluster.findMetric(
                                follower.getFirst(), "saltmarsh_wallet_messages_total{type=\"DelegatedBatch\"}")
                        .isPresent());
        double electionCount = cluster.readGauge(leader, "saltmarsh_wallet_elections_won_total");
        List<Node> victims = Stream.concat(follower.stream(), injector.selectNodes(Target.GATEWAY).stream())
                .toList();
        injector.killNodes(victims);
        Thread.sleep(DOWNTIME);
        if (cluster.readGauge(leader, "saltmarsh_wallet_is_leader") != 1
                || cluster.readGauge(leader, "saltmarsh_wallet_elections_won_total") != electionCount) {
            throw new IllegalStateException("the loss of a follower ended the term of leader=" + leader.name());
        }
        injector.restartNodes(victims);
    }
}
