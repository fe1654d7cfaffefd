package com.saltmarsh.cluster;

import static com.saltmarsh.process.LoopbackPorts.HOST;
import static java.util.stream.Collectors.toSet;

import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.JvmCommand;
import com.saltmarsh.process.UsageException;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The names, ports, directories and command lines of a local cluster's nodes. */
final class ClusterLayout {
    /** With less memory for each wallet and gateway, their default heaps would crowd the machine. */
    private static final long MEMORY_BYTES_PER_DEFAULT_HEAP = 6L << 30;

    private static final String SMALL_HEAP_OPTION = "-XX:SoftMaxHeapSize=512m";
    private static final int MAX_PORT = 65_535;

    private final Path directory;
    private final Map<NodeRole, List<String>> nodeOptions = new EnumMap<>(NodeRole.class);
    private final Map<String, ClusterNode> nodesByName = new LinkedHashMap<>();
    private int requestedGatewayCount;

    ClusterLayout(Path directory) {
        this.directory = directory;
    }

    /** Reads {@code cluster.json}. Paths are derived from {@code directory}, so that a cluster can be moved. */
    static ClusterLayout load(Path directory) throws IOException {
        ClusterManifest manifest = ClusterManifest.readWithStoredTokens(directory);
        var layout = new ClusterLayout(directory);
        layout.nodeOptions.putAll(manifest.nodeOptions());
        manifest.nodes().forEach(layout::putNode);
        layout.requestedGatewayCount = manifest.getNodes(NodeRole.GATEWAY).size() + manifest.standbyGatewayCount();
        layout.rebuildCommands();
        return layout;
    }

    /** Writes {@code cluster.json} with the current tokens and pids. */
    void save() throws IOException {
        nodesByName.replaceAll((_, node) ->
                node.findProcess().map(process -> node.withPid(process.pid())).orElse(node));
        new ClusterManifest(ClusterManifest.VERSION, "", "", nodeOptions, getStandbyGatewayCount(), getNodes())
                .withCurrentTokens(directory)
                .write(directory);
    }

    AdminClient createAdminClient() throws IOException {
        ClusterManifest manifest = ClusterManifest.read(directory);
        return new AdminClient(manifest.getHttpUrls(NodeRole.WALLET), manifest.adminToken());
    }

    Path getSecretsDirectory() {
        return directory.resolve(ClusterManifest.SECRETS_DIRECTORY_NAME);
    }

    /** Returns all nodes in start order. */
    List<ClusterNode> getNodes() {
        return nodesByName.values().stream()
                .sorted(Comparator.comparing(ClusterNode::role))
                .toList();
    }

    List<ClusterNode> getNodes(NodeRole role) {
        return nodesByName.values().stream().filter(node -> node.role() == role).toList();
    }

    List<String> getWalletAddresses(ToIntFunction<ClusterNode> getPort) {
        return getNodes(NodeRole.WALLET).stream()
                .map(wallet -> HOST + ":" + getPort.applyAsInt(wallet))
                .toList();
    }

    int getRequestedGatewayCount() {
        return requestedGatewayCount;
    }

    int getStandbyGatewayCount() {
        return Math.max(0, requestedGatewayCount - getNodes(NodeRole.GATEWAY).size());
    }

    /**
     * Records {@code gatewayCount}, and returns how many gateways should run. A bidder serves one gateway, so further
     * gateways could not bid. Without any bidder none can, and all of them run to answer no-bid.
     */
    int requestGateways(int gatewayCount, int bidderCount) {
        requestedGatewayCount = gatewayCount;
        return bidderCount == 0 ? gatewayCount : Math.min(gatewayCount, bidderCount);
    }

    void putNode(ClusterNode node) {
        nodesByName.put(node.name(), node);
    }

    void removeNode(ClusterNode node) {
        nodesByName.remove(node.name());
    }

