package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.LogScanner;
import com.saltmarsh.receipt.storage.LoggedReceipt;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.SequenceRange;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** The progress of a scan through those parts of one log that have holders. */
final class LogCursor {
    final long leaseId;
    final ArchiveLayout archiveLayout;

    private final Queue<Part> remainingParts;
    private final ReceiptFilter filter;
    private final List<SequenceRange> summedRanges;
    private final List<AdvertiserCutoff> cutoffs;
    private final Set<NodeInfo> failedStores = new HashSet<>();
    private List<LoggedReceipt> undecidedReceipts = List.of();
    private long position;

    LogCursor(List<Part> parts, long firstPosition, ReceiptFilter filter, List<SequenceRange> summedRanges) {
        this(parts, firstPosition, filter, summedRanges, List.of());
    }

    LogCursor(
            List<Part> parts,
            long firstPosition,
            ReceiptFilter filter,
            List<SequenceRange> summedRanges,
            List<AdvertiserCutoff> cutoffs) {
        this.cutoffs = cutoffs;
        this.filter = filter;
        this.summedRanges = summedRanges;
        leaseId = parts.getFirst().extent().leaseId();
        archiveLayout = parts.stream()
                .filter(part -> !part.holders().isEmpty())
                .findFirst()
                .map(part -> part.archiveLayout().selectLease(leaseId))
                .orElse(ArchiveLayout.NONE);
        position = firstPosition;
        remainingParts = new ArrayDeque<>(parts);
        remainingParts.removeIf(
                part -> part.holders().isEmpty() || part.extent().lastPosition() < firstPosition);
    }

    boolean isFinished() {
        return remainingParts.isEmpty();
    }

    /** Returns the stores that can answer {@link #createQuery}. */
    List<NodeInfo> listStores() {
        return remainingParts.element().holders().stream()
                .filter(store -> !failedStores.contains(store))
                .toList();
    }

    LogScanner.Query createQuery() {
        Extent part = remainingParts.element().extent();
        var extent = new Extent(leaseId, Math.max(position, part.firstPosition()), part.lastPosition());
        return new LogScanner.Query(extent, filter, summedRanges, cutoffs, undecidedReceipts);
    }

    void recordPage(LogScanner.Page page) {
        position = page.nextPosition();
        undecidedReceipts = page.undecidedReceipts();
        if (position > remainingParts.element().extent().lastPosition()) {
            remainingParts.remove();
            failedStores.clear();
        }
    }

    /** Excludes {@code store} for the current part, and throws if it was the last holder. */
    void recordFailure(NodeInfo store, Throwable cause) throws StoreUnavailableException {
        failedStores.add(store);
        if (listStores().isEmpty()) {
            throw new StoreUnavailableException(
                    "cannot read %s: %s".formatted(createQuery().extent(), cause.getMessage()));
        }
    }
}
