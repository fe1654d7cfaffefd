package com.saltmarsh.cli;

import static com.saltmarsh.cli.CampaignText.formatDollars;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh receipts}. */
@Command(
        name = "receipts",
        description = "Sum charged bids by day for invoices, and export, reconcile and prune their records.",
        subcommands = {
            DailySpendCommand.class,
            ReceiptsCommand.Export.class,
            ReceiptsCommand.Reconcile.class,
            PruneCommand.class,
            ReceiptsCommand.Status.class,
            ReceiptsCommand.RescanArchive.class
        },
        footer = {
            "",
            "Examples:",
            "  saltmarsh receipts daily invoices.csv --from 2027-01-01 --to 2027-02-01",
            "  saltmarsh receipts export january.csv --from 2027-01-01 --to 2027-02-01",
            "  saltmarsh receipts reconcile"
        })
final class ReceiptsCommand {
    private ReceiptsCommand() {}

    @Command(
            name = "export",
            description = "Write each charged bid once. Invoice the rows whose status is confirmed.",
            footer = {
                "",
                "Examples:",
                "  saltmarsh receipts export january.csv --from 2027-01-01 --to 2027-02-01",
                "  saltmarsh receipts export --campaign spring-sale bids.ndjson.gz"
            })
    static final class Export extends CampaignFileCommands.FileCommand {
        @Parameters(
                paramLabel = "FILE",
                arity = "0..1",
                description = "The file to write, which is gzipped if its name ends in .gz. Default: standard output.")
        private String file = STANDARD_STREAM;

        @Option(
                names = "--from",
                paramLabel = "TIME",
                description = "The first time to include. UTC unless it has an offset.")
        private @Nullable String fromTime;

        @Option(
                names = "--to",
                paramLabel = "TIME",
                description = "The first time to exclude. A date means the start of that day.")
        private @Nullable String toTime;

        @Option(names = "--campaign", paramLabel = "ID", description = "Only this campaign's bids.")
        private @Nullable String campaignId;

        @Option(
                names = "--allow-incomplete",
                description = "Skip receipts that are pruned, unreported or on no reachable node, instead of failing.")
        private boolean allowIncomplete;

        @Mixin
        private RawCsvOption rawCsv;

        @Override
        void runCommand(AdminClient client) throws IOException {
            String target = "/v1/receipts?format=" + rawCsv.selectFormat(selectExportFormat(file))
                    + formatParameter("from", fromTime) + formatParameter("to", toTime)
                    + formatParameter("campaign_id", campaignId) + "&allow_incomplete=" + allowIncomplete;
            downloadResource(client, target, file);
        }
    }

