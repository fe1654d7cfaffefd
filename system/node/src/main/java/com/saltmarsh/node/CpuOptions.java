package com.saltmarsh.node;

import com.saltmarsh.os.CpuSet;
import com.saltmarsh.os.NativeThread;
import com.saltmarsh.os.TimeSlices;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/**
 * The CPUs of a node's threads. They apply once the node has started, so that its start can use every CPU.
 *
 * <p>A gateway's workers divide the CPUs while they are busy, because Linux often wakes two of them on one CPU while
 * another is idle. Otherwise they may use any CPU, so that they can avoid one that other work takes. See journal/worker-placement.md.
 *
 * <p>Pinning the event loop shortens the latency tail of a busy machine. It is off because a pinned event loop cannot leave a CPU that
 * other work takes, so turn it on only for CPUs that nothing else uses. See journal/cpu-placement.md.
 */
public final class CpuOptions {
    /** The event loop is stopped while the VM thread runs a collector's pause, so its CPU is free for that. */
    private static final Pattern EVENT_LOOP_THREAD = Pattern.compile("(gateway|bidder|wallet)-\\d+-\\d+|VM Thread");

    /** The group is the worker's number, from 1. */
    private static final Pattern WORKER_THREAD = Pattern.compile("worker-\\d+-(\\d+)");

    /** Every bid waits for the log writer, and after a start for the compilers. */
    private static final Pattern FOREGROUND_THREAD = Pattern.compile("receipt-writer|C[12] Compiler.*");

    /** The workers get their CPU shares above the first mean busy share, and keep them above the second. */
    private static final double PLACING_BUSY_SHARE = 0.5;

    private static final double RELEASING_BUSY_SHARE = 0.3;

    @Option(
            names = "--event-loop-cpus",
            paramLabel = "LIST",
            description =
                    "Run the event loop only on these CPUs, such as 3, which nothing else should use. Default: --cpus.")
    private CpuSet eventLoopCpus = CpuSet.EMPTY;

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description =
                    "Run the other threads only on these CPUs, such as 0-2,8. Default: all but --event-loop-cpus.")
    private CpuSet otherCpus = CpuSet.EMPTY;

    @Option(
            names = "--background-cpus",
            paramLabel = "LIST",
            description =
                    "Run the threads that no bid waits for, such as collectors, only on these CPUs. Default: --cpus.")
    private CpuSet backgroundCpus = CpuSet.EMPTY;

    private List<NativeThread> placedThreads = List.of();
    private List<EventLoop> workerLoops = List.of();
    private boolean areWorkersPlaced;

    /** Tries each CPU on the calling thread, because a container can forbid one that the machine has. */
    void validate() {
        requireUsable("--event-loop-cpus", eventLoopCpus);
        requireUsable("--cpus", otherCpus);
        requireUsable("--background-cpus", backgroundCpus);
    }

    /** Returns the number of CPUs that these options, the process's affinity and its quota leave to the node. */
    int countUsableCpus() {
        int availableCount = Runtime.getRuntime().availableProcessors();
        return otherCpus.isEmpty()
                ? availableCount
                : Math.min(
                        availableCount,
                        otherCpus.size() + eventLoopCpus.subtract(otherCpus).size());
    }

    /** A new thread inherits the CPUs of its creator, which may be the event loop, so the threads are listed every second. */
    void startPlacingThreads(List<EventLoop> workerLoops) {
        this.workerLoops = workerLoops;
        if (workerLoops.size() < 2 && eventLoopCpus.isEmpty() && otherCpus.isEmpty() && backgroundCpus.isEmpty()) {
            return;
        }
        if (otherCpus.isEmpty()) {
            otherCpus = CpuSet.readAffinity(TimeSlices.CURRENT_THREAD).subtract(eventLoopCpus);
        }
        placeThreads();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("cpu-placement").factory())
                .scheduleWithFixedDelay(Halt.guardTask(this::placeThreads), 1, 1, TimeUnit.SECONDS);
    }

    private void placeThreads() {
        double busyShare = workerLoops.stream()
                .mapToDouble(EventLoops::getBusyShare)
                .average()
                .orElse(0);
        boolean wereWorkersPlaced = areWorkersPlaced;
        areWorkersPlaced = busyShare > (wereWorkersPlaced ? RELEASING_BUSY_SHARE : PLACING_BUSY_SHARE);
        List<NativeThread> threads = NativeThread.listThreads();
        for (NativeThread thread : threads) {
            if (areWorkersPlaced != wereWorkersPlaced || !placedThreads.contains(thread)) {
                // An empty set leaves the thread where it is.
                selectCpus(thread.name()).trySetAffinity(thread.id());
            }
        }
        placedThreads = threads;
    }

    private CpuSet selectCpus(String threadName) {
        if (EVENT_LOOP_THREAD.matcher(threadName).matches()) {
            return eventLoopCpus.isEmpty() ? otherCpus : eventLoopCpus;
        }
        Matcher worker = WORKER_THREAD.matcher(threadName);
        if (worker.matches()) {
            return areWorkersPlaced
                    ? selectWorkerCpus(otherCpus, Integer.parseInt(worker.group(1)) - 1, workerLoops.size())
                    : otherCpus;
        }
        return backgroundCpus.isEmpty() || FOREGROUND_THREAD.matcher(threadName).matches() ? otherCpus : backgroundCpus;
    }

    /** The shares are disjoint, and leave one CPU without a worker if there are enough. */
    static CpuSet selectWorkerCpus(CpuSet cpus, int workerIndex, int workerCount) {
        if (cpus.size() < workerCount) {
            return cpus;
        }
        int cpuCount = Math.max(workerCount, cpus.size() - 1);
        return cpus.slice(workerIndex * cpuCount / workerCount, (workerIndex + 1) * cpuCount / workerCount);
    }

    private static void requireUsable(String optionName, CpuSet cpus) {
        if (cpus.isEmpty()) {
            return;
        }
        CpuSet originalCpus = CpuSet.readAffinity(TimeSlices.CURRENT_THREAD);
        CpuSet unusableCpus = cpus.trySetAffinity(TimeSlices.CURRENT_THREAD)
                ? cpus.subtract(CpuSet.readAffinity(TimeSlices.CURRENT_THREAD))
                : cpus;
        originalCpus.trySetAffinity(TimeSlices.CURRENT_THREAD);
        if (!unusableCpus.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s=%s has CPUs that this process cannot use: %s".formatted(optionName, cpus, unusableCpus));
        }
    }
}
