package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.Commands.runCommand;
import static com.saltmarsh.faultsuite.Commands.runScript;
import static com.saltmarsh.faultsuite.TestCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.verify.FaultEvent;
import com.saltmarsh.verify.FaultEvent.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The faults and repairs that a script can apply. Each is recorded for the verifier. */
final class FaultInjector {
    final TestCluster cluster;
    private final JsonNode clusterState;
    private final Map<Node, Double> retainedOfferCounts = new HashMap<>();
    private final Map<Node, Double> witnessedOfferCounts = new HashMap<>();
    private final List<FaultEvent> events = new ArrayList<>();

    FaultInjector(TestCluster cluster) throws IOException, InterruptedException {
        this.cluster = cluster;
        clusterState = cluster.getJson("/v1/cluster");
        for (Node bidder : cluster.getNodes(NodeRole.BIDDER)) {
            retainedOfferCounts.put(bidder, cluster.readGauge(bidder, "saltmarsh_bidder_retained_offers"));
            witnessedOfferCounts.put(bidder, cluster.readGauge(bidder, "saltmarsh_bidder_witnessed_offers"));
        }
    }

    List<FaultEvent> getEvents() {
        return List.copyOf(events);
    }

    /** Whether only wallet replicas failed, and yet a cell lost the lease that it had before. */
    boolean hasElectionFencedCell() throws IOException {
        return hasElectionFencedCell(events, clusterState, cluster.getJson("/v1/cluster"));
    }

    /** The states are bodies of {@code GET /v1/cluster}. */
    static boolean hasElectionFencedCell(List<FaultEvent> events, JsonNode stateBefore, JsonNode stateAfter) {
        return !events.isEmpty()
                && events.stream()
                        .allMatch(event -> String.valueOf(event.node()).startsWith("wallet"))
                && !listLeaseIds(stateAfter).equals(listLeaseIds(stateBefore));
    }

    private static List<JsonNode> listLeaseIds(JsonNode state) {
        return state.required("leases")
                .valueStream()
                .map(lease -> lease.required("id"))
                .toList();
    }

    List<Node> selectNodes(Target target) {
        return target.selectNodes(
                cluster,
                clusterState,
                Comparator.comparingDouble(bidder -> -retainedOfferCounts.getOrDefault(bidder, 0.0)),
                Comparator.comparingDouble(bidder -> witnessedOfferCounts.getOrDefault(bidder, 0.0)));
    }

    static List<Node> excludeNodes(List<Node> nodes, List<Node> excludedNodes) {
        return nodes.stream().filter(node -> !excludedNodes.contains(node)).toList();
    }

    void killNodes(List<Node> nodes) throws IOException {
        sendSignal("KILL", nodes);
        recordEvents(Kind.KILL, nodes);
        nodes.forEach(node -> cluster.getProcess(node).onExit().join());
    }

    void destroyNodes(List<Node> nodes) throws IOException {
        killNodes(nodes);
        for (Node node : nodes) {
            replaceDataDirectory(node, null);
        }
    }

    /** Flips a bit in the last block of a stopped gateway's own log. */
    void damageOpenSegments(Node node) throws IOException {
        List<Path> segments;
        try (Stream<Path> files = Files.walk(node.dataDirectory().resolve("receipts"))) {
            segments = files.filter(file -> file.toString().endsWith(".open")).toList();
        }
        int damagedCount = 0;
        for (Path segment : segments) {
            byte[] bytes = Files.readAllBytes(segment);
            int markerOffset = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("SMRL-END");
            if (markerOffset > 0) {
                bytes[markerOffset - 1] ^= 1;
                Files.write(segment, bytes);
                damagedCount++;
            }
        }
        if (damagedCount == 0) {
            throw new IllegalStateException("node=%s has no open segment with an end marker".formatted(node.name()));
        }
    }

    /** A node counts as repaired once it listens, so that recovery times leave out the start of its JVM. */
    void restartNodes(List<Node> nodes) throws Exception {
        for (Node node : nodes) {
            cluster.startNode(node);
        }
        for (Node node : nodes) {
            waitUntil(node.name() + " listens", () -> cluster.isListening(node));
            recordEvents(Kind.RESTART, List.of(node));
        }
    }

