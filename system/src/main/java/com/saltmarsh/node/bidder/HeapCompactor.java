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

/**
 * Runs a full collection when a bidder's old generation has grown by half. The serial collector alone would first let
 * replaced campaigns fill the maximum heap, a quarter of the machine's memory. See journal/start.md.
 */
public final class HeapCompactor {
    /** A random delay keeps the bidders of a cell, which get the same edits, from pausing together. */
    private static final long MIN_DELAY_MILLIS = 10_000;

    private static final long MAX_DELAY_MILLIS = 50_000;

    private static final int MAX_TOUCHED_BYTES = 1 << 30;

    private final LongSupplier usedBytes;
    private final Runnable collector;
    private final long minLimitBytes;
    private long limitBytes;

    HeapCompactor(LongSupplier usedBytes, Runnable collector, long minLimitBytes) {
        this.usedBytes = usedBytes;
        this.collector = collector;
        this.minLimitBytes = minLimitBytes;
    }

    /** Touches the initial heap in the background. Like {@link #startChecks}, it does nothing under another collector. */
    public static void startTouching() {
        findOldGeneration()
                .ifPresent(
                        pool -> Thread.ofPlatform().daemon().name("heap-touch").start(() -> {
                            touchMemory(getMinLimitBytes(pool));
                            System.gc();
                        }));
    }

    public static void startChecks(BooleanSupplier isReady) {
        findOldGeneration()
                .ifPresent(
                        pool -> new HeapCompactor(() -> pool.getUsage().getUsed(), System::gc, getMinLimitBytes(pool))
                                .scheduleCheck(isReady));
    }

    private static Optional<MemoryPoolMXBean> findOldGeneration() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .findAny();
    }

    private static long getMinLimitBytes(MemoryPoolMXBean oldGeneration) {
        return oldGeneration.getUsage().getInit() / 10 * 9;
    }

    /**
     * The first touch of a huge page takes up to 8 ms on a virtual machine, and would happen inside a collection. {@code
     * AlwaysPreTouch} would also make a private copy of the ahead-of-time cache.
     */
    private static void touchMemory(long byteCount) {
        var _ = new byte[(int) Math.min(byteCount, MAX_TOUCHED_BYTES)];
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
