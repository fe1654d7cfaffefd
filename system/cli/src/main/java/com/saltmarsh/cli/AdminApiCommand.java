package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.UsageException;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that calls the admin API, and prints text or JSON. */
abstract class AdminApiCommand implements Callable<Integer> {
    static final String STANDARD_STREAM = "-";
    private static final int MAX_PAGE_SIZE = 1000;

    /** Standard output in UTF-8, whatever the locale, so that redirected output loses no character. */
    final PrintStream output = new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);

    @Option(names = "--json", description = "Print JSON, one object per line, with amounts in micros.")
    boolean isJson;

    @Mixin
    private AdminClientOptions clientOptions;

    @Spec
    private CommandSpec spec;

    abstract void runCommand(AdminClient client) throws IOException;

    /** Returns whether the command ran without the admin API, which its options can request. */
    boolean tryRunWithoutApi() throws IOException, InterruptedException {
        return false;
    }

    /** Returns false if {@link #downloadResource} must write binary data unchanged, neither escaped nor compressed. */
    boolean isDownloadText() {
        return true;
    }

    Optional<Path> findClusterDirectory() {
        return clientOptions.findClusterDirectory();
    }

    boolean hasAddressOption() {
        return clientOptions.hasAddressOption();
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        // The JVM decodes arguments in the locale's encoding, and silently replaces what does not fit.
        if (spec.commandLine().getParseResult().originalArgs().stream()
                .anyMatch(argument -> argument.contains("\uFFFD"))) {
            throw new UsageException("an argument is not valid in the locale's encoding=%s; set LC_ALL=C.UTF-8"
                    .formatted(System.getProperty("native.encoding")));
        }
        try {
            if (!tryRunWithoutApi()) {
                try (AdminClient client = clientOptions.createClient()) {
                    runCommand(client);
                }
            }
        } catch (AdminApiException exception) {
            if (isJson) {
                output.println(exception.getProblem());
            }
            throw exception;
        } finally {
            output.flush();
        }
        return 0;
    }

    /** Writes the response of a GET to {@code file}, or to standard output if that is {@link #STANDARD_STREAM}. */
    void downloadResource(AdminClient client, String target, String file) throws IOException {
        try (var _ = new ElapsedTimePrinter("Downloading");
                InputStream input = client.openStream(target)) {
            if (file.equals(STANDARD_STREAM) || OutputPaths.isStandardOutput(Path.of(file))) {
                // System.out would hide a closed pipe, and the download would run to its end.
                var standardOutput = new FileOutputStream(FileDescriptor.out);
                FileDownload.copyStream(
                        input, isDownloadText() ? new EscapingOutputStream(standardOutput) : standardOutput);
                return;
            }
            long byteCount =
                    FileDownload.saveStream(input, Path.of(file), isDownloadText() && FileFormats.isGzip(file));
            output.println(
                    isJson
                            ? JsonNodeFactory.instance
                                    .objectNode()
                                    .put("file", file)
                                    .put("byte_count", byteCount)
                            : "Wrote %,d bytes to %s".formatted(byteCount, file));
        }
    }

    static String formatCampaignPath(String campaignId) {
        return "/v1/campaigns/" + AdminClient.encodeComponent(campaignId);
    }

    static String joinValues(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    }

    /** Returns {@code &name=value}, or nothing if {@code value} is null. */
    static String formatParameter(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + AdminClient.encodeComponent(value);
    }

    /** The options of a command that reads a paginated list. */
    static final class PageOptions {
        @Option(names = "--limit", paramLabel = "N", description = "The most entries to print. Default: 100.")
        private int limit = 100;

        @Option(names = "--all", description = "Print every entry.")
        private boolean isUnlimited;

        @Option(names = "--page-token", paramLabel = "TOKEN", description = "Continue after an earlier page.")
        private @Nullable String firstPageToken;

        /** Requests pages of {@code path}, and gives {@code consumer} each element of their array {@code field}, with its page. */
        void readEntries(
                AdminClient client,
                String path,
                String parameters,
                String field,
                BiConsumer<JsonNode, JsonNode> consumer)
                throws IOException {
            if (limit < 1) {
                throw new UsageException("--limit=%d must be at least 1".formatted(limit));
            }
            int remainingCount = isUnlimited ? Integer.MAX_VALUE : limit;
            String pageToken = firstPageToken;
            do {
                JsonNode page = client.getJson(path + "?page_size=" + Math.min(remainingCount, MAX_PAGE_SIZE)
                        + parameters + formatParameter("page_token", pageToken));
                page.path(field).forEach(entry -> consumer.accept(entry, page));
                remainingCount -= page.path(field).size();
                pageToken = page.path("next_page_token").textValue();
            } while (pageToken != null && remainingCount > 0);
            if (pageToken != null) {
                System.err.println("More entries exist; use --all, or --page-token " + pageToken);
            }
        }
    }
}
