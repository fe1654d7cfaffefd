package com.saltmarsh.cluster;

import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to start a set of nodes and wait until they are ready. */
final class NodeLauncher {
    /** The longest wait without any node becoming ready. */
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration MAX_SNAPSHOT_FILE_INTERVAL = Duration.ofSeconds(5);

    /** More JVMs warming up than this would starve the heartbeats of the running nodes. */
    private static final int MAX_STARTING_BIDDERS =
            Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

    private final ClusterLayout layout;
    private final Consumer<String> progress;
    private final Duration readyTimeout;
    private final Map<String, Process> processesByName = new HashMap<>();
    private @Nullable Boolean isRestorePending;

    NodeLauncher(ClusterLayout layout, Consumer<String> progress) {
        this(layout, progress, READY_TIMEOUT);
    }

    NodeLauncher(ClusterLayout layout, Consumer<String> progress, Duration readyTimeout) {
        this.readyTimeout = readyTimeout;
        this.layout = layout;
        this.progress = progress;
    }

    static void requireFreePorts(ClusterNode node, String advice) throws IOException {
        for (int port : node.getPorts().toArray()) {
            if (!LoopbackPorts.isPortFree(port)) {
                throw new IOException("port %d, which %s needs, is in use; %s".formatted(port, node.name(), advice));
            }
        }
    }

    /** Starts those of {@code nodes} that are not running. Bidders must be last, because they need the others. */
    void startNodes(List<ClusterNode> nodes) throws IOException, InterruptedException {
        awaitReady(nodes, progress);
        // A later node can make the wallet move earlier bidders to another cell, during which they are not ready.
        long deadlineNanos = System.nanoTime() + readyTimeout.toNanos();
        while (!nodes.stream().allMatch(this::isReady) && System.nanoTime() - deadlineNanos < 0) {
            awaitReady(nodes, _ -> {});
        }
        layout.save();
        if (Boolean.TRUE.equals(isRestorePending)) {
            progress.accept(
                    "The wallet is restored from a backup. Bidding resumes after: saltmarsh wallet finish-restore");
        }
    }

    /** Starts {@code node} unless it runs, and waits only until it answers: a gateway that is leaving may get no bidder. */
    void startUntilHealthy(ClusterNode node) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + readyTimeout.toNanos();
        for (ensureRunning(node); !NodeProcesses.isHealthy(node); ensureRunning(node)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IOException("%s does not answer after %d s. %s"
                        .formatted(node.name(), readyTimeout.toSeconds(), NodeProcesses.readLogTail(node)));
            }
            Thread.sleep(NodeProcesses.POLL_INTERVAL);
        }
    }

    private void awaitReady(List<ClusterNode> nodes, Consumer<String> listener)
            throws IOException, InterruptedException {
        Queue<ClusterNode> queuedNodes = new ArrayDeque<>(nodes);
        List<ClusterNode> startingNodes = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + readyTimeout.toNanos();
        while (!queuedNodes.isEmpty() || !startingNodes.isEmpty()) {
            long pollStartNanos = System.nanoTime();
            while (!queuedNodes.isEmpty() && countBidders(startingNodes) < MAX_STARTING_BIDDERS) {
                startingNodes.add(queuedNodes.remove());
            }
            int processCount = processesByName.size();
            for (ClusterNode node : startingNodes) {
                ensureRunning(node);
            }
            if (processesByName.size() > processCount) {
                layout.save();
            }
            Thread.sleep(NodeProcesses.POLL_INTERVAL);
            if (startingNodes.removeIf(this::isReady)) {
                deadlineNanos = System.nanoTime() + readyTimeout.toNanos();
                int readyCount = nodes.size() - queuedNodes.size() - startingNodes.size();
                listener.accept("%d of %d nodes are ready".formatted(readyCount, nodes.size()));
            } else if (startingNodes.stream().anyMatch(NodeLauncher::isReceivingSnapshot)) {
                deadlineNanos += System.nanoTime() - pollStartNanos;
            } else if (System.nanoTime() - deadlineNanos >= 0) {
                ClusterNode node = startingNodes.getFirst();
                throw new IOException("%s is not ready after %d s. %s"
                        .formatted(node.name(), readyTimeout.toSeconds(), NodeProcesses.readLogTail(node)));
            }
        }
    }

    /** Copying a year of history takes minutes, and a replica that is killed meanwhile starts the copy again. */
    private static boolean isReceivingSnapshot(ClusterNode node) {
        long modifiedMillis =
                Path.of(node.dataDir(), "raft/snapshot/temp").toFile().lastModified();
        return Math.abs(System.currentTimeMillis() - modifiedMillis) < MAX_SNAPSHOT_FILE_INTERVAL.toMillis();
    }

    /** A node that cannot become ready only needs to run. */
    private boolean isReady(ClusterNode node) {
        return NodeProcesses.isReady(node)
                || (NodeProcesses.isHealthy(node) && (isGatewayWithoutBidder(node) || isRestorePending()));
    }

    private boolean isGatewayWithoutBidder(ClusterNode node) {
        return node.role() == NodeRole.GATEWAY
                && layout.getNodes(NodeRole.GATEWAY).stream()
                                .filter(NodeProcesses::isReady)
                                .count()
                        >= layout.getNodes(NodeRole.BIDDER).size();
    }

    /** Returns false until the wallet has answered. */
    private boolean isRestorePending() {
        if (isRestorePending == null
                && layout.getNodes(NodeRole.WALLET).stream().allMatch(NodeProcesses::isReady)) {
            try (AdminClient client = LocalTokens.createRecoveryClient(
                    layout.getNodes(NodeRole.WALLET).getFirst())) {
                isRestorePending =
                        client.getJson("/v1/cluster").path("restore_pending").asBoolean();
            } catch (IOException _) {
                return false;
            }
        }
        return Boolean.TRUE.equals(isRestorePending);
    }

    /** Kills the processes that this attempt started. */
    void killStartedNodes() throws IOException, InterruptedException {
        NodeProcesses.killProcesses(layout.getNodes().stream()
                .filter(node -> processesByName.containsKey(node.name()))
                .toList());
    }

    private void ensureRunning(ClusterNode node) throws IOException {
        Process process = processesByName.get(node.name());
        if (process != null && !process.isAlive()) {
            throw new IOException("%s exited with status %d while starting. %s"
                    .formatted(node.name(), process.exitValue(), NodeProcesses.readLogTail(node)));
        }
        if (process == null && node.findProcess().isEmpty()) {
            requireFreePorts(node, "stop the process that listens on it");
            process = NodeProcesses.startProcess(node);
            processesByName.put(node.name(), process);
            layout.putNode(node.withPid(process.pid()));
        }
    }

    private static long countBidders(List<ClusterNode> nodes) {
        return nodes.stream().filter(node -> node.role() == NodeRole.BIDDER).count();
    }
}
