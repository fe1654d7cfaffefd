package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.os.CpuSet;
import com.saltmarsh.os.TimeSlices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPUs and time slices of one system's threads. */
final class ThreadPlacement {
    private final Collection<ProcessHandle> processes;
    private final Map<Long, CpuSet> savedCpusByThread = new HashMap<>();

    /** {@code processes} is a live view. */
    ThreadPlacement(Collection<ProcessHandle> processes) {
        this.processes = processes;
    }

    static void moveThreads(Collection<ProcessHandle> processes, CpuSet cpus) throws IOException {
        findThreadIds(processes, ".*").forEach(cpus::trySetAffinity);
    }

    /**
     * Gives each thread whose name matches a pattern one of {@code cpus}. Other threads share the remaining CPUs, or
     * if none remain, all but those of the first pattern.
     */
    void pinThreads(CpuSet cpus, String... namePatterns) throws IOException {
        List<Long> threadIds = new ArrayList<>();
        for (String namePattern : namePatterns) {
            threadIds.addAll(findThreadIds(processes, namePattern));
        }
        int dedicatedCount = threadIds.size() < cpus.size()
                ? threadIds.size()
                : Math.min(findThreadIds(processes, namePatterns[0]).size(), cpus.size() - 1);
        moveThreads(processes, cpus.slice(dedicatedCount, cpus.size()));
        for (int index = 0; index < Math.min(threadIds.size(), cpus.size()); index++) {
            cpus.slice(index, index + 1).trySetAffinity(threadIds.get(index));
        }
    }

    /** Gives the threads whose name matches {@code namePattern} the time slice of Saltmarsh's event loops. */
    void shortenTimeSlices(String namePattern) throws IOException {
        findThreadIds(processes, namePattern)
                .forEach(threadId -> TimeSlices.trySetSlice(threadId, TimeSlices.EVENT_LOOP_SLICE));
    }

    /** Moves all threads to {@code cpus} until {@link #restoreThreads}. */
    void parkThreads(CpuSet cpus) throws IOException {
        savedCpusByThread.clear();
        findThreadIds(processes, ".*").forEach(id -> savedCpusByThread.put(id, CpuSet.readAffinity(id)));
        moveThreads(processes, cpus);
    }

    /** A thread that has started meanwhile gets the CPUs of its process's first thread. */
    void restoreThreads() throws IOException {
        for (ProcessHandle process : processes) {
            CpuSet processCpus = savedCpusByThread.getOrDefault(process.pid(), CpuSet.EMPTY);
            for (long threadId : findThreadIds(List.of(process), ".*")) {
                savedCpusByThread.getOrDefault(threadId, processCpus).trySetAffinity(threadId);
            }
        }
    }

    private static List<Long> findThreadIds(Collection<ProcessHandle> processes, String namePattern)
            throws IOException {
        List<Long> threadIds = new ArrayList<>();
        for (ProcessHandle process : processes) {
            try (var threads = Files.newDirectoryStream(Path.of("/proc/%d/task".formatted(process.pid())))) {
                for (Path thread : threads) {
                    try {
                        if (Files.readString(thread.resolve("comm")).strip().matches(namePattern)) {
                            threadIds.add(Long.parseLong(thread.getFileName().toString()));
                        }
                    } catch (IOException _) {
                        // The thread has ended.
                    }
                }
            }
        }
        return threadIds;
    }
}
