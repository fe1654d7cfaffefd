package com.saltmarsh.cli;

import com.saltmarsh.http.ApiJson;
import com.saltmarsh.load.ConnectionOptions;
import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.Routing;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code saltmarsh load}. */
@Command(
        name = "load",
        description = "Import generated campaigns, send them open-loop traffic, and record the answers.",
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  saltmarsh load --data-dir data --rate 10000 --record run.record",
            "  saltmarsh load --data-dir data --phase flash-crowd,start=10,budget=5",
            "  saltmarsh load --wallets http://wallet-0:7400 --rate 250000 --record 3.record",
            "      --generator-count 16 --generator-index 3 --start-time 2027-03-01T12:00:00Z"
        })
final class LoadCommand implements Callable<Integer> {
    private static final double PACED_GATEWAY_SKEW = 0.5;

    @Mixin
    private LoadTargetOptions targetOptions;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(
            names = "--generator-index",
            paramLabel = "N",
            description = "This generator, from 0. Generator 0 also imports, edits and polls.")
    private int generatorIndex;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "The ISO 8601 instant at which all generators start. Default: when ready.")
    private @Nullable Instant startTime;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Write a record for 'saltmarsh verify' to this new file.")
    private @Nullable Path recordFile;

    @Option(
            names = "--warmup-seconds",
            paramLabel = "N",
            description = "Leave the first seconds out of the figures. They are still verified. Default: 0.")
    private int warmupSeconds;

    @Option(
            names = "--gateway-skew",
            paramLabel = "S",
            description =
                    "Give the kth gateway the weight 1/k^S. Default: 0, which is even, or 0.5 with the phase paced or midnight.")
    private @Nullable Double gatewaySkew;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops. Default: one per 15,000 requests/s, or 30,000 with --http2.")
    private int threadCount;

    @Option(
            names = "--pin-cpus",
            description = "Give each event loop a CPU of its own. Nothing else should use the CPUs.")
    private boolean pinsCpus;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Opened before the first request, over all gateways. Default: 10 ms of requests.")
    private int initialConnections;

    @Option(
            names = "--connection-reuse",
            paramLabel = "ORDER",
            description = "lifo (the newest idle connection) or fifo (all connections in turn). Default: lifo.")
    private ConnectionOptions.Reuse connectionReuse = ConnectionOptions.DEFAULTS.reuse();

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "Over all gateways. Default: 30 ms of requests, and at least 2,048.")
    private int maxConnections;

    @Option(names = "--http2", description = "Send bid requests over HTTP/2, up to 100 at a time on a connection.")
    private boolean usesHttp2;

    @Option(
            names = "--routing",
            paramLabel = "POLICY",
            description =
                    "fixed, failover (avoid failed gateways) or latency (also avoid slow ones). Default: failover.")
    private Routing routing = Routing.FAILOVER;

    @Option(
            names = "--response-timeout-ms",
            paramLabel = "MS",
            description = "When a request counts as lost. Default: ${DEFAULT-VALUE}.")
    private long responseTimeoutMillis = LoadOptions.DEFAULTS.responseTimeout().toMillis();

    @Option(
            names = "--settle-timeout-ms",
            paramLabel = "MS",
            description = "How long to wait for current final reports. Default: ${DEFAULT-VALUE}.")
    private long settleTimeoutMillis = LoadOptions.DEFAULTS.settleTimeout().toMillis();

    @Option(names = "--json", description = "Print the summary as JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (recordFile != null) {
            FileFormats.requireUncompressedName(recordFile.toString(), "record");
        }
        LoadTarget target = targetOptions.createTarget();
        WorkloadSpec spec = workloadOptions.createSpec(Objects.requireNonNullElseGet(startTime, Instant::now));
        LoadOptions options = new LoadOptions(
                generatorIndex,
                startTime,
                warmupSeconds,
                threadCount,
                pinsCpus,
                new ConnectionOptions(initialConnections, maxConnections, connectionReuse, usesHttp2),
                Objects.requireNonNullElse(gatewaySkew, spec.findPacingPhase().isPresent() ? PACED_GATEWAY_SKEW : 0),
                routing,
                Duration.ofMillis(responseTimeoutMillis),
                Duration.ofMillis(settleTimeoutMillis));
        LoadSummary summary =
                new LoadGenerator(new Workload(spec), target, options, System.err::println).runLoad(recordFile);
        System.out.println(isJson ? ApiJson.MAPPER.writeValueAsString(summary) : summary.formatLine());
        return 0;
    }
}
