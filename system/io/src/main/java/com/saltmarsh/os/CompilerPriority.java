package com.saltmarsh.os;

import java.time.Duration;
import java.util.List;

/**
 * The priority of the JVM's optimizing compiler, which needs seconds of CPU time at a start. On a host with many
 * bidders, it would otherwise delay bids and Raft heartbeats. A starved compiler can block its own event loop, which hedging
 * covers only for a bidder. The first-tier compiler keeps its priority, or a starting bidder on a busy host would
 * interpret its code. See journal/stalls.md and journal/start.md.
 */
public final class CompilerPriority {

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    /** A compiler with work also sleeps, at a safepoint or a lock. */
    private static final int IDLE_SAMPLE_COUNT = 3;

    private CompilerPriority() {}

    /** Has an effect only on Linux, where each thread has a nice value. */
    public static void lowerPriority() {
        listOptimizingThreads().forEach(thread -> BackgroundPriority.lowerThread(thread.id()));
    }

    /** Sleeps until the optimizing compiler has no work, for at most {@code timeout}. Under load it gets little CPU time. */
    public static void waitUntilIdle(Duration timeout) throws InterruptedException {
        List<NativeThread> threads = listOptimizingThreads();
        long startNanos = System.nanoTime();
        int idleCount = 0;
        while (idleCount < IDLE_SAMPLE_COUNT && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(SAMPLE_INTERVAL);
            idleCount = threads.stream().anyMatch(NativeThread::isRunnable) ? 0 : idleCount + 1;
        }
    }

    private static List<NativeThread> listOptimizingThreads() {
        return NativeThread.listThreads().stream()
                .filter(thread -> thread.name().startsWith("C2 Compiler"))
                .toList();
    }
}
