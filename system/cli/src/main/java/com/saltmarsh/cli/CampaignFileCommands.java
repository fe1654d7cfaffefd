package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.admin.format.CampaignBatch;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh campaign} that move many campaigns to and from a file. */
final class CampaignFileCommands {
    private CampaignFileCommands() {}

    enum Format {
        CSV,
        NDJSON
    }

    abstract static class FileCommand extends AdminApiCommand {

        @Option(
                names = "--format",
                paramLabel = "FORMAT",
                description =
                        "csv or ndjson. Default: ndjson for .ndjson, .jsonl and .json files, csv for .csv files, and otherwise csv, or ndjson for an export with --json.")
        private @Nullable Format format;

        /** {@code --json} selects the format unless {@code --format} or the file's extension does. Refuses a name of another format. */
        String selectExportFormat(String file) {
            boolean followsJsonOption =
                    isJson && format == null && !file.toLowerCase(Locale.ROOT).matches(".*\\.csv(\\.gz)?");
            String exportFormat = isCsv(file) && !followsJsonOption ? "csv" : "ndjson";
            FileFormats.requireName(file, exportFormat);
            return exportFormat;
        }

        boolean isCsv(String file) {
            return format == null
                    ? !file.toLowerCase(Locale.ROOT).matches(".*\\.(ndjson|jsonl?)(\\.gz)?")
                    : format == Format.CSV;
        }
    }

    @Command(
            name = "import",
            description = "Create and update campaigns from a file, all or none. Spend is never reset.",
            footer = {
                "",
                "Examples:",
                "  saltmarsh campaign import campaigns.csv --dry-run",
                "  printf 'id,budget_usd\\nspring-sale,750\\n' | saltmarsh campaign import -"
            })
    static final class Import extends FileCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "The file, which is gzipped if its name ends in .gz, or - for standard input.")
        private String file;

        @Option(names = "--dry-run", description = "Show the differences, and change nothing.")
        private boolean isDryRun;

        @Option(
                names = "--overwrite",
                description = "Ignore the file's versions, and so undo changes made since its export.")
        private boolean shouldOverwrite;

        @Mixin
        private HighPriceOption highPrice;

        @Option(
                names = "--encoding",
                paramLabel = "NAME",
                description = "The CSV file's encoding, such as windows-1252 or UTF-16. Default: UTF-8.")
        private Charset encoding = StandardCharsets.UTF_8;

        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode result = sendFile(client);
            if (isJson) {
                output.println(result);
                return;
            }
            var table = new TextTable("CAMPAIGN", "ACTION", "CHANGES");
            for (JsonNode difference : result.path("differences")) {
                table.addRow(
                        difference.path("campaign_id").asText(),
                        difference.path("action").asText(),
                        CampaignText.formatChanges(difference));
            }
            output.print(result.path("differences").isEmpty() ? "" : table);
            output.printf(
                    isDryRun
                            ? "Dry run: %s to create, %s to update, %s unchanged.%n"
                            : "%s created, %s updated, %s unchanged.%n",
                    result.path("created"),
                    result.path("updated"),
                    result.path("unchanged"));
            JsonNode skippedIds = result.path("skipped_campaign_ids");
            if (!skippedIds.isEmpty()) {
                output.printf(
                        "%d skipped, to keep changes made since the export (--overwrite undoes them): %s%n",
                        skippedIds.size(), CampaignText.formatValue("id", skippedIds));
            }
            JsonNode pausedIds = result.path("paused_campaign_ids");
            if (!pausedIds.isEmpty()) {
                output.printf(
                        "%d created paused, because a pause arrived during the import: %s%n",
                        pausedIds.size(), CampaignText.formatValue("id", pausedIds));
            }
        }

        private JsonNode sendFile(AdminClient client) throws IOException {
            byte[] content;
            try (InputStream input = file.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(Path.of(file))) {
                content = input.readNBytes(CampaignBatch.MAX_FILE_BYTES + 1);
            }
            if (content.length > CampaignBatch.MAX_FILE_BYTES) {
                throw new IOException(
                        "%s exceeds %d MiB; split it".formatted(file, CampaignBatch.MAX_FILE_BYTES >> 20));
            }
            String contentType = isCsv(file) ? "text/csv; charset=" + encoding : "application/x-ndjson";
            String contentEncoding = file.toLowerCase(Locale.ROOT).endsWith(".gz") ? "gzip" : "identity";
            try (var _ = new ElapsedTimePrinter("Importing %,d bytes".formatted(content.length))) {
                return AdminClient.readJson(client.sendRequest(
                        "POST",
                        "/v1/campaigns:import?dry_run=%s&overwrite=%s&list_version=%s&%s"
                                .formatted(
                                        isDryRun,
                                        shouldOverwrite,
                                        client.fetchListVersion(),
                                        highPrice.formatParameter()),
                        Map.of("Content-Type", contentType, "Content-Encoding", contentEncoding),
                        BodyPublishers.ofByteArray(content)));
            } catch (AdminApiException exception) {
                JsonNode errors = exception.getProblem().path("errors");
                if (isJson || errors.isEmpty()) {
                    throw exception;
                }
                var table =
                        isCsv(file) ? new TextTable("ROW", "COLUMN", "ERROR") : new TextTable("LINE", "FIELD", "ERROR");
                errors.forEach(error -> table.addRow(
                        error.path("line"),
                        error.path("field").asText(),
                        error.path("message").asText()));
                System.err.print(table);
                throw new IOException("nothing was imported; errors: " + errors.size(), exception);
            }
        }
    }

    @Command(
            name = "export",
            description = "Write campaigns in the form that 'campaign import' reads.",
            footer = {"", "Example:", "  saltmarsh campaign export acme.csv --advertiser acme"})
    static final class Export extends FileCommand {
        @Parameters(
                paramLabel = "FILE",
                arity = "0..1",
                description = "The file to write, which is gzipped if its name ends in .gz. Default: standard output.")
        private String file = STANDARD_STREAM;

        @Mixin
        private CampaignQueryCommands.FilterOptions filter;

        @Override
        void runCommand(AdminClient client) throws IOException {
            downloadResource(
                    client,
                    "/v1/campaigns:export?format=" + selectExportFormat(file) + filter.formatParameters(),
                    file);
        }
    }
}
