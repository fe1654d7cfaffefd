package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.CoveredRanges;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredRange;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts;
import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.LoggedReceipt;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.ReceiptSummary;
import com.saltmarsh.receipt.storage.SequenceRange;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * The unpruned receipts of exactly the spend in one state of the ledger, whatever has been bid since. They are the
 * ledger's recovered receipts, and every other receipt in a log that was sent and is below its stream's reported
 * sequence.
 */
public final class ChargedReceipts {
    static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(5);
    private static final long OPENING_POSITION = 1;

    /** Receives receipts, which are not ordered by time. */
    public interface Visitor {
        void onReceipt(Kind kind, Receipt receipt) throws IOException;

        /** Receives a receipt that is in a log, not in the ledger. */
        default void onLogReceipt(Kind kind, Receipt receipt, long leaseId, long position) throws IOException {
            onReceipt(kind, receipt);
        }
    }

    private final ScanContext context;
    private final Inventory inventory;
    private final List<Part> parts;
    private final boolean isEveryStoreReachable;

    /** By lease id, the highest position that the ledger knows was synced. No reported bid has a later record. */
    private final Map<Long, Long> syncedPositions = new HashMap<>();

    private final List<RecoveredReceipt> recoveredReceipts = new ArrayList<>();
    private final Long2LongOpenHashMap prunedSequences;
    private final Long2LongOpenHashMap omittedSequences;
    private final CoveredRanges omittedRanges;
    private final List<AdvertiserCutoff> cutoffs;
    private final Map<Long, Long> omittedPositions;
    private final Map<Long, Long> prunedPositions;
    private final Long2LongOpenHashMap reportedSequences = new Long2LongOpenHashMap();
    private final Map<Long, Set<Long>> streamIdsByLease = new HashMap<>();
    private final Map<Long, NavigableSet<Long>> recoveredSequencesByStream = new HashMap<>();

    /** Asks the stores what they hold. */
    public ChargedReceipts(LedgerView ledger, ScanContext context) {
        this(ledger, context, fetchInventory(ledger, context));
    }

    /** {@code inventory} must be newer than {@code ledger}. */
    public ChargedReceipts(LedgerView ledger, ScanContext context, Inventory inventory) {
        this(ledger, context, inventory, List.of(), List.of(), List.of(), List.of());
    }

