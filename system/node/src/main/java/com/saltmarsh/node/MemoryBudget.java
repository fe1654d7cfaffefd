package com.saltmarsh.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node divides its memory. A kernel kills a process at its container's limit without a message, so the whole heap must
 * fit from the start, and a node warns before its data fills that heap. See journal/memory-limits.md.
 *
 * @param limitBytes the memory of the container, or else of the machine
 * @param nonHeapBytes what the role needs outside the heap, which its file in {@code conf} states
 */
record MemoryBudget(long limitBytes, long maxHeapBytes, long nonHeapBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryBudget.class);
    private static final String NON_HEAP_PROPERTY = "saltmarsh.nonHeapMebibytes";

    /** Above this, collections follow each other without a pause, and one import can exhaust the heap. */
    private static final int MAX_LIVE_PERCENT = 80;

    static MemoryBudget readBudget() {
        var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption maxRam = jvm.getVMOption("MaxRAM");
        return new MemoryBudget(
                isSetByUser(maxRam)
                        ? Long.parseLong(maxRam.getValue())
                        : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getTotalMemorySize(),
                Long.parseLong(jvm.getVMOption("MaxHeapSize").getValue()),
                Long.getLong(NON_HEAP_PROPERTY, 0) << 20);
    }

    static boolean isSetByUser(VMOption option) {
        return option.getOrigin() != VMOption.Origin.DEFAULT && option.getOrigin() != VMOption.Origin.ERGONOMIC;
    }

    void requireFit() {
        if (maxHeapBytes + nonHeapBytes > limitBytes) {
            throw new IllegalArgumentException(
                    "this node does not fit its memory limit of %d MiB: its heap can grow to %d MiB, and it needs %d MiB outside the heap; raise the limit, or lower -Xmx in SALTMARSH_JVM_OPTIONS. See \"Memory and CPU limits\" in docs/deployment.md"
                            .formatted(limitBytes >> 20, maxHeapBytes >> 20, nonHeapBytes >> 20));
        }
    }

    /** The JVM's message for a full heap has no figures, and a large catalog can fill it before any warning. */
    void logLimits() {
        LOG.info(
                "The heap can grow to {} MiB, under a memory limit of {} MiB. If this node exits with an OutOfMemoryError, raise the limit or -Xmx",
                maxHeapBytes >> 20,
                limitBytes >> 20);
    }

    /** Returns a warning if {@code liveBytes} leave too little of the heap. */
    Optional<String> findWarning(long liveBytes) {
        return liveBytes <= maxHeapBytes / 100 * MAX_LIVE_PERCENT
                ? Optional.empty()
                : Optional.of(
                        "This node's data takes %d MiB of its maximum heap of %d MiB, under a memory limit of %d MiB. It exits with an OutOfMemoryError when the heap is full, so raise the limit or -Xmx"
                                .formatted(liveBytes >> 20, maxHeapBytes >> 20, limitBytes >> 20));
    }

    /** Returns a periodic task, which logs when a full collection first leaves too little of the heap. */
    Runnable createLiveDataCheck() {
        return new Runnable() {
            private boolean hasWarned;

            @Override
            public void run() {
                Optional<String> warning = findWarning(readLiveBytes());
                if (!hasWarned) {
                    warning.ifPresent(LOG::warn);
                }
                hasWarned = warning.isPresent();
            }
        };
    }

    /** Returns what the last collection of the old generation left in it. */
    private static long readLiveBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().matches(".*(Old|Tenured) Gen.*"))
                .map(MemoryPoolMXBean::getCollectionUsage)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