    /** Adds nodes with the lowest unused names, on the lowest unused ports that satisfy {@code isPortUsable}. */
    void addNodes(NodeRole role, int nodeCount, int basePort, IntPredicate isPortUsable) {
        Set<Integer> usedPorts = nodesByName.values().stream()
                .flatMapToInt(ClusterNode::getPorts)
                .boxed()
                .collect(toSet());
        int port = basePort;
        int nameIndex = 0;
        for (int addedCount = 0; addedCount < nodeCount; ) {
            if (port + role.getPortCount() - 1 > MAX_PORT) {
                throw new UsageException("--base-port=%d leaves too few ports up to %d".formatted(basePort, MAX_PORT));
            }
            String name = role.getLabel() + "-" + nameIndex;
            if (nodesByName.containsKey(name)) {
                nameIndex++;
            } else if (IntStream.range(port, port + role.getPortCount())
                    .allMatch(candidate -> !usedPorts.contains(candidate) && isPortUsable.test(candidate))) {
                putNode(new ClusterNode(name, role, 0, "http://" + HOST + ":" + port, "", List.of()));
                port += role.getPortCount();
                addedCount++;
            } else {
                port++;
            }
        }
        rebuildCommands();
    }

    /** Adds {@code options} to the commands of a role. An option replaces an earlier one of the same name. */
    void setNodeOptions(NodeRole role, List<String> options) {
        List<String> mergedOptions = new ArrayList<>(nodeOptions.getOrDefault(role, List.of()));
        for (String option : options) {
            mergedOptions.removeIf(earlier -> getOptionName(earlier).equals(getOptionName(option)));
            mergedOptions.add(option);
        }
        nodeOptions.put(role, mergedOptions);
        rebuildCommands();
    }

    /** Returns the command of a node of {@code role}, even if the cluster has none. */
    List<String> createSampleCommand(NodeRole role) {
        addNodes(role, 1, getNodes().getFirst().getHttpPort(), _ -> true);
        ClusterNode sample = getNodes(role).getLast();
        removeNode(sample);
        rebuildCommands();
        return sample.command();
    }

    private void rebuildCommands() {
        for (NodeRole role : NodeRole.values()) {
            List<String> jvmCommand = new ArrayList<>(JvmCommand.createCommand(role.getLabel()));
            if (role != NodeRole.BIDDER && isMemoryLow()) {
                jvmCommand.add(jvmCommand.indexOf("-cp"), SMALL_HEAP_OPTION);
            }
            for (ClusterNode node : getNodes(role)) {
                String dataDirectory = directory.resolve(node.name()).toString();
                List<String> command = new ArrayList<>(jvmCommand);
                addOption(command, "--name", node.name());
                addOption(command, "--host-id", node.name());
                addOption(command, "--data-dir", dataDirectory);
                addOption(command, "--secrets-dir", getSecretsDirectory());
                addOption(command, "--http-port", node.getHttpPort());
                if (role == NodeRole.WALLET) {
                    addOption(command, "--raft-port", node.getRaftPort());
                    addOption(command, "--replicas", String.join(",", getWalletAddresses(ClusterNode::getRaftPort)));
                } else {
                    addOption(command, "--wallets", String.join(",", getWalletAddresses(ClusterNode::getPeerPort)));
                }
                for (String option : nodeOptions.getOrDefault(role, List.of())) {
                    boolean isJvmOption = !option.startsWith("--");
                    command.add(isJvmOption ? command.indexOf("-cp") : command.size(), option);
                }
                putNode(new ClusterNode(node.name(), role, node.pid(), node.httpUrl(), dataDirectory, command));
            }
        }
    }

    private boolean isMemoryLow() {
        int nodeCount =
                getNodes(NodeRole.WALLET).size() + getNodes(NodeRole.GATEWAY).size();
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                < nodeCount * MEMORY_BYTES_PER_DEFAULT_HEAP;
    }

    private static void addOption(List<String> command, String name, Object value) {
        command.add(name);
        command.add(value.toString());
    }

    private static String getOptionName(String option) {
        return option.split("=", 2)[0];
    }
}
