package com.saltmarsh.cli;

import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadListener;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.verify.FaultEvent;
import com.saltmarsh.verify.VerificationReport;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code saltmarsh demo}. */
@Command(
        name = "demo",
        description =
                "Start a temporary cluster, send traffic to paced campaigns, kill a bidder, and judge each promise.",
        footer = {
            "",
            "Examples:",
            "  saltmarsh demo",
            "  saltmarsh demo --campaigns 40000 --rate 10000 --deadline-ms 10"
        })
final class DemoCommand implements Callable<Integer> {
    private static final int DURATION_SECONDS = 15;
    private static final int KILL_SECOND = 5;

    @Option(names = "--campaigns", paramLabel = "N", description = "Generated campaigns. Default: ${DEFAULT-VALUE}.")
    private int campaignCount = 2_000;

    @Option(names = "--rate", paramLabel = "N", description = "Requests per second. Default: ${DEFAULT-VALUE}.")
    private int requestsPerSecond = 500;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            description = "The gateways' deadline. Default: ${DEFAULT-VALUE}, because ten JVMs may share two cores.")
    private int deadlineMillis = 250;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port to use. Default: a free range.")
    private @Nullable Integer basePort;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean isJson;

    /** On SIGINT or SIGTERM the JVM interrupts the demo, and waits until it has stopped its nodes. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        Thread demoThread = Thread.currentThread();
        var completion = new CompletableFuture<Boolean>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            demoThread.interrupt();
            completion.join();
        }));
        try {
            return runDemo() ? 0 : VerifyCommand.VIOLATION_STATUS;
        } finally {
            completion.complete(true);
        }
    }

    /** Returns whether all checks hold. Otherwise the cluster's directory is kept for diagnosis. */
    private boolean runDemo() throws IOException, InterruptedException {
        // This campaign is exhausted about 5 s after the kill, which shows that the killed bidder's slice returned.
        Phase flashCrowd = Phase.createFlashCrowd(2, DURATION_SECONDS, 8_000L * requestsPerSecond);
        var workload = new Workload(WorkloadSpec.createZipf(1, campaignCount, requestsPerSecond, DURATION_SECONDS)
                .withDefaultRestrictions()
                .withPhases(flashCrowd, Phase.createPaced(0, DURATION_SECONDS)));
        Path directory = Files.createTempDirectory("saltmarsh-demo-");
        System.err.printf(
                "Starting 3 wallet replicas, 2 gateways with a %d ms deadline and 4 bidders in %s%n",
                deadlineMillis, directory);
        int firstPort = basePort == null ? LoopbackPorts.reserveRange() : basePort;
        LocalCluster cluster = LocalCluster.create(directory, 3, 2, 4, firstPort, System.err::println);
        VerificationReport report;
        try {
            cluster.start(createNodeOptions());
            report = runWorkload(workload, cluster);
        } finally {
            var _ = Thread.interrupted();
            cluster.kill();
        }
        System.out.println(isJson ? ApiJson.MAPPER.writeValueAsString(report) : "\n" + report.formatText());
        if (report.isValid()) {
            PathUtils.deleteDirectory(directory);
        }
        return report.isValid();
    }

    private Map<NodeRole, List<String>> createNodeOptions() {
        // On few cores, the optimizing compilers of nine JVMs would take most of the CPU time for the whole demo.
        String compilerOption = "-XX:TieredStopAtLevel=" + (Runtime.getRuntime().availableProcessors() < 16 ? 1 : 4);
        return Map.of(
                NodeRole.WALLET, List.of(compilerOption),
                NodeRole.GATEWAY, List.of(compilerOption, "--deadline-ms=" + deadlineMillis),
                NodeRole.BIDDER, List.of(compilerOption));
    }

    private static VerificationReport runWorkload(Workload workload, LocalCluster cluster)
            throws IOException, InterruptedException {
        Path recordFile = cluster.getDirectory().resolve("demo.record");
        var killer = new BidderKiller(
                cluster.readManifest().getNodes(NodeRole.BIDDER).getFirst(), new CompletableFuture<>());
        new LoadGenerator(workload, LoadTarget.forLocalCluster(cluster.getDirectory()), LoadOptions.DEFAULTS, killer)
                .runLoad(recordFile);
        return Verifier.verifyRecords(
                List.of(recordFile),
                VerifyOptions.DEFAULTS.withEvents(List.of(killer.event().join())));
    }

    /** Prints progress, and sends SIGKILL to {@code bidder} during the run. */
    private record BidderKiller(ClusterNode bidder, CompletableFuture<FaultEvent> event) implements LoadListener {
        @Override
        public void onProgress(String line) {
            System.err.println(line);
        }

        @Override
        public void onStart(Instant startTime) {
            long delayMillis = Duration.between(Instant.now(), startTime.plusSeconds(KILL_SECOND))
                    .toMillis();
            var _ = event.completeAsync(
                    this::killBidder, CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
        }

        private FaultEvent killBidder() {
            ProcessHandle process = bidder.findProcess()
                    .orElseThrow(() -> new IllegalStateException(bidder.name() + " exited by itself"));
            process.destroyForcibly();
            var kill = new FaultEvent(Instant.now(), FaultEvent.Kind.KILL, bidder.name(), null);
            System.err.printf("Killed %s (kill -9 %d)%n", bidder.name(), process.pid());
            return kill;
        }
    }
}
