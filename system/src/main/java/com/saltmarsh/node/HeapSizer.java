package com.saltmarsh.node;

import com.saltmarsh.os.ThreadPriorities;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a ZGC heap within memory that has been touched, because a first touch takes up to 20 µs per page on a virtual
 * machine, which saturates an event loop. The heap grows beyond that only to twice its live data, or ZGC would collect
 * continuously. See journal/speed.md.
 */
public final class HeapSizer {
    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
    private static final long INTERVAL_MILLIS = 500;
    private static final int ALLOCATION_BYTES = 64 << 10;

    /** The rest of the touched memory is for relocation, and for what is allocated during a cycle. */
    private static final int SOFT_LIMIT_PERCENT = 90;

    private static final HotSpotDiagnosticMXBean JVM =
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

    private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

    private final GarbageCollectorMXBean majorCycles;
    private long minLimitBytes =
            Long.parseLong(JVM.getVMOption(SOFT_LIMIT_OPTION).getValue());
    private long cycleCount;

    private HeapSizer(GarbageCollectorMXBean majorCycles) {
        this.majorCycles = majorCycles;
    }

    /** Call this after the node's recovery, which it would slow down. Does nothing again, or under another collector. */
    public static void start() {
        if (IS_STARTED.getAndSet(true)) {
            return;
        }
        for (GarbageCollectorMXBean collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
            if (collector.getName().equals("ZGC Major Cycles")) {
                var sizer = new HeapSizer(collector);
                ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("heap-sizer").factory());
                executor.execute(Halt.guardTask(sizer::touchHeap));
                executor.scheduleWithFixedDelay(
                        Halt.guardTask(sizer::updateLimit), 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    /** {@code AlwaysPreTouch} would do this before the node starts, and delay the recovery of its money by seconds. */
    private void touchHeap() {
        ThreadPriorities.lowerOwnPriority();
        long targetBytes = Math.min(minLimitBytes, Runtime.getRuntime().maxMemory() / 2);
        @SuppressWarnings(
                "ModifiedButNotUsed") // It keeps a collection from freeing memory that would be touched again.
        List<byte[]> arrays = new ArrayList<>();
        while (Runtime.getRuntime().totalMemory() < targetBytes) {
            arrays.add(new byte[ALLOCATION_BYTES]);
        }
        arrays.clear();
        System.gc();
        minLimitBytes = targetBytes / 100 * SOFT_LIMIT_PERCENT;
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
            long limitBytes = Math.min(
                    Math.max(2 * oldGeneration.getUsed(), minLimitBytes),
                    Runtime.getRuntime().maxMemory());
            JVM.setVMOption(SOFT_LIMIT_OPTION, Long.toString(limitBytes));
        }
    }
}
