package com.saltmarsh.load;

import com.saltmarsh.os.CpuSet;
import com.saltmarsh.os.NativeThread;
import com.saltmarsh.os.TimeSlices;
import io.netty.channel.EventLoop;
import java.util.List;

/**
 * Gives each sender a CPU of its own until it is closed. Linux otherwise queues senders behind each other while CPUs
 * idle, and their delay counts as latency. See journal/cpu-placement.md.
 */
final class SenderPlacement implements AutoCloseable {
    /** The collector, the compilers and the recorder get one CPU in this many. */
    private static final int CPUS_PER_BACKGROUND_CPU = 6;

    private final CpuSet cpus;

    SenderPlacement(boolean pinsCpus) {
        cpus = pinsCpus ? CpuSet.readAffinity(TimeSlices.CURRENT_THREAD) : CpuSet.EMPTY;
    }

    int getMaxSenderCount() {
        return cpus.isEmpty()
                ? Runtime.getRuntime().availableProcessors()
                : Math.max(1, cpus.size() - Math.ceilDiv(cpus.size(), CPUS_PER_BACKGROUND_CPU));
    }

    void pinSenders(List<EventLoop> loops) {
        if (cpus.isEmpty()) {
            return;
        }
        if (cpus.size() <= loops.size()) {
            throw new IllegalArgumentException(
                    "--pin-cpus needs more CPUs than threads=%d, but has only cpus=%s".formatted(loops.size(), cpus));
        }
        moveAllThreads(cpus.slice(loops.size(), cpus.size()));
        for (int index = 0; index < loops.size(); index++) {
            CpuSet cpu = cpus.slice(index, index + 1);
            loops.get(index).execute(() -> cpu.trySetAffinity(TimeSlices.CURRENT_THREAD));
        }
    }

    @Override
    public void close() {
        if (!cpus.isEmpty()) {
            moveAllThreads(cpus);
        }
    }

    private static void moveAllThreads(CpuSet target) {
        NativeThread.listThreads().forEach(thread -> target.trySetAffinity(thread.id()));
    }
}
