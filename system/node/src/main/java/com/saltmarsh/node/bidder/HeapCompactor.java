package com.saltmarsh.node.bidder;

import com.saltmarsh.node.Halt;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a full collection when a bidder's old generation has grown by half, new campaigns aside. The serial collector
 * alone would first let replaced campaigns fill the maximum heap, most of the machine's memory.
 * See journal/start.md.
 */
public final class HeapCompactor {
    /** A random delay keeps the bidders of a cell, which get the same edits, from pausing together. */
    private static final long MIN_DELAY_MILLIS = 10_000;

    private static final long MAX_DELAY_MILLIS = 50_000;

    private final LongSupplier usedBytes;
    private final LongSupplier estimatedIndexBytes;
    private final Runnable collector;
    private final long minLimitBytes;

    /** The live bytes at the last collection less the index's estimate then. Null before the first check. */
    private @Nullable Long otherLiveBytes;

    HeapCompactor(LongSupplier usedBytes, LongSupplier estimatedIndexBytes, Runnable collector, long minLimitBytes) {
        this.usedBytes = usedBytes;
        this.estimatedIndexBytes = estimatedIndexBytes;
        this.collector = collector;
        this.minLimitBytes = minLimitBytes;
    }

    /** Does nothing unless the collector is the serial one. */
    public static void startChecks(BooleanSupplier isReady, LongSupplier estimatedIndexBytes) {
        findOldGeneration()
                .ifPresent(pool -> new HeapCompactor(
                                () -> pool.getUsage().getUsed(),
                                estimatedIndexBytes,
                                System::gc,
                                getMinLimitBytes(pool))
                        .scheduleCheck(isReady));
    }

    static Optional<MemoryPoolMXBean> findOldGeneration() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .findAny();
    }

    private static long getMinLimitBytes(MemoryPoolMXBean oldGeneration) {
        return oldGeneration.getUsage().getInit() / 10 * 9;
    }

    /** The first check only takes the size of the loaded catalog. */
    void checkUsage() {
        long indexBytes = estimatedIndexBytes.getAsLong();
        if (otherLiveBytes != null) {
            if (usedBytes.getAsLong() <= Math.max(minLimitBytes, (otherLiveBytes + indexBytes) / 2 * 3)) {
                return;
            }
            collector.run();
        }
        otherLiveBytes = usedBytes.getAsLong() - indexBytes;
    }

    private void scheduleCheck(BooleanSupplier isReady) {
        long delayMillis = ThreadLocalRandom.current().nextLong(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS).execute(Halt.guardTask(() -> {
            if (isReady.getAsBoolean()) {
                checkUsage();
            }
            scheduleCheck(isReady);
        }));
    }
}
