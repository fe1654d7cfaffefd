package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.SequenceRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads, from any reachable copy, the unreported end of the logs of written-off leases. */
public final class LateReceiptFinder {
    /** The reachable records of each log at the last search that found nothing new in it. */
    private final Map<Long, List<Extent>> exhaustedLogs = new ConcurrentHashMap<>();

    /** Returns the receipts that {@code ledger}, a private copy, lacks. One without an outcome is presumed. */
    public List<RecoveredReceipt> findReceipts(Ledger ledger, ScanContext context) throws IOException {
        Map<Long, Long> replayPositions = new HashMap<>();
        Map<Long, List<SequenceRange>> reportedRanges = new HashMap<>();
        for (ClosedStream stream : ledger.getLeaseTable().getClosedStreams()) {
            if (stream.closer() == ClosedStream.Closer.OPERATOR) {
                replayPositions.put(stream.leaseId(), stream.replayPosition());
                if (stream.reportedSequence() > 0) {
                    reportedRanges
                            .computeIfAbsent(stream.leaseId(), _ -> new ArrayList<>())
                            .add(new SequenceRange(stream.streamId(), 0, stream.reportedSequence()));
                }
            }
        }
        if (replayPositions.isEmpty()) {
            return List.of();
        }
        List<Part> parts = context.clients()
                .fetchInventory(ledger, ChargedReceipts.INVENTORY_TIMEOUT)
                .listParts(ledger);
        Map<Long, List<Part>> logs = LogReader.groupByLease(parts);
        logs.entrySet()
                .removeIf(log -> !replayPositions.containsKey(log.getKey())
                        || listReachableExtents(log.getValue()).equals(exhaustedLogs.get(log.getKey())));
        List<LogCursor> cursors = logs.entrySet().stream()
                .map(log -> new LogCursor(
                        log.getValue(),
                        replayPositions.getOrDefault(log.getKey(), 0L) + 1,
                        ReceiptFilter.ALL,
                        reportedRanges.getOrDefault(log.getKey(), List.of())))
                .toList();
        List<RecoveredReceipt> receipts = new ArrayList<>();
        LogReader.readLogs(context, cursors, (_, logged) -> {
            switch (logged.delivery()) {
                case SENT -> receipts.add(new RecoveredReceipt(Kind.CONFIRMED, logged.receipt()));
                case UNKNOWN -> receipts.add(new RecoveredReceipt(Kind.PRESUMED, logged.receipt()));
                case VOID -> {}
            }
        });
        List<RecoveredReceipt> newReceipts = ledger.getLateReceiptRules().selectNewReceipts(receipts);
        if (newReceipts.isEmpty()) {
            logs.forEach((leaseId, logParts) -> exhaustedLogs.put(leaseId, listReachableExtents(logParts)));
        }
        return newReceipts;
    }

    private static List<Extent> listReachableExtents(List<Part> parts) {
        return parts.stream()
                .filter(part -> !part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }
}
