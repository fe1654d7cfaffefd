package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code benchmarks/compare}. A count of 0 is derived from the number of system CPUs. */
final class ComparisonOptions {
    final Path root = Path.of(System.getProperty("saltmarsh.root", ".")).toAbsolutePath();

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean isHelpRequested;

    @Option(
            names = "--system-cpus",
            required = true,
            paramLabel = "LIST",
            description = "CPUs of the system under test.")
    String systemCpus;

    @Option(names = "--load-cpus", required = true, paramLabel = "LIST", description = "CPUs of the generator.")
    String loadCpus;

    @Option(names = "--systems", split = ",", paramLabel = "NAME", description = "Any of the default systems.")
    List<SystemKind> systems = List.of(SystemKind.values());

    @Option(
            names = "--pinned",
            split = ",",
            paramLabel = "NAME",
            description = "Systems whose event loops get a CPU each.")
    List<SystemKind> pinnedSystems = List.of(SystemKind.values());

    @Option(names = "--traffic", split = ",", paramLabel = "KIND", description = "Either of the default kinds.")
    List<Traffic> trafficKinds = List.of(Traffic.DEALS, Traffic.OPEN);

    @Option(names = "--rounds", paramLabel = "N", description = "Goodput searches for each system and traffic kind.")
    int roundCount = 3;

    @Option(names = "--windows", paramLabel = "N", description = "Rates that one search tries; 2 more in round 1.")
    int windowCount = 4;

    @Option(names = "--window-seconds", paramLabel = "N", description = "Measured seconds, after one unmeasured.")
    int windowSeconds = 2;

    @Option(names = "--rates", split = ",", paramLabel = "N", description = "Fixed requests/s, instead of a search.")
    List<Integer> fixedRates = List.of();

    @Option(names = "--campaigns", paramLabel = "N", description = "Generated campaigns.")
    int campaignCount = 40_000;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the campaigns and requests.")
    long seed = 1;

    @Option(names = "--gateways", paramLabel = "N", description = "Saltmarsh gateways; 0 is 4 for 8 CPUs.")
    private int gatewayCount;

    @Option(names = "--bidders", paramLabel = "N", description = "Saltmarsh bidders; 0 is one for each gateway.")
    private int bidderCount;

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "An option of 'saltmarsh cluster up'.")
    List<String> clusterOptions = List.of();

    @Option(names = "--peer-bidders", paramLabel = "N", description = "The peer's event loops; 0 is 4 for 8 CPUs.")
    private int peerBidderCount;

    @Option(names = "--haproxy-threads", paramLabel = "N", description = "0 is 3 for 8 CPUs.")
    private int haproxyThreadCount;

    @Option(names = "--haproxy-mode", paramLabel = "MODE", description = "tcp balances connections, http requests.")
    String haproxyMode = "tcp";

    @Option(names = "--valkey-connections", paramLabel = "N", description = "Batches in flight for each event loop.")
    int valkeyConnectionCount = 2;

    @Option(names = "--replicated-valkey-connections", paramLabel = "N", description = "The same, with a replica.")
    int replicatedValkeyConnectionCount = 8;

    @Option(names = "--bare-threads", paramLabel = "N", description = "Few, so that the generator can saturate them.")
    int bareThreadCount = 2;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first of at most 1,000 ports.")
    int basePort = 7400;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Gets one subdirectory for each run, with its results and, while it runs, the systems' data.")
    Path outputDirectory = root.resolve("benchmarks/target/compare");

    int getGatewayCount() {
        return resolveCount(gatewayCount, 4);
    }

    int getBidderCount() {
        return bidderCount > 0 ? bidderCount : getGatewayCount();
    }

    /** Leaves a CPU for each gateway, and an eighth of all for the wallets and background threads. */
    int getBidderCpuCount() {
        return Math.max(1, parseCpus(systemCpus).cardinality() * 7 / 8 - getGatewayCount());
    }

    int getPeerBidderCount() {
        return resolveCount(peerBidderCount, 4);
    }

    int getHaproxyThreadCount() {
        return resolveCount(haproxyThreadCount, 3);
    }

    /** Parses a list in the syntax of {@code taskset}, such as {@code 0-3,8}. */
    static BitSet parseCpus(String cpuList) {
        if (!cpuList.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
            throw new IllegalArgumentException("cpuList=%s must have the form 0-3,8".formatted(cpuList));
        }
        var cpus = new BitSet();
        for (String range : cpuList.split(",", -1)) {
            String[] bounds = range.split("-", -1);
            cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
        return cpus;
    }

    private int resolveCount(int requestedCount, int countPerEightCpus) {
        return requestedCount > 0
                ? requestedCount
                : Math.max(1, Math.round(parseCpus(systemCpus).cardinality() * countPerEightCpus / 8f));
    }
}
