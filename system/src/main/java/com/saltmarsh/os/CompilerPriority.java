package com.saltmarsh.os;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The priority of the JVM's optimizing compiler, which needs seconds of CPU time after a warm-up. On a host with many
 * bidders, it would otherwise delay bids and Raft heartbeats. A starved compiler can block its own event loop, which hedging
 * covers only for a bidder. See journal/stalls.md.
 */
public final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final int PRIO_PROCESS = 0;

    /** A tenth of the normal weight. With less, a safepoint on a busy host could wait long for the compiler. */
    static final int NICE_VALUE = 10;

    private CompilerPriority() {}

    /** Has an effect only on Linux, where each thread has a nice value. */
    public static void lowerPriority() {
        try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isCompiler(thread)) {
                    SystemCall.SETPRIORITY.invoke(
                            PRIO_PROCESS, Long.parseLong(thread.getFileName().toString()), NICE_VALUE);
                }
            }
        } catch (IOException | DirectoryIteratorException exception) {
            LOG.debug("Cannot list the threads, so the compiler keeps its priority", exception);
        }
    }

    private static boolean isCompiler(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException _) {
            return false; // The thread has exited.
        }
    }
}
