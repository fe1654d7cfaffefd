package com.saltmarsh.os;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of work that needs seconds of CPU time after a start. On a host with many nodes, it would
 * otherwise delay recovery, bids and Raft heartbeats. It has an effect only on Linux. See journal/stalls.md.
 */
public final class ThreadPriorities {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);
    private static final int PRIO_PROCESS = 0;

    /** A tenth of the normal weight. With less, a safepoint on a busy host could wait long for the thread. */
    static final int NICE_VALUE = 10;

    private ThreadPriorities() {}

    public static void lowerOwnPriority() {
        SystemCall.SETPRIORITY.invoke(PRIO_PROCESS, TimeSlices.CURRENT_THREAD, NICE_VALUE);
    }

    /** Affects only the optimizing compiler, so that deoptimized code soon leaves the interpreter. */
    public static void lowerCompilerPriority() {
        try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
                    SystemCall.SETPRIORITY.invoke(
                            PRIO_PROCESS, Long.parseLong(thread.getFileName().toString()), NICE_VALUE);
                }
            }
        } catch (IOException | DirectoryIteratorException exception) {
            LOG.debug("Cannot list the threads, so the compiler keeps its priority", exception);
        }
    }
}
