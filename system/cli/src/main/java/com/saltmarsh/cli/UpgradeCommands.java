package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

/** The subcommands of {@code saltmarsh wallet} that show and raise the cluster version. */
final class UpgradeCommands {
    private UpgradeCommands() {}

    @Command(
            name = "upgrade-status",
            description = "Show the active cluster version, and the newest that each node supports.",
            footer = {"", "Example:", "  saltmarsh wallet upgrade-status"})
    static final class Status extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode status = client.getJson("/v1/upgrade");
            if (isJson) {
                output.println(status);
                return;
            }
            output.printf(
                    "Active cluster version: %d%n",
                    status.path("active_version").asInt());
            var table = new TextTable("NODE", "ROLE", "NEWEST VERSION");
            for (JsonNode node : status.path("nodes")) {
                table.addRow(
                        node.path("name").asText(),
                        node.path("role").asText(),
                        node.path("newest_version").asInt());
            }
            output.print(table);
        }
    }

    @Command(
            name = "finalize-upgrade",
            description = {
                "Activate the cluster version of the new release, once every node runs it.",
                "This enables its features and stored formats. The previous release cannot run in this cluster afterward."
            },
            footer = {"", "Example:", "  saltmarsh wallet finalize-upgrade"})
    static final class Finalize extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode before = client.getJson("/v1/upgrade");
            int version = before.path("newest_version").asInt();
            JsonNode after = client.sendJson("POST", "/v1/upgrade:finalize?version=" + version, Map.of());
            if (isJson) {
                output.println(after);
            } else if (before.path("active_version").asInt() == version) {
                output.printf("Cluster version %d is already active, and no node supports a newer one.%n", version);
            } else {
                output.printf("Activated cluster version %d.%n", version);
            }
        }
    }
}
