package com.saltmarsh.node.bidder;

import com.saltmarsh.node.Halt;
import com.saltmarsh.os.VirtualMemory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.concurrent.locks.LockSupport;

/**
 * Touches the memory into which a bidder's old generation grows next. The first touch of a huge page takes up to 10 ms
 * on a virtual machine, and would otherwise happen inside a collection. See journal/large-inputs.md.
 */
public final class HeapToucher {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final long MIN_INTERVAL_NANOS = 10_000_000;
    private static final long MAX_INTERVAL_NANOS = 200_000_000;

    /** More than an import promotes in the longest interval. */
    private static final long HEADROOM_BYTES = 6 << 20;

    private HeapToucher() {}

    /** Does nothing unless the collector is the serial one. */
    public static void startTouching() {
        HeapCompactor.findOldGeneration()
                .ifPresent(pool -> Thread.ofPlatform()
                        .daemon()
                        .name("heap-touch")
                        .start(Halt.guardTask(() -> {
                            MemoryUsage usage = pool.getUsage();
                            VirtualMemory.findReservation(usage.getMax() - usage.getCommitted())
                                    .ifPresent(endAddress -> followUsage(pool, endAddress - usage.getCommitted()));
                        })));
    }

    private static void followUsage(MemoryPoolMXBean pool, long startAddress) {
        long touchedBytes = 0;
        long intervalNanos = MIN_INTERVAL_NANOS;
        while (true) {
            MemoryUsage usage = pool.getUsage();
            long targetBytes = Math.min(usage.getUsed() + HEADROOM_BYTES, usage.getCommitted());
            // A full collection can return touched memory.
            touchedBytes = Math.min(touchedBytes, Math.ceilDiv(targetBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES);
            if (touchedBytes < targetBytes) {
                VirtualMemory.populateRange(startAddress + touchedBytes, HUGE_PAGE_BYTES);
                touchedBytes += HUGE_PAGE_BYTES;
                intervalNanos = MIN_INTERVAL_NANOS;
            } else {
                LockSupport.parkNanos(intervalNanos);
                intervalNanos = Math.min(intervalNanos + MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
            }
        }
    }
}
