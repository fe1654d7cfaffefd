package com.saltmarsh.node;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node whose state can no longer be trusted. The cluster recovers from it as from any other crash. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

    /** {@code EX_SOFTWARE} of sysexits.h. */
    private static final int EXIT_STATUS = 70;

    private Halt() {}

    /** Logs {@code cause} and ends the process without a drain. */
    public static void halt(Throwable cause) {
        try {
            LOG.error(
                    "Halting after an error in thread={}",
                    Thread.currentThread().getName(),
                    cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }

    /** Wraps a task for an executor, which would otherwise catch the task's exception and continue. */
    public static Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error exception) {
                halt(exception);
            }
        };
    }
}
