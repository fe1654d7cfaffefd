package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.Commands.runCommand;
import static com.saltmarsh.faultsuite.Commands.runScript;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each node a network namespace, linked to that of the scenario, which routes and filters between them. The
 * scenario runs under {@link #UNSHARE_COMMAND}, so nothing here changes the host's network or mounts, and everything
 * ends with the scenario's process.
 */
final class Namespaces {
    static final List<String> UNSHARE_COMMAND = List.of(
            "unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc");

    private static final String SUBNET_PREFIX = "192.0.2.";
    private static final String ROUTER_SCRIPT = """
            mount -t tmpfs run /run
            mount -t tmpfs shm /dev/shm
            ip link set lo up
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft 'add table ip faults; add chain ip faults forward { type filter hook forward priority 0; }'
            """;
    private static final String HOST_SCRIPT = """
            ip netns add %1$s
            ip link add name %1$s type veth peer name eth0 netns %1$s
            ip address add 192.0.2.254 peer %2$s dev %1$s
            ip link set dev %1$s up
            ip -netns %1$s address add %2$s peer 192.0.2.254 dev eth0
            ip -netns %1$s link set lo up
            ip -netns %1$s link set eth0 up
            ip -netns %1$s route add default via 192.0.2.254
            """;

    private Namespaces() {}

    /** Returns why this user cannot create the namespaces, or nothing if that works. */
    static Optional<String> findSetupError() {
        String script = ROUTER_SCRIPT + HOST_SCRIPT.formatted("probe", formatAddress(0));
        try {
            runCommand(Stream.concat(UNSHARE_COMMAND.stream(), Stream.of("sh", "-ec", script))
                    .toArray());
            return Optional.empty();
        } catch (IOException exception) {
            return Optional.of(exception.toString().lines().toList().getLast());
        }
    }

    static String formatAddress(int nodeIndex) {
        return SUBNET_PREFIX + (nodeIndex + 1);
    }

    static void createNetwork(List<Node> nodes) throws IOException {
        runScript(ROUTER_SCRIPT);
        for (Node node : nodes) {
            runScript(HOST_SCRIPT.formatted(node.name(), node.host()));
        }
    }

    /** Silently drops what {@code senders} send to {@code receivers}. The load generator still reaches every node. */
    static void dropPackets(List<Node> senders, List<Node> receivers) throws IOException {
        runCommand(
                "nft",
                "add rule ip faults forward ip saddr %s ip daddr %s drop"
                        .formatted(formatSet(senders), formatSet(receivers)));
    }

    static void acceptAllPackets() throws IOException {
        runCommand("nft", "flush chain ip faults forward");
    }

    private static String formatSet(List<Node> nodes) {
        return nodes.stream().map(Node::host).collect(Collectors.joining(", ", "{ ", " }"));
    }
}