    /** Omits the confirmed bids below {@code streams} and in {@code ranges}, reads each log after its position in {@code logs}, and splits sums at {@code cutoffs}. */
    ChargedReceipts(
            LedgerView ledger,
            ScanContext context,
            Inventory inventory,
            List<PrunedReceipts.StreamBound> streams,
            List<PrunedReceipts.LogBound> logs,
            List<CoveredRange> ranges,
            List<AdvertiserCutoff> cutoffs) {
        omittedRanges = new CoveredRanges(ranges);
        this.cutoffs = cutoffs;
        omittedSequences = new Long2LongOpenHashMap(PrunedReceipts.StreamBound.mapSequences(streams));
        omittedPositions = PrunedReceipts.LogBound.mapPositions(logs);
        this.context = context;
        this.inventory = inventory;
        parts = inventory.listParts(ledger);
        isEveryStoreReachable =
                inventory.listUnreachableStores(ledger.getNodes()).isEmpty()
                        && parts.stream()
                                .noneMatch(part ->
                                        part.isArchived() && part.holders().isEmpty());
        prunedPositions = ledger.getPrunedReceipts().mapPositionsByLease();
        prunedSequences = new Long2LongOpenHashMap(ledger.getPrunedReceipts().mapSequencesByStream());
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            lease.getStreams()
                    .forEach(stream -> addStream(lease.getId(), stream.getId(), stream.getReportedSequence()));
            syncedPositions.put(lease.getId(), lease.getProgress().logPosition());
        }
        for (ClosedStream stream : ledger.getLeaseTable().getClosedStreams()) {
            addStream(stream.leaseId(), stream.streamId(), stream.reportedSequence());
            syncedPositions.merge(stream.leaseId(), stream.logPosition(), Math::max);
        }
        ledger.getRecoveredReceipts().forEach(this::addRecoveredReceipt);
    }

    static Inventory fetchInventory(LedgerView ledger, ScanContext context) {
        return context.clients().fetchInventory(ledger, INVENTORY_TIMEOUT);
    }

    Inventory getInventory() {
        return inventory;
    }

    private void addStream(long leaseId, long streamId, long reportedSequence) {
        reportedSequences.put(streamId, reportedSequence);
        streamIdsByLease.computeIfAbsent(leaseId, _ -> new HashSet<>()).add(streamId);
    }

    private void addRecoveredReceipt(RecoveredReceipt recovered) {
        Receipt receipt = recovered.receipt();
        // The ledger can get a confirmed receipt twice: from a gateway with a stalled disk, and from its bidder.
        boolean isRepeated = recovered.kind() != Kind.ADJUSTMENT
                && !recoveredSequencesByStream
                        .computeIfAbsent(receipt.streamId(), _ -> new TreeSet<>())
                        .add(receipt.sequence());
        if (!(isRepeated && recovered.kind() == Kind.CONFIRMED)) {
            recoveredReceipts.add(recovered);
        }
    }

    /** Returns the parts of logs that no reachable store holds. Scans skip them. */
    public List<Extent> listMissingExtents() {
        return parts.stream()
                .filter(part -> part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }

    /**
     * Returns all records that a scan skips although they can hold a charged bid. Unlike {@link #listMissingExtents}, it
     * includes an accepted loss, and the end of a log whose receipts the ledger has probably recovered.
     */
    List<Extent> listUnreadableExtents() {
        Map<Long, Long> lastPositions = new HashMap<>(syncedPositions);
        findLastPositions().forEach((leaseId, position) -> lastPositions.merge(leaseId, position, Math::max));
        List<Extent> logs = new ArrayList<>();
        lastPositions.forEach((leaseId, lastPosition) -> {
            long skippedPosition = Math.max(
                    prunedPositions.getOrDefault(leaseId, OPENING_POSITION),
                    omittedPositions.getOrDefault(leaseId, 0L));
            if (skippedPosition < lastPosition) {
                logs.add(new Extent(leaseId, skippedPosition + 1, lastPosition));
            }
        });
        return Extent.subtractExtents(logs, listReadableExtents());
    }

    List<Extent> listReadableExtents() {
        return parts.stream()
                .filter(part -> !part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }

    /** Returns whether an unreadable record is known to be on no registered node and not in the archive. */
    public boolean isEveryStoreReachable() {
        return isEveryStoreReachable;
    }

    Set<Long> getStreamIds(long leaseId) {
        return streamIdsByLease.getOrDefault(leaseId, Set.of());
    }

    /** Throws unless a store finds a segment or an object for each archived record. It reads only their names. */
    public void requireArchivedRecords() throws IOException {
        List<LogCursor> cursors =
                LogReader.groupByLease(parts.stream().filter(Part::isArchived).toList()).values().stream()
                        .map(logParts -> new LogCursor(logParts, 1, ReceiptFilter.ofTimes(0, 0), List.of()))
                        .toList();
        LogReader.readLogs(context, cursors, (_, _) -> {});
    }

    /** Passes every receipt that matches {@code filter} to {@code visitor}. */
    public void visitReceipts(ReceiptFilter filter, Visitor visitor) throws IOException {
        sumReceipts(filter, _ -> 0, visitor, (_, _) -> {});
    }

    /**
     * Like {@link #visitReceipts}, but the stores sum the logged receipts below a sequence, and do not send them.
     *
     * @param sequenceLimits gives that sequence for a stream id
     * @param summaryVisitor receives the sums, each with the lease id of its log
     */
    void sumReceipts(
            ReceiptFilter filter,
            LongUnaryOperator sequenceLimits,
            Visitor visitor,
            ObjLongConsumer<ReceiptSummary> summaryVisitor)
            throws IOException {
        sumReceipts(_ -> true, filter, sequenceLimits, visitor, summaryVisitor);
    }

    /** Reads only the logs that {@code leaseFilter} accepts, and all receipts in the ledger. */
    void sumReceipts(
            LongPredicate leaseFilter,
            ReceiptFilter filter,
            LongUnaryOperator sequenceLimits,
            Visitor visitor,
            ObjLongConsumer<ReceiptSummary> summaryVisitor)
            throws IOException {
        for (RecoveredReceipt recovered : recoveredReceipts) {
            if (filter.matchesReceipt(recovered.receipt())
                    && !isPruned(recovered.receipt())
                    && !(recovered.kind() == Kind.CONFIRMED && isOmitted(recovered.receipt()))) {
                visitor.onReceipt(recovered.kind(), recovered.receipt());
            }
        }
        List<LogCursor> cursors = LogReader.groupByLease(parts).entrySet().stream()
                .filter(log -> leaseFilter.test(log.getKey()))
                .map(log -> new LogCursor(
                        log.getValue(),
                        omittedPositions.getOrDefault(log.getKey(), 0L) + 1,
                        filter,
                        listSummedRanges(log.getKey(), sequenceLimits),
                        cutoffs))
                .toList();
        LogReader.readLogs(context, cursors, new LogReader.Visitor() {
            @Override
            public void onReceipt(long leaseId, LoggedReceipt logged) throws IOException {
                if (!isChargedFromLog(logged.receipt())) {
                    return;
                }
                if (logged.delivery() == LoggedReceipt.Delivery.SENT) {
                    visitor.onLogReceipt(Kind.CONFIRMED, logged.receipt(), leaseId, logged.position());
                } else if (logged.delivery() == LoggedReceipt.Delivery.UNKNOWN
                        && isOutcomeLost(leaseId, logged.position())) {
                    visitor.onLogReceipt(Kind.PRESUMED, logged.receipt(), leaseId, logged.position());
                }
            }

            @Override
            public void onSummary(long leaseId, ReceiptSummary summary) {
                summaryVisitor.accept(summary, leaseId);
            }
        });
    }

    /** Returns the sequences below {@code sequenceLimits} for which {@link #isChargedFromLog} holds. */
    private List<SequenceRange> listSummedRanges(long leaseId, LongUnaryOperator sequenceLimits) {
        List<SequenceRange> ranges = new ArrayList<>();
        for (long streamId : getStreamIds(leaseId)) {
            long fromSequence = Math.max(prunedSequences.get(streamId), omittedSequences.get(streamId));
            long toSequence = Math.min(reportedSequences.get(streamId), sequenceLimits.applyAsLong(streamId));
            for (long recoveredSequence : getRecoveredSequences(streamId).tailSet(fromSequence)) {
                ranges.add(new SequenceRange(streamId, fromSequence, Math.min(recoveredSequence, toSequence)));
                fromSequence = recoveredSequence + 1;
            }
            ranges.add(new SequenceRange(streamId, fromSequence, toSequence));
        }
        return ranges.stream()
                .flatMap(range -> omittedRanges
                        .listMissingParts(
                                new CoveredRange(range.streamId(), range.fromSequence(), range.toSequence(), 0))
                        .stream())
                .map(part -> new SequenceRange(part.streamId(), part.fromSequence(), part.toSequence()))
                .toList();
    }

    private boolean isChargedFromLog(Receipt receipt) {
        return !isPruned(receipt)
                && !isOmitted(receipt)
                && receipt.sequence() < reportedSequences.get(receipt.streamId())
                && !getRecoveredSequences(receipt.streamId()).contains(receipt.sequence());
    }

    /** A receipt without an outcome was void, unless a later part of its log is missing. */
    private boolean isOutcomeLost(long leaseId, long receiptPosition) {
        return listMissingExtents().stream()
                .anyMatch(extent -> extent.leaseId() == leaseId && extent.firstPosition() > receiptPosition);
    }

    private boolean isOmitted(Receipt receipt) {
        return receipt.sequence() < omittedSequences.get(receipt.streamId())
                || omittedRanges.findRange(receipt.streamId(), receipt.sequence()) != null;
    }

    private boolean isPruned(Receipt receipt) {
        return receipt.sequence() < prunedSequences.get(receipt.streamId());
    }

    private NavigableSet<Long> getRecoveredSequences(long streamId) {
        return recoveredSequencesByStream.getOrDefault(streamId, Collections.emptyNavigableSet());
    }

    /** Returns the reported sequence of each stream in which it is above the omitted bids. */
    List<PrunedReceipts.StreamBound> listAdvancedStreams() {
        return reportedSequences.long2LongEntrySet().stream()
                .filter(entry -> entry.getLongValue() > omittedSequences.get(entry.getLongKey()))
                .map(entry -> new PrunedReceipts.StreamBound(entry.getLongKey(), entry.getLongValue()))
                .toList();
    }

    /** Returns the last position that a scan covers in each log, by lease id. */
    Map<Long, Long> findLastPositions() {
        return parts.stream()
                .map(Part::extent)
                .collect(Collectors.toMap(Extent::leaseId, Extent::lastPosition, Math::max));
    }
}
