package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.BidId;
import com.saltmarsh.receipt.storage.Extent;
import com.saltmarsh.receipt.storage.TimeRange;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The unpruned receipts of exactly the spend in one state of the ledger, whatever has been bid since. They are the
 * ledger's recovered receipts, and every other receipt in a log that was sent and is below its stream's reported
 * sequence.
 */
public final class ChargedReceipts {
    static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(5);

    /** Receives receipts, which are not ordered by time. */
    public interface Visitor {
        void onReceipt(Kind kind, Receipt receipt) throws IOException;

        /** Receives a confirmed receipt that is in a log, not in the ledger. */
        default void onLogReceipt(Receipt receipt, long leaseId, long position) throws IOException {
            onReceipt(Kind.CONFIRMED, receipt);
        }
    }

    private final Ledger ledger;
    private final ScanContext context;
    private final TimeRange timeRange;
    private final Inventory inventory;
    private final List<Part> parts;
    private final Long2LongOpenHashMap prunedSequences;
    private final Long2LongOpenHashMap reportedSequences = new Long2LongOpenHashMap();

    /** Asks the stores what they hold. {@code ledger} must not change afterwards. */
    public ChargedReceipts(Ledger ledger, ScanContext context, TimeRange timeRange) {
        this.ledger = ledger;
        this.context = context;
        this.timeRange = timeRange;
        inventory = context.clients().fetchInventory(ledger.getNodes(), timeRange, INVENTORY_TIMEOUT);
        parts = inventory.listParts(ledger);
        prunedSequences = new Long2LongOpenHashMap(ledger.getPrunedReceipts().mapSequencesByStream());
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            lease.getStreams().forEach(stream -> reportedSequences.put(stream.getId(), stream.getReportedSequence()));
        }
        ledger.getLeaseTable()
                .getClosedStreams()
                .forEach(stream -> reportedSequences.put(stream.streamId(), stream.reportedSequence()));
    }

    /** Returns the parts of logs that no reachable store holds. {@link #visitReceipts} skips them. */
    public List<Extent> listMissingExtents() {
        return parts.stream()
                .filter(part -> part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }

    public void visitReceipts(Visitor visitor) throws IOException {
        Set<BidId> recoveredIds = new HashSet<>();
        for (RecoveredReceipt recovered : ledger.getRecoveredReceipts()) {
            Receipt receipt = recovered.receipt();
            // The ledger can get a confirmed receipt twice: from a gateway with a stalled disk, and from its bidder.
            boolean isRepeated = recovered.kind() != Kind.ADJUSTMENT && !recoveredIds.add(new BidId(receipt));
            if (isSelected(receipt) && !(isRepeated && recovered.kind() == Kind.CONFIRMED)) {
                visitor.onReceipt(recovered.kind(), receipt);
            }
        }
        Predicate<Receipt> filter = receipt -> isSelected(receipt)
                && receipt.sequence() < reportedSequences.get(receipt.streamId())
                && !recoveredIds.contains(new BidId(receipt));
        for (Map.Entry<Long, List<Part>> log : LogReader.groupByLease(parts).entrySet()) {
            long leaseId = log.getKey();
            var reader = new LogReader(context, filter, (receipt, position, delivery) -> {
                if (delivery == LogReader.Delivery.SENT) {
                    visitor.onLogReceipt(receipt, leaseId, position);
                }
            });
            reader.readParts(log.getValue(), inventory.listExtentsOutsideTimeRange(leaseId));
        }
    }

    /** Returns the last position that {@link #visitReceipts} covers in each log, by lease id. */
    Map<Long, Long> findLastPositions() {
        return parts.stream()
                .map(Part::extent)
                .collect(Collectors.toMap(Extent::leaseId, Extent::lastPosition, Math::max));
    }

    private boolean isSelected(Receipt receipt) {
        return timeRange.containsTime(receipt.timeMillis())
                && receipt.sequence() >= prunedSequences.get(receipt.streamId());
    }
}
