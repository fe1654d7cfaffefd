package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.admin.format.ReceiptReader;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.receipt.finance.ExportSelector;
import com.saltmarsh.receipt.finance.PruneScope;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh receipts prune}. */
@Command(
        name = "prune",
        description = "Delete old receipts that you have exported, and keep their totals in the ledger.",
        footer = {
            "",
            "Example:",
            "  saltmarsh receipts export 2026.csv.gz --to 2027-01-01",
            "  saltmarsh receipts prune --before 2027-01-01 2026.csv.gz",
            "  saltmarsh wallet backup wallet.backup"
        })
final class PruneCommand extends ReceiptScanCommand {
    private static final String PRUNE_PATH = "/v1/receipts:prune";
    private static final int BUFFER_BYTES = 64 << 10;

    @Parameters(
            paramLabel = "FILE",
            arity = "0..*",
            description =
                    "Exports that together have every receipt to delete: CSV or NDJSON, gzipped if the name ends in .gz, or - for standard input. They may overlap, and have other receipts.")
    private List<String> files = List.of();

    @Option(
            names = "--before",
            required = true,
            paramLabel = "TIME",
            description = "The first time to keep. UTC unless it has an offset.")
    private String beforeTime;

    @Option(names = "--dry-run", description = "Count the receipts and check any FILE, and delete nothing.")
    private boolean isDryRun;

    @Option(
            names = "--allow-incomplete",
            description =
                    "Accept that receipts are missing: invoices omit them until they return. Logs that a stopped node may complete are not pruned.")
    private boolean allowIncomplete;

    @Override
    void runCommand(AdminClient client) throws IOException {
        String parameters = formatParameter("before", beforeTime) + "&allow_incomplete=" + allowIncomplete;
        if (!files.isEmpty()) {
            // The scan can take long, so a mistyped name fails first.
            files.forEach(PruneCommand::requireReadable);
            JsonNode plan = fetchResult(client, "POST", PRUNE_PATH, parameters + "&dry_run=true&include_scope=true");
            var selector = new ExportSelector(ApiJson.MAPPER.treeToValue(plan.path("scope"), PruneScope.class));
            for (String file : files) {
                readExport(file, selector);
            }
            selector.countMissingRows()
                    .forEach((date, count) -> System.err.printf("The files lack %,d receipts of %s.%n", count, date));
            parameters += "&export_count=%d&export_digest=%s"
                    .formatted(
                            selector.getDigest().getRowCount(),
                            selector.getDigest().formatDigest());
        }
        runScan(client, "POST", PRUNE_PATH, parameters + "&dry_run=" + isDryRun);
    }

    private static void requireReadable(String file) {
        if (!file.equals(STANDARD_STREAM) && (!Files.isReadable(Path.of(file)) || Files.isDirectory(Path.of(file)))) {
            throw new UsageException(
                    "FILE=%s must be a readable file that `saltmarsh receipts export` wrote".formatted(file));
        }
    }

    private static void readExport(String file, ExportSelector selector) throws IOException {
        try (var _ = new ElapsedTimePrinter("Reading " + file);
                InputStream input = file.equals(STANDARD_STREAM) ? System.in : new FileInputStream(file);
                InputStream text = FileFormats.isGzip(file) ? new GZIPInputStream(input, BUFFER_BYTES) : input) {
            ReceiptReader.readRows(text, selector::offerRow);
        } catch (IOException exception) {
            String cause = exception.getMessage() == null ? "unexpected end of file" : exception.getMessage();
            throw new IOException("nothing was pruned; %s: %s".formatted(file, cause), exception);
        }
    }

    @Override
    void printText(JsonNode result) {
        output.printf(
                isDryRun
                        ? "Dry run: %,d receipts before %s would be pruned.%n"
                        : "Pruned %,d receipts before %s. Take a new wallet backup now.%n",
                result.path("pruned_count").asLong(),
                result.path("before").asText());
        if (result.path("uninvoiced_micros").asLong() != 0) {
            output.printf(
                    "Invoices omit %s of confirmed spend until its receipts return.%n",
                    CampaignText.formatDollars(result.path("uninvoiced_micros")));
        }
        if (!result.path("skipped_lease_ids").isEmpty()) {
            output.printf(
                    "The logs of leases %s are incomplete, and are kept in whole or in part.%n",
                    result.path("skipped_lease_ids"));
        }
    }
}
