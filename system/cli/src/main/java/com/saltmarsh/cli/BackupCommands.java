package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.node.wallet.WalletNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh wallet} that recover from the loss of every replica's disk. */
final class BackupCommands {
    private BackupCommands() {}

    @Command(
            name = "backup",
            description = "Save the ledger of a running cluster: campaigns, balances and the audit log.",
            footer = {"", "Example:", "  saltmarsh wallet backup wallet.backup"})
    static final class Backup extends AdminApiCommand {
        @Parameters(paramLabel = "FILE", description = "The file to write.")
        private String file;

        @Override
        void runCommand(AdminClient client) throws IOException {
            // A backup is a gzip stream, so a name that ends in .gz is right as well.
            FileFormats.requireName(file, "backup");
            downloadResource(client, "/v1/wallet:backup", file);
        }

        @Override
        boolean isDownloadText() {
            return false;
        }
    }

    @Command(
            name = "restore",
            description =
                    "Create a cluster from a backup. Run it instead of 'wallet format', on one replica, with every node stopped.",
            footer = {
                "",
                "Example:",
                "  saltmarsh wallet restore wallet.backup --data-dir wallet-0 \\",
                "    --replicas 127.0.0.1:7402,127.0.0.1:7405,127.0.0.1:7408"
            })
    static final class Restore implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "A file that 'wallet backup' wrote.")
        private Path file;

        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "DIR",
                description = "The replica's data directory, which must belong to no cluster.")
        private Path dataDirectory;

        @Mixin
        private ReplicaCommands.ReplicasOption replicas;

        @Option(names = "--json", description = "Print JSON.")
        private boolean isJson;

        @Override
        public Integer call() throws IOException, InterruptedException {
            long backupMillis = WalletNode.restoreBackup(file, dataDirectory, replicas.listAddresses());
            String backupTime = Instant.ofEpochMilli(backupMillis).toString();
            System.out.println(
                    isJson
                            ? JsonNodeFactory.instance.objectNode().put("backup_time", backupTime)
                            : "Restored the backup of %s. Start every node, and run 'saltmarsh wallet finish-restore'."
                                    .formatted(backupTime));
            return 0;
        }
    }

    @Command(
            name = "finish-restore",
            description =
                    "Recover the bids and the campaign changes since the backup from the gateways' disks, and allow bidding again.",
            footer = {"", "Example:", "  saltmarsh wallet finish-restore --dry-run"})
    static final class FinishRestore extends ReceiptScanCommand {
        @Option(names = "--dry-run", description = "Show the result, and change nothing.")
        private boolean isDryRun;

        @Option(
                names = "--allow-incomplete",
                description = "Finish although receipts may be missing. Their spend can then be spent again.")
        private boolean allowIncomplete;

        @Option(
                names = "--confirm-gateways",
                paramLabel = "NAME,...",
                description =
                        "State that the backup is this cluster's, and that no other gateway has bid since. Needed only if the command asks for it.")
        private @Nullable String confirmedGateways;

        @Override
        Map<String, String> fetchPreconditions(AdminClient client) throws IOException {
            String version =
                    client.getJson("/v1/cluster").required("restore_version").asText();
            return Map.of("If-Match", '"' + version + '"');
        }

        @Override
        void runCommand(AdminClient client) throws IOException {
            runScan(
                    client,
                    "POST",
                    "/v1/wallet:finish-restore",
                    "&dry_run=" + isDryRun + "&allow_incomplete=" + allowIncomplete
                            + (confirmedGateways == null
                                    ? ""
                                    : "&confirm_gateways="
                                            + URLEncoder.encode(confirmedGateways, StandardCharsets.UTF_8)));
        }

        @Override
        void printText(JsonNode result) {
            output.printf(
                    "Spend since the backup: %s confirmed, %s presumed.%n",
                    CampaignText.formatDollars(result.path("confirmed_micros")),
                    CampaignText.formatDollars(result.path("presumed_micros")));
            output.printf(
                    "Campaigns created or edited since the backup: %d.%n",
                    result.path("restored_campaign_count").asLong());
            result.path("problems").forEach(problem -> output.println("Warning: " + problem.asText()));
            int lostCount = result.path("lost_campaign_ids").size();
            if (lostCount > 0) {
                output.printf(
                        "No gateway has recorded %d of the campaigns that were created after the backup. They become lost-campaign-N. Subtract their spend from the budgets when you create them again.%n",
                        lostCount);
            }
            output.println(isDryRun ? "Dry run: nothing was changed." : "The cluster can bid again.");
        }
    }
}
