package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh lease}. */
@Command(
        name = "lease",
        description = "List cell leases, and settle those whose money is in doubt.",
        subcommands = {LeaseCommand.ListAll.class, LeaseCommand.WriteOff.class, LeaseCommand.ConfirmLog.class},
        footer = {"", "Examples:", "  saltmarsh lease list", "  saltmarsh lease write-off 17 --yes"})
final class LeaseCommand {
    private LeaseCommand() {}

    abstract static class Subcommand extends AdminApiCommand {
        void printLeases(JsonNode cluster) {
            if (isJson) {
                cluster.path("leases").forEach(output::println);
                return;
            }
            var table = new TextTable("LEASE", "GATEWAY", "STATE", "BIDDERS", "HELD", "AS_OF");
            for (JsonNode lease : cluster.path("leases")) {
                table.addRow(
                        lease.path("id"),
                        lease.path("gateway").asText(),
                        lease.path("state").asText(),
                        lease.path("bidders").size(),
                        CampaignText.formatDollars(lease.path("held_micros")),
                        lease.path("as_of").asText());
            }
            output.print(table);
        }
    }

    @Command(
            name = "list",
            description = "List the leases that are open, fenced or in doubt.",
            footer = {"", "Example:", "  saltmarsh lease list --json"})
    static final class ListAll extends Subcommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            printLeases(client.getJson("/v1/cluster"));
        }
    }

    @Command(
            name = "write-off",
            description =
                    "Charge all that an in-doubt lease holds as presumed spend. Use it only when the lease's gateway disk and bidders are permanently lost.",
            footer = {"", "Example:", "  saltmarsh lease write-off 17 --yes"})
    static final class WriteOff extends Subcommand {
        @Parameters(paramLabel = "LEASE", description = "The lease's id.")
        private long leaseId;

        @Option(names = "--yes", description = "Confirm the charge, which cannot be undone.")
        private boolean isConfirmed;

        @Override
        void runCommand(AdminClient client) throws IOException {
            if (!isConfirmed) {
                printLeases(client.getJson("/v1/cluster"));
                throw new IllegalArgumentException(
                        "this charges all that lease %d holds, and cannot be undone; add --yes to confirm"
                                .formatted(leaseId));
            }
            printLeases(client.sendJson("POST", "/v1/leases/" + leaseId + ":write-off", Map.of()));
        }
    }

    @Command(
            name = "confirm-log",
            description =
                    "State that the copied or restored receipt log of a lease is complete, and that the process that wrote it has stopped. An incomplete log can cause overspend.",
            footer = {"", "Example:", "  saltmarsh lease confirm-log 17"})
    static final class ConfirmLog extends Subcommand {
        @Parameters(paramLabel = "LEASE", description = "The lease's id.")
        private long leaseId;

        @Override
        void runCommand(AdminClient client) throws IOException {
            printLeases(client.sendJson("POST", "/v1/leases/" + leaseId + ":confirm-log", Map.of()));
        }
    }
}
