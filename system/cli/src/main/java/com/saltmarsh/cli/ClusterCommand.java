package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.LocalCluster.NodeState;
import com.saltmarsh.cluster.LocalCluster.NodeStatus;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.console.ConsoleRoutes;
import com.saltmarsh.node.bidder.PricerJar;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code saltmarsh cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine, with one process per node.",
        subcommands = {
            ClusterCommand.Up.class,
            ClusterCommand.Scale.class,
            ClusterCommand.Status.class,
            ClusterCommand.Down.class
        },
        footer = {
            "",
            "Examples:",
            "  saltmarsh cluster up --data-dir data",
            "  saltmarsh cluster scale --data-dir data --bidders 8",
            "  saltmarsh cluster down --data-dir data"
        })
final class ClusterCommand {
    private ClusterCommand() {}

    abstract static class Subcommand implements Callable<Integer> {
        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIR",
                defaultValue = "${env:SALTMARSH_DATA_DIR}",
                description = "The cluster's directory. Default: $SALTMARSH_DATA_DIR.")
        Path directory;

        @Option(names = "--json", description = "Print the nodes as JSON.")
        boolean isJson;

        LocalCluster openCluster() throws IOException {
            return LocalCluster.open(directory, System.err::println);
        }

        void printStatus(LocalCluster cluster, boolean showsFloors) throws IOException {
            var table = new TextTable("NAME", "STATE", "PID", "URL");
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            ArrayNode nodes = json.putArray("nodes");
            List<NodeStatus> statuses = cluster.getStatus();
            for (NodeStatus status : statuses) {
                ClusterNode node = status.node();
                String state = status.state().name().toLowerCase(Locale.ROOT);
                Long pid = status.state() == NodeState.STOPPED ? null : node.pid();
                table.addRow(node.name(), state, Objects.toString(pid, "-"), node.httpUrl());
                nodes.addObject()
                        .put("name", node.name())
                        .put("role", node.role().getLabel())
                        .put("state", state)
                        .put("pid", pid)
                        .put("http_url", node.httpUrl());
            }
            // A replica is ready only while it reaches a quorum.
            boolean hasQuorum = statuses.stream()
                    .anyMatch(status -> status.node().role() == NodeRole.WALLET && status.state() == NodeState.READY);
            JsonNode floors = showsFloors && hasQuorum ? cluster.readFloors() : null;
            if (isJson) {
                System.out.println(floors == null ? json : json.set("floor", floors));
            } else {
                System.out.print(table + (floors == null ? "" : TopologyCommands.formatFloors(floors)));
            }
        }
    }

    abstract static class SizingSubcommand extends Subcommand {
        @Option(
                names = "--gateways",
                paramLabel = "N",
                description = "The number of gateways; 2 in a new cluster. At most one runs for each bidder.")
        @Nullable
        Integer gatewayCount;

        @Option(
                names = "--bidders",
                paramLabel = "N",
                description =
                        "The number of bidders; in a new cluster 3 for each gateway, which its embedded bidder needs as witnesses.")
        @Nullable
        Integer bidderCount;
    }

    @Command(
            name = "up",
            description = "Create a cluster, or restart the one in DIR with its data, and wait until it is ready.",
            footer = {
                "",
                "Examples:",
                "  saltmarsh cluster up --data-dir data",
                "  saltmarsh cluster up --data-dir large --gateways 8 --bidders 100"
            })
    static final class Up extends SizingSubcommand {
        @Option(
                names = "--wallets",
                paramLabel = "N",
                description = "The wallet replicas of a new cluster. Default: 3.")
        private @Nullable Integer walletCount;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first port of a new cluster. Default: 7400.")
        private @Nullable Integer basePort;

        @Option(names = "--deadline-ms", paramLabel = "MS", description = "The gateways' deadline for a bid.")
        private @Nullable Integer deadlineMillis;

        @Option(names = "--receipt-durability", paramLabel = "MODE", description = "The gateways' receipt durability.")
        private @Nullable String receiptDurability;

        @Option(
                names = "--node-option",
                paramLabel = "ROLE:OPTION",
                description =
                        "A node or JVM option, such as bidder:--warm-up-ms=0 or wallet:-Xmx2g. Repeatable, and kept for later starts.")
        private List<String> nodeOptions = new ArrayList<>();

        @Option(
                names = "--pricer",
                paramLabel = "JAR",
                description =
                        "Load this pricing model in each bidder, and make the cluster use it. Kept for later starts.")
        private @Nullable Path pricerPath;

        @Override
        public Integer call() throws IOException, InterruptedException {
            Map<NodeRole, List<String>> optionsByRole = groupNodeOptions();
            String pricerName = pricerPath == null
                    ? null
                    : PricerJar.open(pricerPath).createPricer().getName();
            LocalCluster cluster = ClusterManifest.exists(directory) ? openCluster() : createCluster();
            List<String> walletUrls = cluster.readManifest().getHttpUrls(NodeRole.WALLET);
            warnIfIgnored("--wallets", walletCount, walletUrls.size());
            warnIfIgnored(
                    "--base-port", basePort, URI.create(walletUrls.getFirst()).getPort());
            cluster.start(optionsByRole, pricerName);
            cluster.scale(gatewayCount, bidderCount);
            printStatus(cluster, /* showsFloors= */ false);
            System.err.printf(
                    "Console: %s%s (sign in with admin_token of %s)%n",
                    cluster.readManifest().getHttpUrls(NodeRole.WALLET).getFirst(),
                    ConsoleRoutes.PATH,
                    cluster.getDirectory().resolve("cluster.json"));
            return 0;
        }

        private LocalCluster createCluster() throws IOException {

            int newGatewayCount = Objects.requireNonNullElse(gatewayCount, 2);
            int witnessCount = WitnessPolicy.DEFAULT.addWitness().witnessCount();
            return LocalCluster.create(
                    directory,
                    Objects.requireNonNullElse(walletCount, 3),
                    newGatewayCount,
                    Objects.requireNonNullElse(bidderCount, witnessCount * newGatewayCount),
                    Objects.requireNonNullElse(basePort, 7400),
                    System.err::println);
        }

        private Map<NodeRole, List<String>> groupNodeOptions() {
            List<String> options = new ArrayList<>(nodeOptions);
            if (deadlineMillis != null) {
                options.add("gateway:--deadline-ms=" + deadlineMillis);
            }
            if (pricerPath != null) {
                options.add("bidder:--pricer=" + pricerPath.toAbsolutePath());
            }
            if (receiptDurability != null) {
                options.add("gateway:--receipt-durability=" + receiptDurability);
            }
            Map<NodeRole, List<String>> optionsByRole = new EnumMap<>(NodeRole.class);
            for (String option : options) {
                if (!option.matches("(wallet|gateway|bidder):-[-XD].+")) {
                    throw new UsageException(
                            "--node-option=%s must be wallet, gateway or bidder, then :--NAME=VALUE, :-X... or :-D..."
                                    .formatted(option));
                }
                String[] parts = option.split(":", 2);
                optionsByRole
                        .computeIfAbsent(NodeRole.valueOf(parts[0].toUpperCase(Locale.ROOT)), _ -> new ArrayList<>())
                        .add(parts[1]);
            }
            return optionsByRole;
        }

        private static void warnIfIgnored(String option, @Nullable Integer requested, int actual) {
            if (requested != null && requested != actual) {
                System.err.printf(
                        "warning: %s=%d is ignored, because the cluster was created with %d%n",
                        option, requested, actual);
            }
        }
    }

    @Command(
            name = "scale",
            description = "Start or drain bidders or gateways until the given number run.",
            footer = {"", "Example:", "  saltmarsh cluster scale --data-dir data --bidders 8 --gateways 3"})
    static final class Scale extends SizingSubcommand {
        @Override
        public Integer call() throws IOException, InterruptedException {
            if (gatewayCount == null && bidderCount == null) {
                throw new UsageException("--bidders or --gateways is required");
            }
            LocalCluster cluster = openCluster();
            cluster.scale(gatewayCount, bidderCount);
            printStatus(cluster, /* showsFloors= */ false);
            return 0;
        }
    }

    @Command(
            name = "status",
            description = "Show whether each node is ready, not_ready or stopped, and the floor of a bid's copies.",
            footer = {"", "Example:", "  saltmarsh cluster status --data-dir data --json"})
    static final class Status extends Subcommand {
        @Override
        public Integer call() throws IOException {
            printStatus(openCluster(), /* showsFloors= */ true);
            return 0;
        }
    }

    @Command(
            name = "down",
            description = "Drain and stop every node. The data stays in DIR.",
            footer = {"", "Example:", "  saltmarsh cluster down --data-dir data"})
    static final class Down extends Subcommand {
        @Override
        public Integer call() throws IOException, InterruptedException {
            LocalCluster cluster = openCluster();
            cluster.stop();
            printStatus(cluster, /* showsFloors= */ false);
            return 0;
        }
    }
}
