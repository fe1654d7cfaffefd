package com.saltmarsh.faultsuite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/fault-suite}. Each scenario has a process and a cluster of its own. */
@Command(
        name = "fault-suite",
        mixinStandardHelpOptions = true,
        description = "Inject faults into real clusters under load, and judge what callers saw.",
        footer = {"", "Examples:", "  bin/fault-suite", "  bin/fault-suite kill-gateway 'quorum-partition-.*'"})
final class FaultSuite implements Callable<Integer> {
    private static final int CORES_PER_SCENARIO = 4;
    private static final long BYTES_PER_SCENARIO = 8L << 30;

    @Parameters(
            paramLabel = "PATTERN",
            defaultValue = ".*",
            description = "Regular expressions for whole scenario names. Default: all.")
    private List<Pattern> patterns;

    @Option(names = "--list", description = "Print the scenarios' names, and run nothing.")
    private boolean isListing;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description = "Scenarios at a time. Default: one per 4 cores and 8 GiB of memory.")
    private @Nullable Integer requestedJobCount;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Where to create the directory of logs and records. Default: ${DEFAULT-VALUE}.")
    private Path outputDirectory;

    @Option(names = "--safety-only", description = "Skip the checks that need idle CPUs.")
    private boolean isSafetyOnly;

    @Option(names = "--node-option", paramLabel = "OPTION", description = "An option for every node. Repeatable.")
    private List<String> nodeOptions = new ArrayList<>();

    /** The CPU lists that no scenario is using. Empty if scenarios are not pinned. */
    private final Queue<String> freeCpuLists = new ConcurrentLinkedQueue<>();

    private enum Result {
        PASSED,
        FAILED,
        SKIPPED
    }

    static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultSuite()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        List<Scenario> scenarios = Scenarios.listScenarios().stream()
                .filter(scenario -> patterns.stream()
                        .anyMatch(pattern -> pattern.matcher(scenario.name()).matches()))
                .toList();
        int jobCount = requestedJobCount != null ? requestedJobCount : computeDefaultJobCount();
        if (scenarios.isEmpty() || jobCount < 1) {
            System.err.println(
                    jobCount < 1
                            ? "--jobs=%d must be at least 1".formatted(jobCount)
                            : "no scenario matches %s; see --list".formatted(patterns));
            return CommandLine.ExitCode.USAGE;
        }
        if (isListing) {
            scenarios.forEach(scenario -> System.out.println(scenario.name()));
            return 0;
        }
        Optional<String> namespaceError = Namespaces.findSetupError();
        namespaceError.ifPresent(error -> System.err.println(
                "Skipping partitions and full disks, which need user namespaces, ip and nft: " + error));
        Path directory = Files.createTempDirectory(
                Files.createDirectories(outputDirectory).toRealPath(), "fault-suite-");
        System.err.printf(
                "Running %d scenarios of about a minute, %d at a time, in %s%n", scenarios.size(), jobCount, directory);
        if (namespaceError.isEmpty()) {
            freeCpuLists.addAll(splitCpus(Math.min(jobCount, scenarios.size())));
        }
        List<Callable<Result>> tasks = scenarios.stream()
                .sorted(Comparator.comparingInt(Scenario::durationSeconds).reversed())
                .<Callable<Result>>map(scenario ->
                        () -> runPinnedScenario(scenario, directory.resolve(scenario.name()), namespaceError.isEmpty()))
                .toList();
        List<Result> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
            for (Future<Result> future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
        }
        System.out.printf(
                "passed=%d failed=%d skipped=%d%n",
                Collections.frequency(results, Result.PASSED),
                Collections.frequency(results, Result.FAILED),
                Collections.frequency(results, Result.SKIPPED));
        return results.contains(Result.FAILED) ? 1 : 0;
    }

    private int computeDefaultJobCount() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        int coreLimit = system.getAvailableProcessors() / CORES_PER_SCENARIO;
        return Math.clamp(system.getTotalMemorySize() / BYTES_PER_SCENARIO, 1, Math.max(1, coreLimit));
    }

    /** Divides this process's CPUs into {@code listCount} lists for {@code taskset}, or none if they are too few. */
    private static List<String> splitCpus(int listCount) throws IOException {
        var mask = new BigInteger(
                Files.readString(Path.of("/proc/self/status"))
                        .replaceFirst("(?s).*\nCpus_allowed:\\s*(\\S+).*", "$1")
                        .replace(",", ""),
                16);
        if (mask.bitCount() < listCount) {
            return List.of();
        }
        List<String> cpus = IntStream.range(0, mask.bitLength())
                .filter(mask::testBit)
                .mapToObj(Integer::toString)
                .toList();
        return IntStream.range(0, listCount)
                .mapToObj(index -> String.join(
                        ",", cpus.subList(index * cpus.size() / listCount, (index + 1) * cpus.size() / listCount)))
                .toList();
    }

    /** Without its own CPUs, a scenario's requests time out while the twelve JVMs of another one start. */
    private Result runPinnedScenario(Scenario scenario, Path directory, boolean hasNamespaces)
            throws IOException, InterruptedException {
        String cpuList = freeCpuLists.poll();
        if (cpuList == null) {
            return runScenario(List.of(), scenario, directory, hasNamespaces);
        }
        try {
            return runScenario(List.of("taskset", "--cpu-list", cpuList), scenario, directory, hasNamespaces);
        } finally {
            freeCpuLists.add(cpuList);
        }
    }

    private Result runScenario(List<String> commandPrefix, Scenario scenario, Path directory, boolean hasNamespaces)
            throws IOException, InterruptedException {
        if (!hasNamespaces && scenario.requirement() != Scenario.Requirement.NONE) {
            return printResult(scenario, Result.SKIPPED, "");
        }
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(hasNamespaces ? Namespaces.UNSHARE_COMMAND : List.of());
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseZGC",
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges",
                "-XX:+PerfDisableSharedMem",
                "-cp",
                System.getProperty("java.class.path"),
                ScenarioRunner.class.getName(),
                scenario.name(),
                directory.toString(),
                "--namespaces=" + hasNamespaces,
                "--safety-only=" + isSafetyOnly));
        nodeOptions.forEach(option -> command.add("--node-option=" + option));
        Path logFile = Files.createDirectories(directory).resolve("scenario.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        int exitStatus = process.waitFor();
        if (exitStatus == 0) {
            PathUtils.deleteDirectory(directory.resolve("data"));
            Files.delete(directory.resolve("receipts.ndjson"));
        }
        boolean hasSummary = exitStatus == 0 || exitStatus == ScenarioRunner.VIOLATION_STATUS;
        return printResult(
                scenario,
                exitStatus == 0 ? Result.PASSED : Result.FAILED,
                hasSummary ? Files.readAllLines(logFile).getLast() : "see " + logFile);
    }

    private static Result printResult(Scenario scenario, Result result, String summary) {
        System.out.println(
                "%-7s %-36s %s".formatted(result, scenario.name(), summary).strip());
        return result;
    }
}
