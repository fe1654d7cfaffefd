package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.LedgerView;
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
import java.util.stream.Collectors;

/** Reads, from any reachable copy, the unreported end of each log whose closed lease has presumed spend. Thread-safe. */
public final class LateReceiptFinder {
    /** What a search of one log depends on. The streams of a fenced lease can close at different times. */
    private record Search(List<Extent> reachableExtents, List<ClosedStream> streams) {}

    /** By lease id, the last search that found nothing new. */
    private final Map<Long, Search> exhaustedSearches = new ConcurrentHashMap<>();

    /** Returns the receipts that {@code ledger}, a private copy, lacks. One without an outcome is presumed. */
    public List<RecoveredReceipt> findReceipts(LedgerView ledger, ScanContext context) throws IOException {
        Map<Long, List<ClosedStream>> streamsByLease = ledger.getLateReceiptRules().listUnconfirmedStreams().stream()
                .collect(Collectors.groupingBy(ClosedStream::leaseId));
        exhaustedSearches.keySet().retainAll(streamsByLease.keySet());
        if (streamsByLease.isEmpty()) {
            return List.of();
        }
        List<Part> parts = ChargedReceipts.fetchInventory(ledger, context).listParts(ledger);
        Map<Long, Search> searches = new HashMap<>();
        List<LogCursor> cursors = new ArrayList<>();
        LogReader.groupByLease(parts).forEach((leaseId, logParts) -> {
            var search = new Search(listReachableExtents(logParts), streamsByLease.getOrDefault(leaseId, List.of()));
            if (!search.streams().isEmpty() && !search.equals(exhaustedSearches.get(leaseId))) {
                searches.put(leaseId, search);
                cursors.add(createCursor(logParts, search.streams()));
            }
        });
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
            exhaustedSearches.putAll(searches);
        }
        return newReceipts;
    }

    private static LogCursor createCursor(List<Part> parts, List<ClosedStream> streams) {
        long replayPosition =
                streams.stream().mapToLong(ClosedStream::replayPosition).min().orElseThrow();
        List<SequenceRange> reportedRanges = streams.stream()
                .filter(stream -> stream.reportedSequence() > 0)
                .map(stream -> new SequenceRange(stream.streamId(), 0, stream.reportedSequence()))
                .toList();
        return new LogCursor(parts, replayPosition + 1, ReceiptFilter.ALL, reportedRanges);
    }

    private static List<Extent> listReachableExtents(List<Part> parts) {
        return parts.stream()
                .filter(part -> !part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }
}
