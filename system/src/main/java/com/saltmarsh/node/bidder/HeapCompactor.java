package com.saltmarsh.node.bidder;

import com.saltmarsh.node.Halt;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs a full collection when a bidder's old generation has grown by half. The serial collector alone would first let
 * replaced campaigns fill the maximum heap, a quarter of the machine's memory. See journal/start.md.
 */
public final class HeapCompactor {
    /** A random delay keeps the bidders of a cell, which get the same edits, from pausing together. */
    private static final long MIN_DELAY_MILLIS = 10_000;

    private static final long MAX_DELAY_MILLIS = 50_000;

    private final LongSupplier usedBytes;
    private final Runnable collector;
    private final long minLimitBytes;
    private long limitBytes;

    HeapCompactor(LongSupplier usedBytes, Runnable collector, long minLimitBytes) {
        this.usedBytes = usedBytes;
        this.collector = collector;
        this.minLimitBytes = minLimitBytes;
    }

    /** Does nothing under another collector. */
    public static void start() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("Tenured Gen")) {
                new HeapCompactor(
                                () -> pool.getUsage().getUsed(),
                                System::gc,
                                pool.getUsage().getInit() / 10 * 9)
                        .scheduleCheck();
            }
        }
    }

    /** The first check only takes the size of the loaded catalog. */
    void checkUsage() {
        if (usedBytes.getAsLong() > limitBytes) {
            if (limitBytes > 0) {
                collector.run();
            }
            limitBytes = Math.max(minLimitBytes, usedBytes.getAsLong() / 2 * 3);
        }
    }

    private void scheduleCheck() {
        long delayMillis = ThreadLocalRandom.current().nextLong(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS).execute(Halt.guardTask(() -> {
            checkUsage();
            scheduleCheck();
        }));
    }
}
