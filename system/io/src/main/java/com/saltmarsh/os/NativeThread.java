package com.saltmarsh.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A thread as Linux sees it, the JVM's own threads included. {@code name} has at most 15 characters. */
public record NativeThread(long id, String name) {
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    /** Returns the threads of this process, or none on another platform. */
    public static List<NativeThread> listThreads() {
        String[] ids = TASK_DIRECTORY.toFile().list();
        return ids == null
                ? List.of()
                : Stream.of(ids).flatMap(id -> readThread(id).stream()).toList();
    }

    /** Returns whether the thread runs or waits for a CPU. */
    boolean isRunnable() {
        try {
            return Files.readString(TASK_DIRECTORY.resolve(Long.toString(id), "status"))
                    .contains("\nState:\tR");
        } catch (IOException _) {
            return false; // The thread has exited.
        }
    }

    private static Optional<NativeThread> readThread(String id) {
        try {
            String name = Files.readString(TASK_DIRECTORY.resolve(id, "comm")).strip();
            return Optional.of(new NativeThread(Long.parseLong(id), name));
        } catch (IOException _) {
            return Optional.empty(); // The thread has exited.
        }
    }
}
