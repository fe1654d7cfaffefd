package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.TestCluster.waitUntil;

import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.NodeRole;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Rolls every node forward to the {@link NextBuild}, back, and forward again, and then finalizes the upgrade. */
final class RollingUpgrade {
    private static final String NOTE = "new field";
    private static final String CAMPAIGN_PATH = "/v1/campaigns/upgrade";

    /** It is paused, so that it wins no request of the load. */
    private static final Map<String, Object> CAMPAIGN = Map.of(
            "id",
            "upgrade",
            "advertiser_id",
            "upgrade",
            "status",
            "paused",
            "note",
            NOTE,
            "budget_micros",
            1_000_000,
            "bid_price_micros",
            1_000,
            "creatives",
            List.of(Map.of("id", "c1", "width", 1, "height", 1, "markup", "x")));

    private final FaultInjector injector;
    private final TestCluster cluster;

    private RollingUpgrade(FaultInjector injector) {
        this.injector = injector;
        this.cluster = injector.cluster;
    }

    static void upgradeCluster(FaultInjector injector) throws Exception {
        new RollingUpgrade(injector).runSteps();
    }

    private void runSteps() throws Exception {
        List<Node> nodes = cluster.getNodes();
        restartNodes(nodes, /* usesNextBuild= */ true);
        requireConflict("finalize-upgrade", () -> callWallet("PUT", CAMPAIGN_PATH, CAMPAIGN));
        for (Node node : nodes) {
            waitUntil(
                    node.name() + " got the new message",
                    () -> cluster.readLog(node).contains(NextBuild.GREETING_LINE));
        }

        restartNodes(nodes, /* usesNextBuild= */ false);

        Node lastNode = nodes.getLast();
        restartNodes(nodes.subList(0, nodes.size() - 1), /* usesNextBuild= */ true);
        requireConflict(lastNode.name(), this::finalizeUpgrade);
        restartNodes(List.of(lastNode), /* usesNextBuild= */ true);
        var _ = finalizeUpgrade();

        var _ = callWallet("PUT", CAMPAIGN_PATH, CAMPAIGN);
        for (Node gateway : cluster.getNodes(NodeRole.GATEWAY)) {
            waitUntil(
                    gateway.name() + " got the new field",
                    () -> cluster.readLog(gateway).contains(NextBuild.NOTE_LINE + NOTE));
        }
        cluster.waitUntilEmbeddedBiddersServe();
        // The client selects the first replica, which must now read the field from its disk.
        restartNodes(List.of(nodes.getFirst()), /* usesNextBuild= */ true);
        String note = cluster.getJson(CAMPAIGN_PATH).path("note").asText();
        if (!note.equals(NOTE)) {
            throw new IllegalStateException("the stored campaign has note='%s', expected '%s'".formatted(note, NOTE));
        }

        cluster.setUsesNextBuild(false);
        injector.stopGracefully(lastNode);
        cluster.startNode(lastNode);
        waitUntil(
                "the previous build is refused",
                () -> cluster.readLog(lastNode).contains("install the release that the cluster runs"));
    }

    /** Rolls the replicas beside the other nodes, as Kubernetes does after a change of the image. */
    private void restartNodes(List<Node> nodes, boolean usesNextBuild) throws Exception {
        cluster.setUsesNextBuild(usesNextBuild);
        List<Node> replicas =
                nodes.stream().filter(node -> node.role() == NodeRole.WALLET).toList();
        var replicaRestarts = new FutureTask<>(() -> restartInTurn(replicas));
        Thread.ofPlatform().daemon().start(replicaRestarts);
        int restartCount = restartInTurn(FaultInjector.excludeNodes(nodes, replicas)) + replicaRestarts.get();
        System.out.printf("Restarted nodeCount=%d with usesNextBuild=%b%n", restartCount, usesNextBuild);
    }

    private int restartInTurn(List<Node> nodes) throws Exception {
        for (Node node : nodes) {
            injector.stopGracefully(node);
            cluster.startNode(node);
            waitUntil(node.name() + " is ready", () -> cluster.isReady(node));
        }
        return nodes.size();
    }

    private Object finalizeUpgrade() throws IOException {
        return callWallet("POST", "/v1/upgrade:finalize?version=" + NextBuild.VERSION, Map.of());
    }

    private Object callWallet(String method, String target, Object body) throws IOException {
        try (AdminClient client = cluster.createAdminClient()) {
            return client.sendJson(method, target, body);
        }
    }

    private static void requireConflict(String expectedText, Callable<?> call) throws Exception {
        try {
            throw new IllegalStateException(
                    "expected status 409 with '%s', but got %s".formatted(expectedText, call.call()));
        } catch (AdminApiException exception) {
            if (exception.getStatus() != 409
                    || !String.valueOf(exception.getMessage()).contains(expectedText)) {
                throw exception;
            }
        }
    }
}
