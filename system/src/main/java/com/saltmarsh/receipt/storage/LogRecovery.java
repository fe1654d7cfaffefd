package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.wire.WireFormatException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the end of a log that an earlier process wrote, and decides whether it is the original. */
public final class LogRecovery implements LogRecord.Visitor {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    private final Map<BidId, RecoveredReceipt> receipts = new LinkedHashMap<>();

    private LogRecovery() {}

    /** Reports the receipts after {@code replayPosition}. A log with any defect is reported as unusable. */
    public static LogReport createReport(ReceiptStore store, long leaseId, long replayPosition, long backupPosition) {
        try {
            NavigableMap<Long, Segment> segments = new TreeMap<>(store.getSegments(leaseId));
            LogOrigin origin = checkOrigin(segments, replayPosition);
            long lastPosition = segments.lastEntry().getValue().getLastPosition();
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
                    store.getLeaseDirectory(leaseId),
                    leaseId,
                    exception.getMessage());
            return new LogReport(leaseId, LogOrigin.UNUSABLE, 0, backupPosition, List.of());
        }
    }

    /** Returns whether {@code store} holds the start and the end of the log as the gateway wrote them. */
    public static boolean isOriginalLog(ReceiptStore store, long leaseId) {
        try {
            return checkOrigin(new TreeMap<>(store.getSegments(leaseId)), Long.MAX_VALUE) == LogOrigin.ORIGINAL;
        } catch (IOException _) {
            return false;
        }
    }

    private static LogOrigin checkOrigin(NavigableMap<Long, Segment> segments, long replayPosition) throws IOException {
        Segment first = segments.get(1L);
        if (first == null) {
            throw new IOException("the opening record is missing or in a corrupt segment");
        }
        Segment last = segments.lastEntry().getValue();
        if (last.readHeader().hasSuccessor()) {
            throw new IOException(
                    "the segment after position=%d is missing or corrupt".formatted(last.getLastPosition()));
        }
        boolean isOriginal = first.isOriginal() && last.isOriginal();
        for (Segment segment : segments.values()) {
            if (segment.getLastPosition() >= replayPosition) {
                isOriginal &= segment.isOriginal();
            }
        }
        return isOriginal ? LogOrigin.ORIGINAL : LogOrigin.COPY;
    }

    @Override
    public void onReceipt(long position, Receipt receipt) {
        receipts.put(new BidId(receipt), new RecoveredReceipt(Kind.PRESUMED, receipt));
    }

    @Override
    public void onOutcome(BidId bidId, boolean sent) {
        if (sent) {
            receipts.computeIfPresent(bidId, (_, presumed) -> new RecoveredReceipt(Kind.CONFIRMED, presumed.receipt()));
        } else {
            receipts.remove(bidId);
        }
    }
}
