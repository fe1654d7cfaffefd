package com.saltmarsh.cli;

import com.saltmarsh.http.ApiJson;
import com.saltmarsh.verify.FaultEvent;
import com.saltmarsh.verify.VerificationReport;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh verify}. */
@Command(
        name = "verify",
        description = "Judge the five promises and every answer from the records of 'saltmarsh load'.",
        footer = {
            "",
            "The exit status is " + VerifyCommand.VIOLATION_STATUS + " if a check is violated.",
            "",
            "Examples:",
            "  saltmarsh verify run.record",
            "  saltmarsh verify --events faults.ndjson --timeline run.csv records/*.record"
        })
final class VerifyCommand implements Callable<Integer> {
    static final int VIOLATION_STATUS = 3;

    @Parameters(arity = "1..*", paramLabel = "RECORD", description = "The record of each generator of one run.")
    private List<Path> recordFiles;

    @Option(
            names = "--events",
            paramLabel = "FILE",
            description = {
                "Faults as NDJSON, with time, kind, node and gateway_url.",
                "Kinds: kill, pause, partition, cut-off, degrade, clock-jump, restart, resume, heal."
            })
    private @Nullable Path eventsFile;

    @Option(
            names = "--receipts",
            paramLabel = "FILE",
            description = "Match every bid with this output of 'saltmarsh receipts export --json'.")
    private @Nullable Path receiptsFile;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write each second's figures as CSV.")
    private @Nullable Path timelineFile;

    @Option(
            names = "--failures",
            paramLabel = "FILE",
            description = "Write each miss, timeout and other incorrect answer as CSV.")
    private @Nullable Path failuresFile;

    @Option(
            names = "--clock-skew-ms",
            paramLabel = "MS",
            description = "The most by which the machines' clocks differ. Default: ${DEFAULT-VALUE}.")
    private long clockSkewMillis = VerifyOptions.DEFAULTS.clockSkew().toMillis();

    @Option(
            names = "--max-miss-percent",
            paramLabel = "PERCENT",
            description = "P5's limit on the misses of all campaigns together. Default: ${DEFAULT-VALUE}.")
    private double maxMissPercent = 100 * VerifyOptions.DEFAULTS.maxMissShare();

    @Option(
            names = "--max-report-refusal-ms",
            paramLabel = "MS",
            description = "P4's limit on refused reports after one node fails. Default: ${DEFAULT-VALUE}.")
    private long maxReportRefusalMillis =
            VerifyOptions.DEFAULTS.maxReportRefusal().toMillis();

    @Option(
            names = "--latency-limit-ms",
            paramLabel = "MS",
            description = "The latency up to which a correct answer is goodput. Default: ${DEFAULT-VALUE}.")
    private long latencyLimitMillis = VerifyOptions.DEFAULTS.latencyLimit().toMillis();

    @Option(
            names = "--witnesses",
            paramLabel = "W",
            description = "The gateways' --witnesses, or 0 if a cell lacks witnesses. Default: ${DEFAULT-VALUE}.")
    private int witnessCount = VerifyOptions.DEFAULTS.witnessCount();

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        Stream.of(failuresFile, timelineFile)
                .filter(Objects::nonNull)
                .forEach(file -> FileFormats.requireName(file.toString(), "csv"));
        VerifyOptions options = new VerifyOptions(
                eventsFile == null ? List.of() : FaultEvent.readFile(eventsFile),
                receiptsFile,
                Duration.ofMillis(clockSkewMillis),
                maxMissPercent / 100,
                Duration.ofMillis(maxReportRefusalMillis),
                Duration.ofMillis(latencyLimitMillis),
                witnessCount);
        System.err.println("Judging " + recordFiles);
        VerificationReport report;
        try (Writer writer = failuresFile == null ? null : openWriter(failuresFile)) {
            report = Verifier.verifyRecords(recordFiles, options, writer);
        }
        System.out.println(isJson ? ApiJson.MAPPER.writeValueAsString(report) : report.formatText());
        if (timelineFile != null) {
            try (Writer writer = openWriter(timelineFile)) {
                report.timeline().writeCsv(writer);
            }
        }
        return report.isValid() ? 0 : VIOLATION_STATUS;
    }

    private static Writer openWriter(Path file) throws IOException {
        OutputStream output = OutputPaths.openStream(file);
        return new BufferedWriter(new OutputStreamWriter(
                FileFormats.isGzip(file.toString()) ? new GZIPOutputStream(output) : output, StandardCharsets.UTF_8));
    }
}
