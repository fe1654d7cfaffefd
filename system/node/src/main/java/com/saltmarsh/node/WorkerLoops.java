package com.saltmarsh.node;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Chooses the event loops that serve a gateway's callers. See journal/workers.md. */
final class WorkerLoops {
    /** More workers than this would saturate the cell's thread. */
    private static final int MAX_WORKER_COUNT = 12;

    /** The longest time for which a busy worker leaves a request unread in order to batch it with others. */
    private static final Duration POLL_INTERVAL = Duration.ofNanos(500_000);

    private WorkerLoops() {}

    /** With fewer than two workers, a handover costs more than it gains, so the cell's loop serves the callers itself. */
    static List<EventLoop> createLoops(EventLoop cellLoop, int cpuCount) {
        int workerCount = computeWorkerCount(cpuCount);
        if (workerCount < 2) {
            return List.of(cellLoop);
        }
        List<EventLoop> loops = new ArrayList<>();
        EventLoops.createPacedGroup("worker", workerCount, POLL_INTERVAL).forEach(loop -> loops.add((EventLoop) loop));
        return List.copyOf(loops);
    }

    /** One CPU is for the cell's thread. Fewer workers would leave CPUs idle in overload, when most work is refusals. */
    static int computeWorkerCount(int cpuCount) {
        return Math.min(MAX_WORKER_COUNT, cpuCount - 1);
    }
}
