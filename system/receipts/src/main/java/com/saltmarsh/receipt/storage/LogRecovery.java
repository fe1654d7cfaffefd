package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.wire.WireFormatException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the end of a log that an earlier process wrote, and decides whether it is the original. */
public final class LogRecovery implements LogRecord.Visitor {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    private final Map<OfferId, RecoveredReceipt> receipts = new LinkedHashMap<>();
    private boolean isClosed;

    private LogRecovery() {}

    /** Reports the receipts after {@code replayPosition}. A log with any defect is reported as unusable. */
    public static LogReport createReport(ReceiptStore store, long leaseId, long replayPosition, long backupPosition) {
        try {
            if (!store.getSegments(leaseId).containsKey(1L)) {
                throw new IOException("the opening record is missing or damaged");
            }
            Segment last = requireLastSegment(store, leaseId);
            // Re-replication can give a gateway a backup's part of its own log, which no operator can know to be whole.
            if (!last.readHeader().isLastOriginal() && !hasClosingRecord(store, last)) {
                throw new IOException(
                        "it ends in a backup's copy, and not in a file that this gateway wrote or a copy of that file");
            }
            LogOrigin origin = last.isOriginal() ? LogOrigin.ORIGINAL : LogOrigin.COPY;
            long lastPosition = last.getLastPosition();
            var recovery = new LogRecovery();
            long position = replayPosition + 1;
            while (position <= lastPosition) {
                for (Block block : store.readBlocks(leaseId, position)) {
                    LogRecord.visitRecords(block, position, recovery);
                    position = block.lastPosition() + 1;
                }
            }
            return new LogReport(
                    leaseId, origin, lastPosition, backupPosition, List.copyOf(recovery.receipts.values()));
        } catch (IOException | WireFormatException exception) {
            LOG.error(
                    "The receipt log in directory={} cannot settle leaseId={}: {}",
                    store.getDirectory().getLeaseDirectory(leaseId),
                    leaseId,
                    exception.getMessage());
            return new LogReport(leaseId, LogOrigin.UNUSABLE, 0, backupPosition, List.of());
        }
    }

    /** Returns the whole log's extent if {@code store} has its end: the original last segment, or the closing record. */
    public static Optional<Extent> findLogExtent(ReceiptStore store, long leaseId) {
        try {
            Segment last = requireLastSegment(store, leaseId);
            long lastPosition = last.getLastPosition();
            return hasClosingRecord(store, last) || last.isOriginal()
                    ? Optional.of(new Extent(leaseId, 1, lastPosition))
                    : Optional.empty();
        } catch (IOException | WireFormatException _) {
            return Optional.empty();
        }
    }

    private static boolean hasClosingRecord(ReceiptStore store, Segment last) throws IOException {
        var recovery = new LogRecovery();
        LogRecord.visitRecords(
                store.readBlocks(last, last.getLastPosition()).getFirst(), last.getLastPosition(), recovery);
        return recovery.isClosed;
    }

    /** Throws if the log is known to be longer. Earlier segments may be copies, because a block never changes. */
    private static Segment requireLastSegment(ReceiptStore store, long leaseId) throws IOException {
        Map.Entry<Long, Segment> entry = store.getSegments(leaseId).lastEntry();
        if (entry == null) {
            throw new IOException("the log has no readable segment");
        }
        Segment last = entry.getValue();
        if (last.readHeader().hasSuccessor()
                || store.listDamagedFiles(leaseId).stream()
                        .anyMatch(file -> !file.isEndKnown() || file.position() > last.getLastPosition())) {
            throw new IOException(
                    "the records after position=%d are missing or damaged".formatted(last.getLastPosition()));
        }
        return last;
    }

    @Override
    public void onClosing() {
        isClosed = true;
    }

    @Override
    public void onReceipt(long position, Receipt receipt) {
        receipts.put(new OfferId(receipt), new RecoveredReceipt(Kind.PRESUMED, receipt));
    }

    @Override
    public void onOutcome(OfferId bidId, boolean sent) {
        if (sent) {
            receipts.computeIfPresent(bidId, (_, presumed) -> new RecoveredReceipt(Kind.CONFIRMED, presumed.receipt()));
        } else {
            receipts.remove(bidId);
        }
    }
}
