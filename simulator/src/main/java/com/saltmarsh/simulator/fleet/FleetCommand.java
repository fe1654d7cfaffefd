package com.saltmarsh.simulator.fleet;

import com.saltmarsh.node.WitnessOptions;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import picocli.CommandLine;

/** Measures how the full fleet fares when many machines fail at once. */
@CommandLine.Command(
        name = "fleet",
        description =
                "Fails many machines of the full fleet at once: 5 replicas, 32 gateways, and 50 machines with 8 bidders each.")
public final class FleetCommand implements Runnable {
    private enum Fault {
        PARTITION_TENTH,
        KILL_QUARTER,
        PAUSE_QUARTER
    }

    @CommandLine.Parameters(
            paramLabel = "FAULT",
            description =
                    "One of ${COMPLETION-CANDIDATES}. Even seeds fail a quarter of the bidder machines, and odd seeds a quarter of the bidders.")
    private Fault fault = Fault.PARTITION_TENTH;

    @CommandLine.Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private int seedCount = 1000;

    @CommandLine.Mixin
    private WitnessOptions witnessOptions = new WitnessOptions();

    @Override
    public void run() {
        WitnessPolicy policy = witnessOptions.toPolicy();
        LongFunction<Fleet> createFleet = seed -> new Fleet(seed, Fleet.FULL_GATEWAY_COUNT, policy);
        LongStream seeds = LongStream.rangeClosed(1, seedCount).parallel();
        if (fault == Fault.PARTITION_TENTH) {
            long count = seeds.filter(seed -> createFleet.apply(seed).partitionTenth())
                    .count();
            System.out.printf("%d of %d partitions left money in doubt or reports stale%n", count, seedCount);
            return;
        }
        Consumer<SimulatedProcess> action = fault == Fault.KILL_QUARTER
                ? SimulatedProcess::kill
                : process -> process.pauseFor(Duration.ofMinutes(1));
        LongSummaryStatistics millis = seeds.map(seed -> createFleet
                        .apply(seed)
                        .failQuarter(action, seed % 2 == 0)
                        .toMillis())
                .summaryStatistics();
        System.out.printf(
                "The worst cell with a live bidder sent no bid for %.0f ms on average, and at most %d ms%n",
                millis.getAverage(), millis.getMax());
    }
}
