package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.benchmarks.peer.BareServer;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import com.saltmarsh.os.CpuSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Measures the systems alternately. Between their windows they idle on other CPUs, and stay warm. */
@Command(
        name = "benchmarks/compare",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Find each system's peak rate of correct answers within 10 ms. Exits with 1 after a wrong answer or an overspent budget.",
        footer = {"", "Example:", "  benchmarks/compare --system-cpus 0-7 --load-cpus 8-23"})
public final class Comparison implements Callable<Integer> {
    private static final int PORTS_PER_SYSTEM = 100;

    @Mixin
    private ComparisonOptions options;

    private final List<Window> windows = new ArrayList<>();
    private Path runDirectory = Path.of("");

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Comparison())
                .registerConverter(CpuSet.class, CpuSet::parse)
                .registerConverter(SystemSpec.class, SystemSpec::new)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!options.systemCpus.subtract(options.loadCpus).equals(options.systemCpus)) {
            throw new IllegalArgumentException(
                    "--system-cpus=%s must not overlap --load-cpus=%s".formatted(options.systemCpus, options.loadCpus));
        }
        if (options.systems.stream().map(spec -> spec.label).distinct().count() < options.systems.size()) {
            throw new IllegalArgumentException("two values of --system have the same label; give one label=NAME");
        }
        runDirectory = Files.createDirectories(options.outputDirectory.toAbsolutePath())
                .resolve(
                        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replace(":", ""));
        try (var tools = new ProcessGroup(options, runDirectory)) {
            appendLine("windows.tsv", Window.HEADER);
            for (Traffic traffic : options.trafficKinds) {
                compareSystems(traffic);
            }
            appendLine("summary.md", SummaryTable.formatTable(windows));
            String seriesNames = windows.stream().map(Window::series).distinct().collect(Collectors.joining(" "));
            String script =
                    options.root.resolve("benchmarks/conf/latency.gnuplot").toString();
            tools.runCommand(List.of("gnuplot", "-c", script, seriesNames), "");
        }
        System.out.println("summary.md, windows.tsv and latency.svg are in " + runDirectory);
        return windows.stream().allMatch(window -> window.violationCount() == 0) ? 0 : 1;
    }

    private void compareSystems(Traffic traffic) throws IOException, InterruptedException {
        List<ProcessGroup> groups = new ArrayList<>();
        List<Supplier<Window>> verifications = new ArrayList<>();
        ThreadPlacement.moveThreads(List.of(ProcessHandle.current()), options.loadCpus);
        try {
            List<Series> allSeries = startSystems(traffic, groups);
            for (int round = 1; round <= options.roundCount; round++) {
                for (Series series : allSeries) {
                    series.processes.placement.restoreThreads();
                    verifications.addAll(series.measureSweep(round));
                    series.processes.placement.parkThreads(options.getIdleCpus());
                }
            }
        } finally {
            groups.forEach(ProcessGroup::close);
        }
        for (Window window : verifications.parallelStream().map(Supplier::get).toList()) {
            windows.add(window);
            appendLine("windows.tsv", window.formatRow());
        }
        for (ProcessGroup group : groups) {
            PathUtils.deleteDirectory(group.directory);
        }
    }

    /** Adds each system's processes to {@code groups} before they start. */
    private List<Series> startSystems(Traffic traffic, List<ProcessGroup> groups)
            throws IOException, InterruptedException {
        List<Campaign> campaigns = Series.createWorkload(options, traffic, 1, 1).getCampaigns();
        List<Series> allSeries = new ArrayList<>();
        for (SystemSpec spec : options.systems) {
            if (!spec.kind.hasAuctions() && traffic != options.trafficKinds.getFirst()) {
                continue; // Its cost does not depend on the traffic.
            }
            System.err.println("Starting " + spec.label);
            int basePort = options.basePort + groups.size() * PORTS_PER_SYSTEM;
            var processes = new ProcessGroup(options, runDirectory.resolve("system-" + groups.size()));
            groups.add(processes);
            SystemUnderTest system = switch (spec.kind) {
                case SALTMARSH -> new SaltmarshSystem(options, spec, processes, basePort, campaigns);
                case STOCK_PEER, FAST_PEER, REPLICATED_PEER ->
                    new PeerSystem(options, spec, processes, basePort, campaigns);
                case BARE, FAST_BARE -> startBareServer(spec, processes, basePort);
            };
            for (Client client : spec.clients) {
                allSeries.add(new Series(options, spec, processes, system, traffic, client));
                allSeries.getLast().prepareSweep();
            }
            processes.placement.parkThreads(options.getIdleCpus());
        }
        return allSeries;
    }

    private SystemUnderTest startBareServer(SystemSpec spec, ProcessGroup processes, int basePort)
            throws IOException, InterruptedException {
        int loopCount = options.getLoopCount(spec);
        processes.startJvm(
                "server",
                BareServer.class,
                Integer.toString(basePort),
                Integer.toString(loopCount),
                Boolean.toString(spec.kind == SystemKind.FAST_BARE));
        processes.waitForPort(basePort + loopCount - 1);
        if (spec.isPinned) {
            processes.placement.pinThreads(options.systemCpus, "bare-.*");
        }
        return () -> PeerSystem.createTarget(basePort, loopCount);
    }

    private void appendLine(String fileName, String line) throws IOException {
        System.out.println(line);
        Files.writeString(
                runDirectory.resolve(fileName), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
