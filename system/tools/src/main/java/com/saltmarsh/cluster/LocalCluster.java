package com.saltmarsh.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.security.SecretsDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one process per node on loopback. All its state is in its directory, so the nodes outlive this object
 * and this process. A start that fails kills the processes that it started, and leaves {@code cluster.json} as it was.
 */
public final class LocalCluster {
    /** What a node's process is doing. */
    public enum NodeState {
        READY,
        NOT_READY,
        STOPPED
    }

    /** A node with the pid of its current process, which is 0 if it is stopped. */
    public record NodeStatus(ClusterNode node, NodeState state) {}

    private final Path directory;
    private final Consumer<String> progress;

    private LocalCluster(Path directory, Consumer<String> progress) {
        this.directory = directory;
        this.progress = progress;
    }

    /** Creates the secrets, the wallet's identity and {@code cluster.json} of a new cluster, and starts nothing. */
    public static LocalCluster create(
            Path directory, int walletCount, int gatewayCount, int bidderCount, int basePort, Consumer<String> progress)
            throws IOException {
        if (walletCount < 1 || walletCount % 2 == 0) {
            throw new UsageException("--wallets=%d must be odd and positive".formatted(walletCount));
        }
        requireAtLeast("--gateways", gatewayCount, 1);
        requireAtLeast("--bidders", bidderCount, 0);
        requireAtLeast("--base-port", basePort, 1);
        var layout = new ClusterLayout(Files.createDirectories(directory).toRealPath());
        layout.addNodes(NodeRole.WALLET, walletCount, basePort, _ -> true);
        layout.addNodes(NodeRole.GATEWAY, layout.requestGateways(gatewayCount, bidderCount), basePort, _ -> true);
        layout.addNodes(NodeRole.BIDDER, bidderCount, basePort, _ -> true);
        for (ClusterNode node : layout.getNodes()) {
            if (Files.exists(Path.of(node.dataDir()))) {
                throw new IOException(
                        "%s belongs to an earlier cluster; restore its cluster.json, or use another --data-dir"
                                .formatted(node.dataDir()));
            }
            NodeLauncher.requireFreePorts(node, "choose another --base-port");
        }
        SecretsDirectory.initialize(layout.getSecretsDirectory());
        NodeProcesses.formatWallet(
                layout.getNodes().getFirst(),
                layout.getWalletAddresses(ClusterNode::getRaftPort),
                layout.getSecretsDirectory());
        layout.save();
        return open(directory, progress);
    }