    @Command(
            name = "reconcile",
            description = "Check that every campaign's receipts equal its spend, to the micro. Exits with 1 if not.",
            footer = {"", "Example:", "  saltmarsh receipts reconcile"})
    static final class Reconcile extends ReceiptScanCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode result = runScan(client, "GET", "/v1/receipts:reconcile", "");
            if (!result.path("reconciled").asBoolean()) {
                throw new IOException(
                        "%d campaigns differ from their receipts, and %d parts of logs are missing or damaged"
                                .formatted(
                                        result.path("mismatches").size(),
                                        result.path("missing_extents").size()));
            }
        }

        @Override
        void printText(JsonNode result) {
            output.printf(
                    "Ledger:   %s in %,d campaigns%n",
                    formatDollars(result.path("spent_micros")),
                    result.path("campaign_count").asLong());
            output.printf(
                    "Receipts: %s in %,d receipts%n",
                    formatDollars(result.path("receipt_micros")),
                    result.path("receipt_count").asLong());
            output.printf("Pruned:   %s%n", formatDollars(result.path("pruned_micros")));
            for (JsonNode extent : result.path("missing_extents")) {
                output.printf("No reachable node has %s.%n", formatExtent(extent));
            }
            for (JsonNode writeOff : result.path("write_offs")) {
                output.printf(
                        "Lease %s was written off, and %s of that charge has no receipts.%n",
                        writeOff.path("lease_id"), formatDollars(writeOff.path("unattributed_micros")));
            }
            var table = new TextTable(
                    "CAMPAIGN", "LEDGER_CONFIRMED", "RECEIPTS_CONFIRMED", "LEDGER_PRESUMED", "RECEIPTS_PRESUMED");
            for (JsonNode mismatch : result.path("mismatches")) {
                table.addRow(
                        mismatch.path("campaign_id").asText(),
                        formatDollars(mismatch.path("ledger_confirmed_micros")),
                        formatDollars(mismatch.path("receipt_confirmed_micros")),
                        formatDollars(mismatch.path("ledger_presumed_micros")),
                        formatDollars(mismatch.path("receipt_presumed_micros")));
            }
            output.print(result.path("reconciled").asBoolean() ? "Every campaign reconciles.\n" : table);
        }
    }

    @Command(
            name = "status",
            description =
                    "Check that every receipt has all its copies, so that another node may be retired. Exits with 1 if not.",
            footer = {"", "Example:", "  until saltmarsh receipts status; do sleep 10; done"})
    static final class Status extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode status = client.getJson("/v1/receipts:status");
            long underReplicatedCount = status.path("under_replicated_records").asLong();
            long unreachableCount = status.path("unreachable_records").asLong();
            output.println(
                    isJson
                            ? status
                            : "Log records with too few reachable copies: %,d. With none: %,d. In the archive: %,d."
                                    .formatted(
                                            underReplicatedCount,
                                            unreachableCount,
                                            status.path("archived_records").asLong()));
            long legacyCount = status.path("legacy_archived_records").asLong();
            if (legacyCount > 0 && !isJson) {
                output.printf(
                        "%d archived records are under the keys of a release before 0.4.0, lease-*/.%n", legacyCount);
            }
            status.path("archive_failures")
                    .forEachEntry((name, failure) ->
                            System.err.printf("Archiving fails on %s: %s%n", name, failure.asText()));
            JsonNode names = status.path("unreachable_nodes");
            if (underReplicatedCount + unreachableCount > 0) {
                throw new IOException("not every receipt has all its copies"
                        + (names.isEmpty() ? "" : "; start, replace or remove the unreachable nodes " + names));
            }
            if (!names.isEmpty()) {
                System.err.printf("This result is for the cluster without the unreachable nodes %s.%n", names);
            }
        }
    }

    @Command(
            name = "rescan-archive",
            description =
                    "Update the wallet's index of the archive, after objects were lost or put back. It changes no object.",
            footer = {"", "Example:", "  saltmarsh receipts rescan-archive"})
    static final class RescanArchive extends ReceiptScanCommand {
        @Option(
                names = "--allow-incomplete",
                description = "Accept an archive that has none of the archived records, after all of it was lost.")
        private boolean allowIncomplete;

        @Option(
                names = "--adopt-legacy-keys",
                description =
                        "Also index the objects that releases before 0.4.0 wrote, of which this cluster has no record. Use it only if no other cluster has used this archive.")
        private boolean adoptLegacyKeys;

        @Override
        void runCommand(AdminClient client) throws IOException {
            runScan(
                    client,
                    "POST",
                    "/v1/receipts:rescan-archive",
                    "&allow_incomplete=" + allowIncomplete + "&adopt_legacy_keys=" + adoptLegacyKeys);
        }

        @Override
        void printText(JsonNode result) {
            result.path("added_extents").forEach(extent -> output.printf("Found %s.%n", formatExtent(extent)));
            result.path("removed_extents")
                    .forEach(extent -> output.printf("The archive lacks %s.%n", formatExtent(extent)));
            output.println("The index agrees with the archive.");
        }
    }

    private static String formatExtent(JsonNode extent) {
        return "positions %s to %s of lease %s"
                .formatted(extent.path("first_position"), extent.path("last_position"), extent.path("lease_id"));
    }
}
