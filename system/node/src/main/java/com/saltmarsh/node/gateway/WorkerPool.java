package com.saltmarsh.node.gateway;

import com.saltmarsh.node.NodeContext;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.List;

/** A gateway's workers, and what they share. */
final class WorkerPool implements AutoCloseable {
    /** Below this, a single loop's backlog is due to a stall or to other threads on the same CPUs. */
    private static final double MIN_FORWARDING_UTILIZATION = 0.6;

    final CellNode cell;
    final CellInbox inbox;
    final BidMetrics metrics;
    final TemplateCache templates = new TemplateCache();

    private final ThreadUtilization cellUtilization;
    private final List<Worker> workers;

    WorkerPool(NodeContext context, CellNode cell, List<EventLoop> loops) {
        this.cell = cell;
        inbox = new CellInbox(cell, this::getAffordableDelayNanos);
        metrics = new BidMetrics(context.registry());
        cellUtilization = new ThreadUtilization(cell.getLoop());
        workers = loops.stream()
                .map(loop -> new Worker(loop, this, context.events()))
                .toList();
        GaugeWithCallback.builder()
                .name("saltmarsh_gateway_utilization")
                .help("The busy share of the workers' time, or of the cell's thread if that is higher")
                .callback(gauge -> gauge.call(computeUtilization()))
                .register(context.registry());
        GaugeWithCallback.builder()
                .name("saltmarsh_gateway_workers")
                .help("Threads that serve callers")
                .callback(gauge -> gauge.call(loops.size()))
                .register(context.registry());
    }

    List<Worker> getWorkers() {
        return workers;
    }

    /**
     * Returns whether standalone bidders would relieve {@code worker} if they matched its waiting requests. With several
     * workers, forwarding costs more than it saves. See journal/worker-overload.md.
     */
    boolean shouldForward(Worker worker) {
        return worker.loop.equals(cell.getLoop()) && cellUtilization.getUtilization() > MIN_FORWARDING_UTILIZATION;
    }

    private long getAffordableDelayNanos() {
        long sumNanos = 0;
        for (Worker worker : workers) {
            sumNanos += worker.admission.getAffordableDelayNanos();
        }
        return sumNanos / workers.size();
    }

    private double computeUtilization() {
        double workerShare = workers.stream()
                .mapToDouble(worker -> worker.utilization.getUtilization())
                .average()
                .orElseThrow();
        return Math.max(workerShare, cellUtilization.getUtilization());
    }

    @Override
    public void close() {
        cellUtilization.close();
        workers.forEach(worker -> worker.utilization.close());
    }
}
