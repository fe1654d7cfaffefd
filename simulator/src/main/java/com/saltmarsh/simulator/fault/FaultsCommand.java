package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.model.InvariantViolation;
import com.saltmarsh.simulator.cluster.CheckFailure;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import picocli.CommandLine;

/** Runs a range of seeds in parallel. */
@CommandLine.Command(
        name = "faults",
        description = "Runs small clusters through random faults, and checks safety and recovery.")
public final class FaultsCommand implements Callable<Integer> {
    @CommandLine.Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @CommandLine.Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1000;

    @CommandLine.Option(
            names = "--max-failures",
            description = "Stop after this many seeds have failed (default: ${DEFAULT-VALUE}).")
    private int maxFailureCount = 20;

    @CommandLine.Option(names = "--trace", description = "Run only the first seed, and print everything that happens.")
    private boolean trace;

    private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
    private final AtomicLong passCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();

    @Override
    public Integer call() {
        if (trace) {
            System.out.println(new FaultSimulation(firstSeed, System.out::println).runSeed());
            return 0;
        }
        long startNanos = System.nanoTime();
        // Threads take seeds in ascending order, so the lowest failing seed is always among those reported.
        var nextSeed = new AtomicLong(firstSeed);
        LongStream.range(0, seedCount)
                .parallel()
                .filter(_ -> failureCount.get() < maxFailureCount)
                .forEach(_ -> runSeed(nextSeed.getAndIncrement()));
        totals.forEach((name, count) -> System.out.printf("%,15d %s%n", count, name));
        System.out.printf(
                "%d seeds passed and %d failed in %.1f s%n",
                passCount.get(), failureCount.get(), (System.nanoTime() - startNanos) / 1e9);
        return failureCount.get() == 0 ? 0 : 1;
    }

    private void runSeed(long seed) {
        try {
            new FaultSimulation(seed, null).runSeed().forEach((name, count) -> totals.merge(name, count, Long::sum));
            passCount.incrementAndGet();
        } catch (RuntimeException | InvariantViolation failure) {
            failureCount.incrementAndGet();
            System.out.printf(
                    "seed %d failed: %s%n", seed, failure instanceof CheckFailure ? failure.getMessage() : failure);
        }
    }
}