    void pauseNodes(List<Node> nodes) throws IOException {
        sendSignal("STOP", nodes);
        recordEvents(Kind.PAUSE, nodes);
    }

    void resumeNodes(List<Node> nodes) throws IOException {
        recordEvents(Kind.RESUME, nodes);
        sendSignal("CONT", nodes);
    }

    /** Which packets a partition drops, as seen from the isolated nodes. */
    enum Direction {
        BOTH,
        INBOUND,
        OUTBOUND
    }

    /** Separates {@code nodes} from {@code peers}, and returns when the partition has healed. */
    void partitionNodes(List<Node> nodes, List<Node> peers, Direction direction, Duration duration)
            throws IOException, InterruptedException {
        if (direction != Direction.INBOUND) {
            Namespaces.dropPackets(nodes, peers);
        }
        if (direction != Direction.OUTBOUND) {
            Namespaces.dropPackets(peers, nodes);
        }
        nodes.forEach(
                node -> recordEvents(node.role() == NodeRole.GATEWAY ? Kind.CUT_OFF : Kind.PARTITION, List.of(node)));
        Thread.sleep(duration);
        recordEvents(Kind.HEAL, nodes);
        Namespaces.acceptAllPackets();
    }

    /** Drops the packets between {@code node} and {@code peers} until the run ends. */
    void separateNode(Node node, List<Node> peers) throws IOException {
        Namespaces.dropPackets(List.of(node), peers);
        Namespaces.dropPackets(peers, List.of(node));
        recordEvents(Kind.DEGRADE, List.of(node));
    }

    /** Takes all free space of the node's disk, and returns the file that holds it. */
    Path fillDisk(Node node) throws IOException {
        Path file = node.dataDirectory().resolve("filler");
        // cat ends with an error once the disk is full.
        runCommand("sh", "-c", "! cat /dev/zero > \"$0\"", file);
        recordEvents(Kind.DEGRADE, List.of(node));
        return file;
    }

    /** Copies the data directory at one instant, as a disk snapshot would. */
    Path copyDataDirectory(Node node) throws IOException {
        Path copy = node.dataDirectory().resolveSibling(node.name() + "-copy");
        pauseNodes(List.of(node));
        runCommand("cp", "-a", node.dataDirectory(), copy);
        resumeNodes(List.of(node));
        return copy;
    }

    /** Replaces the data directory with {@code copy}, or empties it if that is null. */
    void replaceDataDirectory(Node node, @Nullable Path copy) throws IOException {
        runCommand("find", node.dataDirectory(), "-mindepth", "1", "-delete");
        if (copy != null) {
            runCommand("cp", "-a", copy + "/.", node.dataDirectory());
        }
    }

    /** Restores only the Raft storage. The directory keeps its identity, as it does in a snapshot of a block device. */
    void rollBackRaftStorage(Node node, Path copy) throws IOException {
        runCommand("rm", "-r", node.dataDirectory().resolve("raft"));
        runCommand("cp", "-a", copy.resolve("raft"), node.dataDirectory());
    }

    /** Drains and restarts a node. This records no event, so the verifier treats the cluster as healthy. */
    void restartGracefully(Node node) throws Exception {
        stopGracefully(node);
        cluster.startNode(node);
        waitUntil("every node is ready", () -> cluster.getNodes().stream().allMatch(cluster::isReady));
    }

    void stopGracefully(Node node) throws Exception {
        sendSignal("TERM", List.of(node));
        waitUntil(node.name() + " exits", () -> !cluster.getProcess(node).isAlive());
    }

    private void sendSignal(String signal, List<Node> nodes) throws IOException {
        runScript(nodes.stream()
                .map(node -> Long.toString(cluster.getProcess(node).pid()))
                .collect(Collectors.joining(" ", "kill -" + signal + " ", "")));
    }

    private void recordEvents(Kind kind, List<Node> nodes) {
        Instant time = Instant.now();
        nodes.forEach(node -> events.add(
                new FaultEvent(time, kind, node.name(), node.role() == NodeRole.GATEWAY ? node.getHttpUrl() : null)));
    }
}
