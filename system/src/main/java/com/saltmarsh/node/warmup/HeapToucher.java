package com.saltmarsh.node.warmup;

import com.saltmarsh.node.HeapSizer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Grows the heap to its soft limit in the background, so that the event loop takes no page faults later. {@code
 * AlwaysPreTouch} would do that before the node starts, and delay the recovery of its money by seconds.
 */
final class HeapToucher {
    private static final int ALLOCATION_BYTES = 64 << 10;

    private HeapToucher() {}

    static void startTouching(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        // ZGC starts a cycle at 95% of the soft limit.
        long targetBytes = HeapSizer.getSoftLimitBytes() / 100 * 95;
        var sink = new AtomicReference<byte[]>();
        Thread.ofPlatform().daemon().name("heap-toucher").start(() -> {
            while (Runtime.getRuntime().totalMemory() < targetBytes && System.nanoTime() - deadlineNanos < 0) {
                sink.set(new byte[ALLOCATION_BYTES]);
            }
        });
    }
}
