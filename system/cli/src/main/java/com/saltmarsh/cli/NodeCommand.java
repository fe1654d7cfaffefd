package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh node}. */
@Command(
        name = "node",
        description = "List the nodes and hosts that the wallet knows, and remove those that will not return.",
        subcommands = {
            NodeCommand.ListAll.class,
            NodeCommand.Remove.class,
            TopologyCommands.ListHosts.class,
            TopologyCommands.Forget.class
        },
        footer = {"", "Examples:", "  saltmarsh node list", "  saltmarsh node remove gateway-7"})
final class NodeCommand {
    private NodeCommand() {}

    abstract static class Subcommand extends AdminApiCommand {
        void printNodes(JsonNode cluster) {
            if (isJson) {
                cluster.path("nodes").forEach(output::println);
                return;
            }
            var table = new TextTable("NAME", "ROLE", "HOST", "ZONE", "URL");
            for (JsonNode node : cluster.path("nodes")) {
                table.addRow(
                        node.path("name").asText(),
                        node.path("role").asText()
                                + (node.path("name").equals(cluster.path("leader")) ? " (leader)" : ""),
                        node.path("host_id").asText(),
                        node.path("zone").asText(),
                        node.path("http_url").asText());
            }
            output.print(table);
        }
    }

    @Command(
            name = "list",
            description = "List the wallet replicas, every gateway that has had a lease, and the bidders in a cell.",
            footer = {"", "Example:", "  saltmarsh node list --json"})
    static final class ListAll extends Subcommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            printNodes(client.getJson("/v1/cluster"));
        }
    }

    @Command(
            name = "remove",
            description =
                    "Remove a stopped gateway or wallet replica from the list, so that no node contacts it again.",
            footer = {"", "Example:", "  saltmarsh node remove gateway-7"})
    static final class Remove extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The node's name.")
        private String name;

        @Option(
                names = "--confirm-erased",
                description =
                        "State that the gateway's data directory is erased or lost. Needed only for the last gateway.")
        private boolean isErased;

        @Override
        void runCommand(AdminClient client) throws IOException {
            printNodes(client.removeNode(name, isErased));
        }
    }
}
