package com.saltmarsh.admin;

import com.saltmarsh.http.ArrivalTime;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteRequest;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.WriteOrder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The writes that have reached this replica and have no number yet. Thread-safe.
 *
 * <p>A write that this replica did not report to some {@link AdminCommand.OpenWrites} may be numbered after writes that arrived
 * later. It may therefore overwrite only those that this replica knew of when it arrived.
 */
public final class PendingWrites {
    /** Later data on a connection moves the estimate of an unread request, so a wait beyond the probe interval invalidates it. */
    private static final Duration MAX_LATER_DATA_UNCERTAINTY = Duration.ofMillis(40);

    /** The pending writes of the process {@code replicaId}, with every one that arrived before the report was requested. */
    public record Report(long replicaId, List<ReportedWrite> writes) {}

    /** A write that arrived {@code ageNanos} before its report was made. */
    public record ReportedWrite(WriteRequest request, long ageNanos) {}

    /** A write's number, and the highest number of the writes that it may overwrite. */
    public record Numbering(long writeNumber, long readWriteCount) {}

    private record Entry(
            WriteRequest request, ArrivalTime arrival, boolean isUnreported, CompletableFuture<Numbering> numbering) {
        boolean isUnordered() {
            long uncertaintyNanos = arrival.estimatedNanos() - arrival.earliestNanos();
            return isUnreported || (arrival.hasLaterData() && uncertaintyNanos > MAX_LATER_DATA_UNCERTAINTY.toNanos());
        }
    }

    private final long replicaId = new SecureRandom().nextLong();
    private final Map<Long, Entry> entriesByWriteId = new LinkedHashMap<>();
    private final WriteCountHistory writeCounts;
    private volatile Supplier<CompletableFuture<Void>> socketDrainer = () -> CompletableFuture.completedFuture(null);

    /** A report has claimed to have every write that arrived before this time. */
    private long reportedUntilNanos = Long.MIN_VALUE;
    /** When this replica last learned of writes that were numbered without its report. */
    private long lastOmissionNanos = Long.MIN_VALUE;

    public PendingWrites(WriteCountHistory writeCounts) {
        this.writeCounts = writeCounts;
    }

    /** Sets {@link com.saltmarsh.http.ArrivalClock#drainSockets}. Must precede the first request. */
    public void setSocketDrainer(Supplier<CompletableFuture<Void>> socketDrainer) {
        this.socketDrainer = socketDrainer;
    }

    public CompletableFuture<Report> requestReport() {
        long startNanos = System.nanoTime();
        return drainSockets().thenApply(_ -> createReport(startNanos));
    }

    /** Must follow each command, on the thread that owns {@code order}. */
    public void onCommandApplied(WriteOrder order, Command command) {
        if (command instanceof AdminCommand.OpenWrites open) {
            completeNumberings(order, open.replicaIds().contains(replicaId));
        }
    }

    public void onSnapshotRestored(WriteOrder order) {
        completeNumberings(order, false);
    }

    CompletableFuture<Void> drainSockets() {
        return socketDrainer.get();
    }

    synchronized CompletableFuture<Numbering> addWrite(WriteRequest request, ArrivalTime arrival) {
        boolean isUnreported = arrival.estimatedNanos() < reportedUntilNanos;
        var entry = new Entry(request, arrival, isUnreported, new CompletableFuture<>());
        entriesByWriteId.put(request.writeId(), entry);
        return entry.numbering();
    }

    /** Does nothing if the write has its number. */
    synchronized void failWrite(long writeId, RuntimeException failure) {
        Entry entry = entriesByWriteId.remove(writeId);
        if (entry != null) {
            entry.numbering().completeExceptionally(failure);
        }
    }

    synchronized List<Long> listWriteIds() {
        return List.copyOf(entriesByWriteId.keySet());
    }

    private synchronized Report createReport(long startNanos) {
        reportedUntilNanos = Math.max(reportedUntilNanos, startNanos);
        long nanos = System.nanoTime();
        return new Report(
                replicaId,
                entriesByWriteId.values().stream()
                        .map(entry -> new ReportedWrite(
                                entry.request(), nanos - entry.arrival().estimatedNanos()))
                        .toList());
    }

    private synchronized void completeNumberings(WriteOrder order, boolean isReported) {
        if (!isReported) {
            lastOmissionNanos = System.nanoTime();
        }
        for (Entry entry : List.copyOf(entriesByWriteId.values())) {
            long writeId = entry.request().writeId();
            WriteOrder.OpenWrite open = order.isKnownWrite(writeId) ? order.findOpenWrite(writeId) : null;
            if (open != null) {
                long earliestNanos = entry.arrival().earliestNanos();
                long readWriteCount = entry.isUnordered() || earliestNanos <= lastOmissionNanos
                        ? Math.min(open.writeNumber() - 1, writeCounts.getCountAt(earliestNanos))
                        : open.writeNumber() - 1;
                entriesByWriteId.remove(writeId);
                entry.numbering().complete(new Numbering(open.writeNumber(), readWriteCount));
            }
        }
    }
}
