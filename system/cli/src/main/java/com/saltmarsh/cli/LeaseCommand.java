package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
                    "Charge all that an in-doubt lease could have spent as presumed spend. Use it only when the lease's gateway disk and bidders are permanently lost.",
            footer = {"", "Example:", "  saltmarsh lease write-off 17 --yes"})
    static final class WriteOff extends Subcommand {
        @Parameters(paramLabel = "LEASE", description = "The lease's id.")
        private long leaseId;

        @Option(names = "--yes", description = "Confirm the charge, which cannot be undone.")
        private boolean isConfirmed;

        @Option(
                names = "--expected-micros",
                paramLabel = "MICROS",
                description =
                        "Refuse unless the charge is exactly this amount. Default: the amount that it has when the command starts.")
        private @Nullable Long expectedMicros;

        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode charge = client.getJson("/v1/cluster")
                    .path("leases")
                    .valueStream()
                    .filter(lease -> lease.path("id").asLong() == leaseId && lease.has("write_off_micros"))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "lease %d is not in doubt; see `saltmarsh lease list`".formatted(leaseId)))
                    .path("write_off_micros");
            String summary = "a write-off of lease %d charges %s (%d micros)"
                    .formatted(leaseId, CampaignText.formatDollars(charge), charge.asLong());
            if (!isConfirmed) {
                throw new IllegalArgumentException("%s, and cannot be undone; add --yes --expected-micros %d to confirm"
                        .formatted(summary, charge.asLong()));
            }
            long chargeMicros = expectedMicros != null ? expectedMicros : charge.asLong();
            JsonNode result = client.sendJson(
                    "POST", "/v1/leases/" + leaseId + ":write-off?expected_micros=" + chargeMicros, Map.of());
            JsonNode chargedMicros = result.required("charged_micros");
            if (isJson) {
                output.println(JsonNodeFactory.instance
                        .objectNode()
                        .put("lease_id", leaseId)
                        .set("charged_micros", chargedMicros));
                return;
            }
            output.printf(
                    "Wrote off lease %d, and charged %s (%d micros) as presumed spend.%n",
                    leaseId, CampaignText.formatDollars(chargedMicros), chargedMicros.asLong());
            printLeases(result);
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
