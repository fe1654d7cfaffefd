package com.saltmarsh.node;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps ZGC's {@code SoftMaxHeapSize} at twice the live data, and never below its configured value. Without a soft
 * limit ZGC takes gigabytes before it collects; with a fixed one it collects continuously once a catalog outgrows it.
 */
public final class HeapSizer {
    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
    private static final long INTERVAL_MILLIS = 500;

    private static final HotSpotDiagnosticMXBean JVM =
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final long minLimitBytes = getSoftLimitBytes();
    private final GarbageCollectorMXBean majorCycles;
    private long cycleCount;

    private HeapSizer(GarbageCollectorMXBean majorCycles) {
        this.majorCycles = majorCycles;
    }

    public static long getSoftLimitBytes() {
        return Long.parseLong(JVM.getVMOption(SOFT_LIMIT_OPTION).getValue());
    }

    /** Does nothing under another collector. */
    static void start() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
            if (collector.getName().equals("ZGC Major Cycles")) {
                Executors.newSingleThreadScheduledExecutor(
                                Thread.ofPlatform().daemon().name("heap-sizer").factory())
                        .scheduleWithFixedDelay(
                                Halt.guardTask(new HeapSizer(collector)::updateLimit),
                                0,
                                INTERVAL_MILLIS,
                                TimeUnit.MILLISECONDS);
            }
        }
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
