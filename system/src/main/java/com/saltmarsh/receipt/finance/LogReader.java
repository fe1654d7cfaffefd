package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.BidId;
import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.Extent;
import com.saltmarsh.receipt.storage.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Reads one log from whichever stores hold its parts, and joins each receipt with its outcome. It keeps one chunk and
 * the receipts whose outcome is still to come, which were all in the gateway's memory together.
 */
final class LogReader implements LogRecord.Visitor {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    /** What the log says about a receipt's bid. */
    enum Delivery {
        SENT,
        VOID,
        UNKNOWN
    }

    /** Receives each selected receipt once, with the position of its record. */
    interface Visitor {
        void onReceipt(Receipt receipt, long position, Delivery delivery) throws IOException;
    }

    private record UndecidedReceipt(Receipt receipt, long position) {}

    private final ScanContext context;
    private final Predicate<Receipt> filter;
    private final Visitor visitor;
    private final Map<BidId, UndecidedReceipt> undecidedReceipts = new LinkedHashMap<>();

    LogReader(ScanContext context, Predicate<Receipt> filter, Visitor visitor) {
        this.context = context;
        this.filter = filter;
        this.visitor = visitor;
    }

    static NavigableMap<Long, List<Part>> groupByLease(List<Part> parts) {
        return parts.stream()
                .collect(Collectors.groupingBy(part -> part.extent().leaseId(), TreeMap::new, Collectors.toList()));
    }

    /** Reads the parts that have holders. {@code skippableExtents} hold no receipt that passes the filter. */
    void readParts(List<Part> parts, List<Extent> skippableExtents) throws IOException {
        for (Part part : parts) {
            Extent extent = part.extent();
            List<NodeInfo> holders = new ArrayList<>(part.holders());
            long position = skipExtents(extent.firstPosition(), skippableExtents);
            while (position <= extent.lastPosition() && !holders.isEmpty()) {
                List<Block> blocks = readBlocks(holders, extent.leaseId(), position);
                context.progress().onRecordsRead(blocks.getLast().lastPosition() - position + 1);
                for (Block block : blocks) {
                    if (position <= extent.lastPosition()) {
                        LogRecord.visitRecords(block, position, this);
                        position = block.lastPosition() + 1;
                    }
                }
                position = skipExtents(position, skippableExtents);
            }
        }
        for (UndecidedReceipt undecided : undecidedReceipts.values()) {
            visitor.onReceipt(undecided.receipt(), undecided.position(), Delivery.UNKNOWN);
        }
    }

    private long skipExtents(long position, List<Extent> skippableExtents) {
        long nextPosition = position;
        for (Extent extent : skippableExtents) {
            if (undecidedReceipts.isEmpty() && extent.containsPosition(extent.leaseId(), nextPosition)) {
                nextPosition = extent.lastPosition() + 1;
            }
        }
        return nextPosition;
    }

    /** Removes each holder that fails, and throws the failure of the last. */
    private List<Block> readBlocks(List<NodeInfo> holders, long leaseId, long position)
            throws StoreUnavailableException {
        while (true) {
            try {
                return context.clients()
                        .getClient(holders.getFirst().peerAddress())
                        .readBlocks(leaseId, position, READ_TIMEOUT);
            } catch (IOException exception) {
                holders.removeFirst();
                if (holders.isEmpty()) {
                    throw new StoreUnavailableException("cannot read lease_id=%d at position=%d: %s"
                            .formatted(leaseId, position, exception.getMessage()));
                }
            }
        }
    }

    @Override
    public void onReceipt(long position, Receipt receipt) {
        if (filter.test(receipt)) {
            undecidedReceipts.put(new BidId(receipt), new UndecidedReceipt(receipt, position));
        }
    }

    @Override
    public void onOutcome(BidId bidId, boolean sent) throws IOException {
        UndecidedReceipt undecided = undecidedReceipts.remove(bidId);
        if (undecided != null) {
            visitor.onReceipt(undecided.receipt(), undecided.position(), sent ? Delivery.SENT : Delivery.VOID);
        }
    }
}
