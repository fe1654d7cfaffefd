package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.protocol.cell.FundedBatch;
import com.saltmarsh.protocol.cell.RankedBatch;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Takes the batches of all workers to the cell's thread, and their answers back. A batch wakes an idle cell at once, and
 * later ones are collected at intervals. Each collection is one batch of the embedded bidder, whose sync and witnesses
 * cost the CPU time of about ten requests. See journal/request-stages.md.
 */
final class CellInbox {
    /** A shorter interval saves less than its timer costs. */
    private static final long MIN_INTERVAL_NANOS = 100_000;

    /** Just above the time of a sync. Standalone bidders need no such minimum, because the router holds their batches. */
    private static final long MIN_EMBEDDED_INTERVAL_NANOS = 500_000;

    private static final long MAX_INTERVAL_NANOS = 1_500_000;

    /** The interval is this multiple of the time that requests wait for their workers anyway. */
    private static final int WAIT_MULTIPLE = 2;

    private final CellNode cell;
    private final EventLoop loop;
    private final LongSupplier workerWaitNanos;
    private final long maxIntervalNanos;
    private final Queue<CellLink.Handover> handovers = new ConcurrentLinkedQueue<>();
    private final List<CellLink> links = new ArrayList<>();
    private final Runnable collectTask = Halt.guardTask(this::collectBatches);

    /** Whether {@link #collectTask} will run without a further wake-up. */
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** When the scheduled collection is due. Written before {@link #isScheduled} is set. */
    private volatile long dueNanos;

    /** {@code workerWaitNanos} supplies the mean of {@link WorkerAdmission#getAffordableDelayNanos}. */
    CellInbox(CellNode cell, LongSupplier workerWaitNanos) {
        this.cell = cell;
        this.workerWaitNanos = workerWaitNanos;
        loop = cell.getLoop();
        maxIntervalNanos = Math.min(MAX_INTERVAL_NANOS, cell.getDeadline().toNanos() * 3 / 20);
    }

    /** Call it before the first request. */
    void addLink(CellLink link) {
        links.add(link);
    }

    /** Any thread may call this. */
    void addHandover(CellLink.Handover handover) {
        handovers.add(handover);
        scheduleCollection();
    }

    /** Returns for how long the cell's thread has been too busy to collect. Any thread may call this. */
    long getDelayNanos(long nowNanos) {
        return isScheduled.get() ? Math.max(0, nowNanos - dueNanos) : 0;
    }

    private void scheduleCollection() {
        if (!isScheduled.get()) {
            dueNanos = System.nanoTime();
            if (isScheduled.compareAndSet(false, true)) {
                loop.execute(collectTask);
            }
        }
    }

    private void collectBatches() {
        // Stored bids must not wait for the auctions of later requests.
        cell.pollIfRequested();
        links.forEach(CellLink::sendToWorker);
        long startNanos = System.nanoTime();
        boolean hasRequests = submitHandovers();
        long intervalNanos = computeIntervalNanos();
        if (hasRequests && intervalNanos >= MIN_INTERVAL_NANOS) {
            dueNanos = startNanos + intervalNanos;
            var _ = loop.schedule(collectTask, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } else {
            isScheduled.set(false);
            if (!handovers.isEmpty()) {
                scheduleCollection();
            }
        }
    }

    private long computeIntervalNanos() {
        long minIntervalNanos = cell.getRankingPermit() == null ? 0 : MIN_EMBEDDED_INTERVAL_NANOS;
        return Math.min(Math.max(WAIT_MULTIPLE * workerWaitNanos.getAsLong(), minIntervalNanos), maxIntervalNanos);
    }

    /** Passes the waiting handovers to the cell, and returns whether they had a new request. */
    private boolean submitHandovers() {
        List<WorkerRequest> requests = new ArrayList<>();
        List<WorkerRequest> deliveredRequests = new ArrayList<>();
        List<RankedBatch> rankedBatches = new ArrayList<>();
        List<FundedBatch> returnedBatches = new ArrayList<>();
        for (int count = handovers.size(); count > 0; count--) {
            CellLink.Handover handover = handovers.remove();
            for (int index = 0; index < handover.requests.size(); index++) {
                WorkerRequest request = handover.requests.get(index);
                (request.deliveryResult == null ? requests : deliveredRequests).add(request);
            }
            for (int index = 0; index < handover.fundedBatches.size(); index++) {
                returnedBatches.add(handover.fundedBatches.get(index));
            }
            if (handover.rankedBatch != null) {
                rankedBatches.add(handover.rankedBatch);
            }
        }
        cell.finishDeliveries(returnedBatches, deliveredRequests);
        cell.submitRequests(rankedBatches, requests);
        return !requests.isEmpty() || !rankedBatches.isEmpty();
    }
}