    public static LocalCluster open(Path directory, Consumer<String> progress) throws IOException {
        var _ = ClusterManifest.readWithStoredTokens(directory);
        return new LocalCluster(directory.toRealPath(), progress);
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterManifest readManifest() throws IOException {
        return ClusterManifest.read(directory);
    }

    /** Starts every node that is not running, and returns when all are ready. */
    public void start() throws IOException, InterruptedException {
        start(Map.of());
    }

    /** Keeps the cluster's pricer. */
    public void start(Map<NodeRole, List<String>> nodeOptions) throws IOException, InterruptedException {
        start(nodeOptions, /* pricerName= */ null);
    }

    /**
     * Like {@link #start()}, and adds {@link ClusterManifest#nodeOptions} to each role's command. They are kept
     * for later starts, and do not affect a node that is already running. A {@code pricerName} becomes the cluster's pricer
     * before any gateway starts.
     */
    public synchronized void start(Map<NodeRole, List<String>> nodeOptions, @Nullable String pricerName)
            throws IOException, InterruptedException {
        try (FileChannel _ = lockDirectory()) {
            ClusterLayout layout = ClusterLayout.load(directory);
            List<ClusterNode> previousNodes = layout.getNodes();
            nodeOptions.forEach(layout::setNodeOptions);
            for (NodeRole role : nodeOptions.keySet()) {
                List<ClusterNode> nodes = layout.getNodes(role);
                // A node that starts now checks the options, and its failure keeps them out of cluster.json.
                if (selectStoppedNodes(nodes).isEmpty() && (nodes.isEmpty() || !previousNodes.containsAll(nodes))) {
                    NodeProcesses.checkOptions(role, layout.createSampleCommand(role));
                }
            }
            if (pricerName != null) {
                selectPricer(layout, pricerName);
            }
            startNodes(layout, layout.getNodes());
            new LocalTokens(directory)
                    .repairTokens(layout.getNodes(NodeRole.WALLET).getFirst(), progress);
            layout.save();
        }
    }

    private void selectPricer(ClusterLayout layout, String name) throws IOException, InterruptedException {
        ClusterManifest previousManifest = readManifest();
        List<ClusterNode> wallets = layout.getNodes(NodeRole.WALLET);
        startNodes(layout, wallets);
        try (AdminClient client = LocalTokens.createRecoveryClient(wallets.getFirst())) {
            if (name.equals(client.getJson("/v1/pricer").path("name").textValue())) {
                return;
            }
            List<ClusterNode> bidders = layout.getNodes(NodeRole.BIDDER);
            if (selectStoppedNodes(bidders).size() < bidders.size()) {
                previousManifest.write(directory);
                throw new UsageException(
                        "running bidders may lack the pricer %s, and would get no requests; first run: saltmarsh cluster down --data-dir %s"
                                .formatted(name, directory));
            }
            var _ = client.setPricer(name);
        }
    }

    /**
     * Starts or drains nodes until the given numbers run, but no more gateways than bidders. A null count keeps the last
     * request. A scale-in removes stopped nodes first, then the newest, and keeps their data directories.
     */
    public synchronized void scale(@Nullable Integer gatewayCount, @Nullable Integer bidderCount)
            throws IOException, InterruptedException {
        requireAtLeast("--gateways", gatewayCount, 1);
        requireAtLeast("--bidders", bidderCount, 0);
        try (FileChannel _ = lockDirectory()) {
            ClusterLayout layout = ClusterLayout.load(directory);
            List<ClusterNode> wallets = layout.getNodes(NodeRole.WALLET);
            if (wallets.stream().allMatch(wallet -> wallet.findProcess().isEmpty())) {
                throw new IOException(
                        "the cluster is not running; start it with: saltmarsh cluster up --data-dir " + directory);
            }
            int newBidderCount = Objects.requireNonNullElse(
                    bidderCount, layout.getNodes(NodeRole.BIDDER).size());
            int newGatewayCount = layout.requestGateways(
                    Objects.requireNonNullElse(gatewayCount, layout.getRequestedGatewayCount()), newBidderCount);
            // Gateways leave first, so that each keeps a bidder. They also return first, to the ports that they had.
            List<ClusterNode> nodes = new ArrayList<>();
            if (gatewayCount != null
                    || newGatewayCount != layout.getNodes(NodeRole.GATEWAY).size()) {
                nodes.addAll(resizeRole(layout, NodeRole.GATEWAY, newGatewayCount));
            }
            if (bidderCount != null) {
                nodes.addAll(resizeRole(layout, NodeRole.BIDDER, newBidderCount));
            }
            startNodes(layout, nodes);
            if (layout.getStandbyGatewayCount() > 0) {
                progress.accept(
                        "Running %d of %d gateways, because each needs a bidder. The others start with: saltmarsh cluster scale --bidders %2$d"
                                .formatted(newGatewayCount, layout.getRequestedGatewayCount()));
            }
        }
    }

    /** Drains every node. Wallets stop last, because the other roles settle their leases with them. */
    public synchronized void stop() throws IOException, InterruptedException {
        try (FileChannel _ = lockDirectory()) {
            ClusterLayout layout = ClusterLayout.load(directory);
            for (NodeRole role : List.of(NodeRole.GATEWAY, NodeRole.BIDDER, NodeRole.WALLET)) {
                NodeProcesses.stopProcesses(layout.getNodes(role), progress);
            }
        }
    }

    /** Sends SIGKILL to every node, and returns when all have exited. */
    public void kill() throws IOException, InterruptedException {
        NodeProcesses.killProcesses(ClusterLayout.load(directory).getNodes());
    }

    public List<NodeStatus> getStatus() throws IOException {
        return ClusterLayout.load(directory).getNodes().parallelStream()
                .map(node -> node.findProcess()
                        .map(process -> new NodeStatus(
                                node.withPid(process.pid()),
                                NodeProcesses.isReady(node) ? NodeState.READY : NodeState.NOT_READY))
                        .orElseGet(() -> new NodeStatus(node.withPid(0), NodeState.STOPPED)))
                .toList();
    }

    /** Returns the {@code floor} of {@code GET /v1/cluster}. This needs a quorum of the wallet. */
    public JsonNode readFloors() throws IOException {
        try (AdminClient client = ClusterLayout.load(directory).createAdminClient()) {
            return client.getJson("/v1/cluster").required("floor");
        }
    }

    /** Drains the surplus nodes of {@code role} or adds the missing ones, and returns those to start. */
    private List<ClusterNode> resizeRole(ClusterLayout layout, NodeRole role, int nodeCount)
            throws IOException, InterruptedException {
        if (layout.getNodes(role).size() > nodeCount) {
            removeSurplusNodes(layout, role, nodeCount);
        }
        int basePort = layout.getNodes().getFirst().getHttpPort();
        layout.addNodes(role, nodeCount - layout.getNodes(role).size(), basePort, LoopbackPorts::isPortFree);
        return selectStoppedNodes(layout.getNodes(role));
    }

    private void removeSurplusNodes(ClusterLayout layout, NodeRole role, int nodeCount)
            throws IOException, InterruptedException {
        List<ClusterNode> nodes = new ArrayList<>(layout.getNodes(role));
        List<ClusterNode> stoppedNodes = selectStoppedNodes(nodes);
        nodes.removeAll(stoppedNodes);
        nodes.addAll(stoppedNodes);
        List<ClusterNode> surplusNodes = nodes.stream().skip(nodeCount).toList();
        if (role == NodeRole.GATEWAY) {
            startNeededGateways(layout, nodes);
            // Three gateways can hold all copies of a receipt, so they leave one at a time.
            for (ClusterNode gateway : surplusNodes) {
                try (AdminClient client = layout.createAdminClient()) {
                    new GatewayRemoval(layout, gateway, client, progress).removeGateway();
                }
                layout.removeNode(gateway);
                layout.save();
            }
        } else {
            NodeProcesses.stopProcesses(surplusNodes, progress);
            surplusNodes.forEach(layout::removeNode);
            layout.save();
        }
    }

    /** A log settles its lease only beside one of its backups, which any other gateway may hold. */
    private void startNeededGateways(ClusterLayout layout, List<ClusterNode> gateways)
            throws IOException, InterruptedException {
        try (AdminClient client = layout.createAdminClient()) {
            List<GatewayRemoval> removals = gateways.stream()
                    .map(gateway -> new GatewayRemoval(layout, gateway, client, progress))
                    .toList();
            boolean needsStart = false;
            for (GatewayRemoval removal : removals) {
                needsStart = needsStart || removal.needsStart();
            }
            if (needsStart) {
                for (GatewayRemoval removal : removals) {
                    removal.startIfDown();
                }
            }
        }
    }

    private void startNodes(ClusterLayout layout, List<ClusterNode> nodes) throws IOException, InterruptedException {
        ClusterManifest previousManifest = readManifest();
        var launcher = new NodeLauncher(layout, progress);
        try {
            launcher.startNodes(nodes);
        } catch (IOException | InterruptedException exception) {
            launcher.killStartedNodes();
            previousManifest.write(directory);
            throw exception;
        }
    }

    /** Waits until no other cluster command uses the directory. Closing the channel releases the lock. */
    private FileChannel lockDirectory() throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            progress.accept("Waiting for another cluster command on " + directory);
            channel.lock();
        }
        return channel;
    }

    private static List<ClusterNode> selectStoppedNodes(List<ClusterNode> nodes) {
        return nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
    }

    private static void requireAtLeast(String option, @Nullable Integer value, int minimum) {
        if (value != null && value < minimum) {
            throw new UsageException("%s=%d must be at least %d".formatted(option, value, minimum));
        }
    }
}
