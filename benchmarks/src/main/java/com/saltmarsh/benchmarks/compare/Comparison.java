package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.benchmarks.peer.BareServer;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.Routing;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import com.saltmarsh.verify.Check;
import com.saltmarsh.verify.VerificationReport;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Measures the systems alternately. Between their windows they idle on the generator's CPUs, and stay warm. */
@Command(
        name = "benchmarks/compare",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Find each system's highest rate at which 99.9%% and 99%% of requests get a correct answer within 10 ms. Exits with 1 after a wrong answer or an overspent budget.",
        footer = {"", "Example:", "  benchmarks/compare --system-cpus 0-7 --load-cpus 8-23"})
public final class Comparison implements Callable<Integer> {
    private static final int START_RATE_PER_CPU = 4000;
    private static final int WARM_UP_SECONDS = 40;
    private static final int PORTS_PER_SYSTEM = 100;

    @Mixin
    private ComparisonOptions options;

    private final List<Window> windows = new ArrayList<>();
    private final List<ProcessGroup> groups = new ArrayList<>();
    private Path runDirectory = Path.of("");
    private long violationCount;

    private record RunningSystem(SystemKind kind, Traffic traffic, ProcessGroup processes, SystemUnderTest system) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Comparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (ComparisonOptions.parseCpus(options.systemCpus).intersects(ComparisonOptions.parseCpus(options.loadCpus))) {
            throw new IllegalArgumentException(
                    "--system-cpus=%s must not overlap --load-cpus=%s".formatted(options.systemCpus, options.loadCpus));
        }
        runDirectory = Files.createDirectories(options.outputDirectory.toAbsolutePath())
                .resolve(
                        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replace(":", ""));
        try (var tools = new ProcessGroup(options, runDirectory)) {
            tools.moveProcess(ProcessHandle.current(), options.loadCpus);
            appendLine("windows.tsv", Window.HEADER);
            for (Traffic traffic : options.trafficKinds) {
                compareSystems(traffic);
            }
            appendLine("summary.md", SummaryTable.formatTable(windows));
            tools.runCommand(
                    List.of(
                            "gnuplot",
                            options.root
                                    .resolve("benchmarks/conf/latency.gnuplot")
                                    .toString()),
                    "");
        }
        System.out.println("summary.md, windows.tsv and latency.svg are in " + runDirectory);
        return violationCount == 0 ? 0 : 1;
    }

    private void compareSystems(Traffic traffic) throws IOException, InterruptedException {
        List<Campaign> campaigns = createWorkload(traffic, 1, 1).getCampaigns();
        int firstRate = options.fixedRates.isEmpty()
                ? START_RATE_PER_CPU
                        * ComparisonOptions.parseCpus(options.systemCpus).cardinality()
                : options.fixedRates.getFirst();
        groups.clear();
        Map<RunningSystem, Integer> startRates = new LinkedHashMap<>();
        try {
            for (SystemKind kind : options.systems) {
                if (kind == SystemKind.BARE && traffic != options.trafficKinds.getFirst()) {
                    continue; // Its cost does not depend on the traffic.
                }
                var processes = new ProcessGroup(options, runDirectory.resolve(Window.formatName(kind)));
                groups.add(processes);
                System.err.printf("Starting and warming up %s%n", Window.formatName(kind));
                var running = new RunningSystem(kind, traffic, processes, startSystem(kind, processes, campaigns));
                measureWindow(running, 0, firstRate, WARM_UP_SECONDS);
                startRates.put(running, firstRate);
            }
            for (int round = 1; round <= options.roundCount; round++) {
                for (Map.Entry<RunningSystem, Integer> entry : startRates.entrySet()) {
                    entry.setValue(measureRound(entry.getKey(), round, entry.getValue()));
                }
            }
        } finally {
            groups.forEach(ProcessGroup::close);
        }
        for (ProcessGroup group : groups) {
            PathUtils.deleteDirectory(group.directory);
        }
    }

    private SystemUnderTest startSystem(SystemKind kind, ProcessGroup processes, List<Campaign> campaigns)
            throws IOException, InterruptedException {
        int basePort = options.basePort;
        return switch (kind) {
            case BARE -> {
                processes.startJvm(
                        "server",
                        BareServer.class,
                        Integer.toString(basePort),
                        Integer.toString(options.bareThreadCount));
                processes.waitForPort(basePort);
                yield () -> PeerSystem.createTarget(basePort);
            }
            case PEER -> new PeerSystem(options, processes, basePort + 1, campaigns, /* hasReplica= */ false);
            case REPLICATED_PEER ->
                new PeerSystem(options, processes, basePort + PORTS_PER_SYSTEM, campaigns, /* hasReplica= */ true);
            case SALTMARSH -> new SaltmarshSystem(options, processes, basePort + 2 * PORTS_PER_SYSTEM, campaigns);
        };
    }

    /** Returns the rate at which the next round starts. */
    private int measureRound(RunningSystem running, int round, int startRate) throws IOException, InterruptedException {
        var search = new RateSearch(startRate, round == 1 ? 1.7 : 1.2);
        boolean isSearch = options.fixedRates.isEmpty();
        int windowCount = isSearch ? options.windowCount + (round == 1 ? 2 : 0) : options.fixedRates.size();
        for (int index = 0; index < windowCount; index++) {
            double minShare =
                    index < windowCount - options.windowCount / 2 ? RateSearch.RELAXED_SHARE : RateSearch.STRICT_SHARE;
            int rate = isSearch ? search.chooseNextRate(minShare) : options.fixedRates.get(index);
            Window window = measureWindow(running, round, rate, options.windowSeconds + 1);
            search.addResult(rate, window.goodShare());
            windows.add(window);
            appendLine("windows.tsv", window.formatRow());
        }
        int highestRate = search.findHighestRate(RateSearch.RELAXED_SHARE);
        return highestRate > 0 ? highestRate : search.chooseNextRate(RateSearch.RELAXED_SHARE);
    }

    private Window measureWindow(RunningSystem running, int round, int rate, int seconds)
            throws IOException, InterruptedException {
        for (ProcessGroup group : groups) {
            group.moveToCpus(group.equals(running.processes()) ? options.systemCpus : options.loadCpus);
        }
        if (options.pinnedSystems.contains(running.kind())) {
            running.processes().pinThreads(running.kind().getEventLoopPatterns(options));
        }
        Path recordFile = runDirectory.resolve("window.record");
        LoadTarget target = running.system()
                .getTarget()
                .withProcessRoles(running.processes().getRoles());
        LoadOptions loadOptions = LoadOptions.createForSingleGenerator(1, Routing.FIXED, Duration.ofSeconds(2));
        long startNanos = System.nanoTime();
        long startCpuNanos = sumIdleCpuNanos(running);
        LoadSummary summary = new LoadGenerator(
                        createWorkload(running.traffic(), rate, seconds), target, loadOptions, _ -> {})
                .runLoad(recordFile);
        double idleSystemCores = (double) (sumIdleCpuNanos(running) - startCpuNanos) / (System.nanoTime() - startNanos);
        running.processes().checkAlive();
        running.system().restoreBudgets();
        double goodShare = summary.goodputPerSecond() / rate;
        long windowViolationCount = 0;
        if (running.kind() != SystemKind.BARE) {
            VerificationReport report = Verifier.verifyRecords(List.of(recordFile), VerifyOptions.DEFAULTS);
            goodShare = report.goodShare();
            for (Check check : List.of(report.getCheck(Check.Name.ANSWERS), report.getCheck(Check.Name.P1))) {
                windowViolationCount += check.violationCount();
                check.examples().forEach(System.err::println);
            }
        }
        Files.delete(recordFile);
        violationCount += windowViolationCount;
        return new Window(
                running.kind(), running.traffic(), round, summary, goodShare, windowViolationCount, idleSystemCores);
    }

    private long sumIdleCpuNanos(RunningSystem measured) {
        return groups.stream()
                .filter(group -> !group.equals(measured.processes()))
                .mapToLong(ProcessGroup::getCpuNanos)
                .sum();
    }

    private Workload createWorkload(Traffic traffic, int rate, int seconds) {
        return new Workload(WorkloadSpec.createZipf(options.seed, options.campaignCount, rate, seconds)
                .withTraffic(traffic));
    }

    private void appendLine(String fileName, String line) throws IOException {
        System.out.println(line);
        Files.writeString(
                runDirectory.resolve(fileName), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
