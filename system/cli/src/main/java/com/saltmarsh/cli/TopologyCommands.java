package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code saltmarsh node hosts} and {@code saltmarsh node forget}. */
final class TopologyCommands {
    private TopologyCommands() {}

    /** {@code floors} is the member "floor" of {@code GET /v1/cluster}. */
    static String formatFloors(JsonNode floors) {
        return "Floor: %s for a bid, %s for a stored receipt\n"
                .formatted(formatFloor(floors.path("bids")), formatFloor(floors.path("receipts")));
    }

    private static String formatFloor(JsonNode floor) {
        if (floor.path("zone_count").asInt() > 1) {
            return "2 zones";
        }
        return floor.path("host_count").asInt() > 1 ? "2 hosts" : "1 host";
    }

    abstract static class Subcommand extends AdminApiCommand {
        void printHosts(JsonNode cluster) {
            if (isJson) {
                output.println(((ObjectNode) cluster).retain("floor", "topology_version", "hosts"));
                return;
            }
            var table = new TextTable("HOST", "ZONE", "NODES", "ABSENT");
            for (JsonNode host : cluster.path("hosts")) {
                table.addRow(
                        host.path("host_id").asText(),
                        host.path("zone").asText(),
                        joinNames(host.path("nodes")),
                        joinNames(host.path("absent_nodes")));
            }
            output.print(table);
            output.print(formatFloors(cluster.path("floor")));
            output.println(
                    "Topology version: " + cluster.path("topology_version").asLong());
        }

        private static String joinNames(JsonNode names) {
            return names.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
        }
    }

    @Command(
            name = "hosts",
            description = "List the registered hosts, and the floor: how many hosts and zones must have each bid.",
            footer = {"", "Example:", "  saltmarsh node hosts"})
    static final class ListHosts extends Subcommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            printHosts(client.getJson("/v1/cluster"));
        }
    }

    @Command(
            name = "forget",
            description =
                    "Deregister the gateways and bidders of a host or a zone that is gone for good. This can lower the floor.",
            footer = {
                "",
                "Examples:",
                "  saltmarsh node forget --host-id rack4-07",
                "  saltmarsh node forget --zone eu-west-1c"
            })
    static final class Forget extends Subcommand {
        static final class Location {
            @Option(names = "--host-id", paramLabel = "ID", description = "The host, as 'node hosts' shows it.")
            private @Nullable String hostId;

            @Option(names = "--zone", paramLabel = "ZONE", description = "The zone.")
            private @Nullable String zone;
        }

        @ArgGroup(multiplicity = "1")
        private Location location = new Location();

        @Option(
                names = "--expected-version",
                paramLabel = "N",
                description =
                        "Refuse if one of its nodes has registered after this topology version. Default: the present one.")
        private @Nullable Long expectedVersion;

        @Override
        void runCommand(AdminClient client) throws IOException {
            long version = expectedVersion != null
                    ? expectedVersion
                    : client.getJson("/v1/cluster").required("topology_version").asLong();
            String query = location.zone != null
                    ? "zone=" + AdminClient.encodeComponent(location.zone)
                    : "host_id=" + AdminClient.encodeComponent(Objects.requireNonNull(location.hostId));
            printHosts(client.sendJson(
                    "POST", "/v1/topology:forget?%s&expected_version=%d".formatted(query, version), Map.of()));
        }
    }
}
