package com.saltmarsh.node.wallet;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Runs tasks in order on a single-threaded executor, whose other tasks may pass them. Raft commits entries in groups, and a
 * grant request must not wait until a whole group is applied. Thread-safe.
 */
final class YieldingExecutor implements Executor {
    static final long TIME_SLICE_NANOS = 200_000;

    private final Executor executor;
    private final LongSupplier clock;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** While it is positive, exactly one call of {@link #runTasks} is queued or running. */
    private final AtomicInteger taskCount = new AtomicInteger();

    YieldingExecutor(Executor executor, LongSupplier clock) {
        this.executor = executor;
        this.clock = clock;
    }

    /** {@code task} must not throw. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            executor.execute(this::runTasks);
        }
    }

    private void runTasks() {
        long startNanos = clock.getAsLong();
        do {
            tasks.remove().run();
            if (taskCount.decrementAndGet() == 0) {
                return;
            }
        } while (clock.getAsLong() - startNanos < TIME_SLICE_NANOS);
        executor.execute(this::runTasks);
    }
}
