package com.saltmarsh.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Background tasks whose failures reach the owner. Closing interrupts the tasks that still run. */
final class TaskGroup implements AutoCloseable {
    /** A task that may block. */
    @FunctionalInterface
    interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Queue<Future<?>> futures = new ConcurrentLinkedQueue<>();

    void startTask(Task task) {
        futures.add(executor.submit(() -> {
            task.run();
            return task;
        }));
    }

    /** Starts {@code task} at each multiple of {@code interval} before {@code end}, even while an earlier one runs. */
    void startPeriodicTask(RunClock clock, Duration interval, Duration end, Task task) {
        startTask(() -> {
            for (Duration due = interval; due.compareTo(end) < 0; due = due.plus(interval)) {
                clock.sleepUntil(due);
                startTask(task);
            }
        });
    }

    /** Waits for all tasks, including those that they start. */
    void awaitTasks() throws IOException, InterruptedException {
        try {
            for (Future<?> future = futures.poll(); future != null; future = futures.poll()) {
                future.get();
            }
        } catch (ExecutionException exception) {
            throw new IOException(exception.getMessage(), exception.getCause());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }
}
