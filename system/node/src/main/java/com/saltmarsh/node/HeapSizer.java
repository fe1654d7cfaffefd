package com.saltmarsh.node;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps a ZGC heap within memory that has been touched, because a first touch takes up to 20 µs per page on a virtual
 * machine, which saturates an event loop. The heap grows beyond that only to 1.5 to 2 times its live data, or ZGC would collect
 * continuously. See journal/speed.md.
 */
public final class HeapSizer {
    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
    private static final long INTERVAL_MILLIS = 500;
    private static final long DEFAULT_SOFT_LIMIT_BYTES = Long.getLong("saltmarsh.softHeapMebibytes", 1536) << 20;
    private static final long MIN_LARGE_HEADROOM_BYTES = 512 << 20;
    private static final int ALLOCATION_BYTES = 64 << 10;

    /** The rest of the touched memory is for relocation, and for what is allocated during a cycle. */
    private static final int SOFT_LIMIT_PERCENT = 90;

    private static final HotSpotDiagnosticMXBean JVM =
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

    private static final ScheduledExecutorService EXECUTOR = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("heap-sizer").factory());

    private static volatile long minLimitBytes = selectInitialLimit();

    private final GarbageCollectorMXBean majorCycles;
    private long cycleCount;

    private HeapSizer(GarbageCollectorMXBean majorCycles) {
        this.majorCycles = majorCycles;
    }

    /** A soft limit in {@code conf} would stop the JVM from starting with a smaller heap, so the default is set here. */
    private static long selectInitialLimit() {
        VMOption option = JVM.getVMOption(SOFT_LIMIT_OPTION);
        long limitBytes = Long.parseLong(option.getValue());
        return MemoryBudget.isSetByUser(option) ? limitBytes : Math.min(DEFAULT_SOFT_LIMIT_BYTES, limitBytes / 4 * 3);
    }

    /** Starts to follow the live data. Under another collector it only warns of a full heap, and {@link #startTouching} does nothing. */
    static void start(MemoryBudget budget) {
        schedulePeriodically(budget.createLiveDataCheck());
        findMajorCycles().ifPresent(collector -> {
            JVM.setVMOption(SOFT_LIMIT_OPTION, Long.toString(minLimitBytes));
            schedulePeriodically(new HeapSizer(collector)::updateLimit);
        });
    }

    private static void schedulePeriodically(Runnable task) {
        var _ = EXECUTOR.scheduleWithFixedDelay(Halt.guardTask(task), 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Fills the heap in the background. {@code AlwaysPreTouch} would delay the node's start by seconds. */
    public static Future<?> startTouching(Duration timeout) {
        return startTouching(timeout, () -> false);
    }

    /** Stops filling the heap once {@code isCancelled} holds. */
    public static Future<?> startTouching(Duration timeout, BooleanSupplier isCancelled) {
        return EXECUTOR.submit(Halt.guardTask(() -> findMajorCycles().ifPresent(_ -> touchHeap(timeout, isCancelled))));
    }

    private static Optional<GarbageCollectorMXBean> findMajorCycles() {
        return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
                .findAny();
    }

    private static void touchHeap(Duration timeout, BooleanSupplier isCancelled) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long targetBytes = Math.min(minLimitBytes, Runtime.getRuntime().maxMemory() / 2);
        @SuppressWarnings("ModifiedButNotUsed") // It keeps a collection from freeing the touched memory.
        List<byte[]> arrays = new ArrayList<>();
        while (Runtime.getRuntime().totalMemory() < targetBytes
                && System.nanoTime() - deadlineNanos < 0
                && !isCancelled.getAsBoolean()) {
            arrays.add(new byte[ALLOCATION_BYTES]);
        }
        arrays.clear();
        System.gc();
        // After a very short warm-up, frequent cycles would cost more than the remaining page faults.
        minLimitBytes =
                Math.clamp(Runtime.getRuntime().totalMemory(), targetBytes / 3, targetBytes) / 100 * SOFT_LIMIT_PERCENT;
        JVM.setVMOption(SOFT_LIMIT_OPTION, Long.toString(minLimitBytes));
    }

    private void updateLimit() {
        if (majorCycles.getCollectionCount() == cycleCount) {
            return;
        }
        cycleCount = majorCycles.getCollectionCount();
        GcInfo cycle = majorCycles.getLastGcInfo();
        MemoryUsage oldGeneration =
                cycle == null ? null : cycle.getMemoryUsageAfterGc().get("ZGC Old Generation");
        if (oldGeneration != null) {
            long liveBytes = oldGeneration.getUsed();
            long headroomBytes = Math.min(liveBytes, Math.max(MIN_LARGE_HEADROOM_BYTES, liveBytes / 2));
            long limitBytes = Math.min(
                    Math.max(liveBytes + headroomBytes, minLimitBytes),
                    Runtime.getRuntime().maxMemory());
            JVM.setVMOption(SOFT_LIMIT_OPTION, Long.toString(limitBytes));
        }
    }
}
