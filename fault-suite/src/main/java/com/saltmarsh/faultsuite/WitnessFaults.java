package com.saltmarsh.faultsuite;

import java.time.Duration;
import java.util.List;

/** A script that fails the witnesses of a gateway's embedded bidder, whose requests standalone bidders must then take. */
final class WitnessFaults {
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

    private WitnessFaults() {}

    static void killTwoAndPauseOne(FaultInjector injector) throws Exception {
        TestCluster cluster = injector.cluster;
        Node gateway = injector.selectNodes(Target.GATEWAY).getFirst();
        List<Node> witnesses = injector.selectNodes(Target.TWO_BIDDERS);
        injector.killNodes(witnesses);
        // The wallet balances the remaining bidders, which leaves this cell with two.
        cluster.waitForEmbeddedState(gateway, "lacks_copies");
        TestCluster.waitUntil(gateway.name() + " is ready", () -> cluster.isReady(gateway));
        injector.restartNodes(witnesses);
        cluster.waitUntilEmbeddedBiddersServe();

        injector.pauseNodes(witnesses.subList(0, 1));
        Thread.sleep(PAUSE_DURATION);
        injector.resumeNodes(witnesses.subList(0, 1));
        cluster.waitUntilEmbeddedBiddersServe();
    }
}
