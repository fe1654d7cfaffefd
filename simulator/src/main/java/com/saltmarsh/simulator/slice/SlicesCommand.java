package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs workloads one after another, and exits with status 1 if any misses a target. */
@CommandLine.Command(
        name = "slices",
        description = "Runs a healthy cluster at full size, and measures misses, funding sources and wallet load.",
        showDefaultValues = true,
        sortOptions = false)
public final class SlicesCommand implements Callable<Integer> {
    @Option(names = "--workload", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<SliceWorkload> workloads = List.of(SliceWorkload.values());

    @Option(names = "--grant-mode", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<GrantMode> grantModes = List.of(GrantMode.MEMORY, GrantMode.COMMITTED);

    @Option(names = "--seed", description = "The seed of the campaigns, the traffic and the delays.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of consecutive seeds.")
    private int seedCount = 1;

    @Option(names = "--rate", description = "Requests per second.")
    private int requestsPerSecond = 250_000;

    @Option(names = "--seconds", description = "Simulated seconds of traffic. SCALING always takes 26.")
    private int durationSeconds = 10;

    @Option(names = "--cells", description = "The number of gateways.")
    private int cellCount = 32;

    @Option(names = "--bidders", description = "The number of bidders, 8 on each host.")
    private int bidderCount = 400;

    @Option(names = "--campaigns", description = "The number of campaigns under Zipf demand.")
    private int campaignCount = 40_000;

    @Option(names = "--round-trip-us", description = "The round trip between two nodes, in microseconds.")
    private long roundTripMicros = 2000;

    @Option(names = "--commit-us", description = "The time from the leader's append to the commit, in microseconds.")
    private long commitMicros = 5000;

    @Option(names = "--network", description = "One of ${COMPLETION-CANDIDATES}. See docs/slices.md.")
    private NetworkProfile network = NetworkProfile.UNIFORM;

    @Option(names = "--receipt-durability", description = "One of ${COMPLETION-CANDIDATES}.")
    private Durability durability = Durability.LOCAL;

    @Option(names = "--deadline-ms", description = "The gateways' deadline.")
    private int deadlineMillis = 10;

    @Option(names = "--standalone", description = "Run no auction in a gateway.")
    private boolean isStandalone;

    @Option(
            names = "--pricer-work-us",
            description = "If above 0, a pricer takes this long for each request, which spreads them over the bidders.")
    private long pricerWorkMicros;

    @Option(
            names = "--follower-grant-cells",
            description = "The number of cells from which two followers answer grant requests.")
    private int minDelegatedCellCount = WalletReplica.MIN_DELEGATED_CELL_COUNT;

    @Override
    public Integer call() {
        boolean allTargetsMet = true;
        for (int offset = 0; offset < seedCount; offset++) {
            allTargetsMet &= runWorkloads(firstSeed + offset);
        }
        return allTargetsMet ? 0 : 1;
    }

    /** Returns whether every workload met its targets. */
    private boolean runWorkloads(long seed) {
        boolean allTargetsMet = true;
        for (GrantMode grantMode : grantModes) {
            var config = new SliceConfig(
                    seed,
                    grantMode,
                    requestsPerSecond,
                    durationSeconds,
                    cellCount,
                    bidderCount,
                    campaignCount,
                    roundTripMicros,
                    commitMicros,
                    network,
                    durability,
                    Duration.ofMillis(deadlineMillis),
                    !isStandalone,
                    minDelegatedCellCount);
            for (SliceWorkload workload : workloads) {
                var simulation = new SliceSimulation(workload, config);
                if (pricerWorkMicros > 0) {
                    simulation.usePricer(pricerWorkMicros);
                }
                SliceResult result = simulation.runWorkload();
                System.out.print(result.formatReport());
                allTargetsMet &= result.listMissedTargets().isEmpty();
            }
        }
        return allTargetsMet;
    }
}
