package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.storage.LoggedReceipt.Delivery;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Filters receipts, joins them with their outcomes and sums them on the node that stores them, so that scans scale with
 * the fleet. It keeps no state between pages: any node that has the next records can continue a scan.
 */
public final class LogScanner implements LogRecord.Visitor {
    /** Keeps the buffers of a reply within {@link Segment#CHUNK_BYTES}. */
    private static final int MAX_PAGE_BYTES = 96 << 10;

    private static final int ROW_BYTES = 12;
    private static final int RECEIPT_BYTES_WITHOUT_IDS = 24;

    /**
     * Asks for the first page of {@code extent}.
     *
     * @param summedRanges the bids to sum instead of listing; a stream's ranges are ascending, not empty and not adjacent
     * @param cutoffs in order; the sums are separate for the bids between any two of them
     * @param undecidedReceipts those of the previous page
     */
    public record Query(
            Extent extent,
            ReceiptFilter filter,
            List<SequenceRange> summedRanges,
            List<AdvertiserCutoff> cutoffs,
            List<LoggedReceipt> undecidedReceipts) {}

    /** The matching receipts before {@code nextPosition}. An undecided receipt in a summed range has empty ids. */
    public record Page(
            long nextPosition,
            ReceiptSummary summary,
            List<LoggedReceipt> listedReceipts,
            List<LoggedReceipt> undecidedReceipts) {}

    private static final class StreamState {
        final Long2ObjectMap<LoggedReceipt> undecidedBySequence = new Long2ObjectOpenHashMap<>(256);
        /** The start and the end of each summed range. */
        final LongArrayList rangeBoundaries = new LongArrayList();

        long minSummedSequence = Long.MAX_VALUE;
        long maxSummedSequence = -1;

        boolean isSummed(long sequence) {
            int index = Arrays.binarySearch(rangeBoundaries.elements(), 0, rangeBoundaries.size(), sequence);
            int passedBoundaryCount = Math.abs(index + 1);
            return passedBoundaryCount % 2 == 1;
        }
    }

    private final ReceiptFilter filter;
    private final List<AdvertiserCutoff> cutoffs;
    private final Long2ObjectMap<StreamState> streams = new Long2ObjectOpenHashMap<>();
    private final List<LoggedReceipt> listedReceipts = new ArrayList<>();
    private final DailyTotals totals = new DailyTotals();
    private long summedCount;
    private long firstSummedPosition = Long.MAX_VALUE;
    private long listedBytes;

    private LogScanner(Query query) {
        filter = query.filter();
        cutoffs = query.cutoffs();
        for (SequenceRange range : query.summedRanges()) {
            LongArrayList boundaries = getStream(range.streamId()).rangeBoundaries;
            boundaries.add(range.fromSequence());
            boundaries.add(range.toSequence());
        }
        query.undecidedReceipts().forEach(this::addUndecidedReceipt);
    }

    /** Advances by at least one block, and stops once the page is full or {@code timeLimit} has elapsed. */
    public static Page scanPage(LogSource store, Query query, Duration timeLimit) throws IOException {
        var scanner = new LogScanner(query);
        long deadlineNanos = System.nanoTime() + timeLimit.toNanos();
        Extent extent = query.extent();
        long position = extent.firstPosition();
        do {
            position = scanner.scanChunk(store, extent, position);
        } while (position <= extent.lastPosition() && !scanner.isPageFull() && System.nanoTime() - deadlineNanos < 0);
        return scanner.createPage(Math.min(position, extent.lastPosition() + 1));
    }

    private boolean isPageFull() {
        return listedBytes + (long) totals.getRowCount() * ROW_BYTES >= MAX_PAGE_BYTES;
    }

    /** Returns the position after the blocks that it has read. */
    private long scanChunk(LogSource store, Extent extent, long position) throws IOException {
        long skippedPosition = store.skipSegmentOutside(filter.timeRange(), extent.leaseId(), position);
        if (skippedPosition > position
                && streams.values().stream().allMatch(stream -> stream.undecidedBySequence.isEmpty())) {
            return skippedPosition;
        }
        long nextPosition = position;
        for (Block block : store.readBlocks(extent.leaseId(), position)) {
            if (nextPosition <= extent.lastPosition() && !isPageFull()) {
                LogRecord.visitRecords(block, nextPosition, this);
                nextPosition = block.lastPosition() + 1;
            }
        }
        return nextPosition;
    }

    @Override
    public boolean needsIds(Receipt receipt) {
        return filter.matchesReceipt(receipt) && !getStream(receipt.streamId()).isSummed(receipt.sequence());
    }

    @Override
    public void onReceipt(long position, Receipt receipt) {
        if (filter.matchesReceipt(receipt)) {
            addUndecidedReceipt(new LoggedReceipt(receipt, position, Delivery.UNKNOWN));
        }
    }

    @Override
    public void onOutcome(OfferId bidId, boolean sent) {
        StreamState stream = getStream(bidId.streamId());
        LoggedReceipt undecided = stream.undecidedBySequence.remove(bidId.sequence());
        if (undecided == null) {
            return;
        }
        Receipt receipt = undecided.receipt();
        if (!stream.isSummed(receipt.sequence())) {
            listedReceipts.add(new LoggedReceipt(receipt, undecided.position(), sent ? Delivery.SENT : Delivery.VOID));
            listedBytes += RECEIPT_BYTES_WITHOUT_IDS
                    + receipt.requestId().length()
                    + receipt.impressionId().length();
        } else if (sent) {
            totals.addReceipt(
                    DailyRow.toEpochDay(receipt.timeMillis()),
                    AdvertiserCutoff.countPassedCutoffs(cutoffs, receipt),
                    RecoveredReceipt.Kind.CONFIRMED,
                    receipt);
            summedCount++;
            firstSummedPosition = Math.min(firstSummedPosition, undecided.position());
            stream.minSummedSequence = Math.min(stream.minSummedSequence, receipt.sequence());
            stream.maxSummedSequence = Math.max(stream.maxSummedSequence, receipt.sequence());
        }
    }

    private void addUndecidedReceipt(LoggedReceipt undecided) {
        getStream(undecided.receipt().streamId())
                .undecidedBySequence
                .put(undecided.receipt().sequence(), undecided);
    }

    private StreamState getStream(long streamId) {
        StreamState stream = streams.get(streamId);
        if (stream == null) {
            stream = new StreamState();
            streams.put(streamId, stream);
        }
        return stream;
    }

    private Page createPage(long nextPosition) {
        List<SequenceRange> bounds = new ArrayList<>();
        List<LoggedReceipt> undecidedReceipts = new ArrayList<>();
        streams.forEach((streamId, stream) -> {
            undecidedReceipts.addAll(stream.undecidedBySequence.values());
            if (stream.maxSummedSequence >= 0) {
                bounds.add(new SequenceRange(streamId, stream.minSummedSequence, stream.maxSummedSequence + 1));
            }
        });
        var summary = new ReceiptSummary(summedCount, totals.listRows(), firstSummedPosition, bounds);
        return new Page(nextPosition, summary, listedReceipts, undecidedReceipts);
    }
}
