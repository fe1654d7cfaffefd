package com.saltmarsh.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Shows on standard error, every two seconds until it is closed, that an operation is still running. */
final class ElapsedTimePrinter implements AutoCloseable {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    ElapsedTimePrinter(String operation) {
        long startNanos = System.nanoTime();
        Runnable printLine = () -> System.err.printf(
                "%s: %d s%n", operation, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        var _ = timer.scheduleAtFixedRate(printLine, 2, 2, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
