package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ExportGap;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.ledger.ReopenedPeriod;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import com.saltmarsh.receipt.storage.TimeRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the {@link ExportGap}s that an export leaves, and the receipts that have since appeared in them. */
public final class ExportGaps {
    private ExportGaps() {}

    /**
     * Returns the gaps of an export of {@code receipts}, which are those of {@code ledger}, that started at {@code startMillis}.
     * Without {@code allowIncomplete}, only the unreadable records of an accepted loss can hold a charged bid.
     *
     * @param laggingLeases by the id of each lease that can have uncharged bids, a time that follows all of them
     */
    public static List<ExportGap> listGaps(
            Ledger ledger,
            ChargedReceipts receipts,
            TimeRange range,
            long startMillis,
            Map<Long, Long> laggingLeases,
            boolean allowIncomplete) {
        long toMillis = Math.min(range.toMillis(), startMillis);
        List<Extent> unreadable = receipts.listUnreadableExtents();
        List<Extent> ignored = allowIncomplete
                ? List.of()
                : Extent.subtractExtents(
                        unreadable, ledger.getDailySpend().acceptedLoss().extents());
        Map<Long, List<Extent>> extentsByLease =
                Extent.subtractExtents(unreadable, ignored).stream().collect(Collectors.groupingBy(Extent::leaseId));
        Map<Long, List<StreamBound>> boundsByLease = ledger.getLeaseTable().getLeases().stream()
                .filter(lease -> laggingLeases.containsKey(lease.getId()) || isLagging(lease, toMillis))
                .collect(Collectors.toMap(CellLease::getId, lease -> listUnchargedBounds(ledger, lease)));
        return Stream.concat(extentsByLease.keySet().stream(), boundsByLease.keySet().stream())
                .distinct()
                .map(leaseId -> new ExportGap(
                        leaseId,
                        range.fromMillis(),
                        Math.min(range.toMillis(), laggingLeases.getOrDefault(leaseId, startMillis)),
                        boundsByLease.getOrDefault(leaseId, List.of()),
                        extentsByLease.getOrDefault(leaseId, List.of())))
                .filter(gap -> gap.fromMillis() < gap.toMillis())
                .toList();
    }

    /** Returns whether {@code lease} can have bids before {@code toMillis} that are not charged yet. */
    private static boolean isLagging(CellLease lease, long toMillis) {
        return !lease.getStreams().isEmpty() && lease.getProgress().asOfMillis() < toMillis;
    }

    /** An adjustment has the id of its lease as its stream id. */
    private static List<StreamBound> listUnchargedBounds(Ledger ledger, CellLease lease) {
        List<StreamBound> bounds = new ArrayList<>();
        bounds.add(new StreamBound(
                lease.getId(),
                ledger.getRecoveredReceipts().stream()
                        .map(RecoveredReceipt::receipt)
                        .filter(receipt -> receipt.streamId() == lease.getId())
                        .mapToLong(receipt -> receipt.sequence() + 1)
                        .max()
                        .orElse(0)));
        lease.getStreams().forEach(stream -> bounds.add(new StreamBound(stream.getId(), stream.getReportedSequence())));
        return bounds;
    }

    /** Returns the times of those of {@code receipts} that precede {@code beforeMillis}, and are in a gap or a reopened period of {@code ledger}. */
    public static LongSummaryStatistics findUnexportedTimes(Ledger ledger, ChargedReceipts receipts, long beforeMillis)
            throws IOException {
        var times = new LongSummaryStatistics();
        for (ExportGap gap : ledger.getMissedReceipts().gaps()) {
            boolean hasReadableExtent = !Extent.subtractExtents(gap.extents(), receipts.listReadableExtents())
                    .equals(gap.extents());
            if (gap.fromMillis() < beforeMillis
                    && (hasReadableExtent || !gap.streams().isEmpty())) {
                Map<Long, Long> sequences = StreamBound.mapSequences(gap.streams());
                LongUnaryOperator firstSequences = streamId -> sequences.getOrDefault(streamId, Long.MAX_VALUE);
                receipts.sumReceipts(
                        leaseId -> leaseId == gap.leaseId(),
                        ReceiptFilter.ofTimes(gap.fromMillis(), Math.min(gap.toMillis(), beforeMillis)),
                        hasReadableExtent ? _ -> 0 : firstSequences,
                        new GapVisitor(gap.extents(), firstSequences, times),
                        (_, _) -> {});
            }
        }
        // An earlier prune has covered these, and no export returns them.
        Predicate<Receipt> isExpired = ledger.getPrunedReceipts().createExpiryTest();
        for (ReopenedPeriod period : ledger.getMissedReceipts().reopenedPeriods()) {
            if (period.fromMillis() < beforeMillis) {
                receipts.visitReceipts(
                        ReceiptFilter.ofTimes(period.fromMillis(), Math.min(period.toMillis(), beforeMillis)),
                        (_, receipt) -> {
                            if (!isExpired.test(receipt)) {
                                times.accept(receipt.timeMillis());
                            }
                        });
            }
        }
        return times;
    }

    private record GapVisitor(List<Extent> extents, LongUnaryOperator firstSequences, LongSummaryStatistics times)
            implements ChargedReceipts.Visitor {
        @Override
        public void onReceipt(Kind kind, Receipt receipt) {
            if (receipt.sequence() >= firstSequences.applyAsLong(receipt.streamId())) {
                times.accept(receipt.timeMillis());
            }
        }

        @Override
        public void onLogReceipt(Kind kind, Receipt receipt, long leaseId, long position) {
            if (extents.stream().anyMatch(extent -> extent.containsPosition(leaseId, position))) {
                times.accept(receipt.timeMillis());
            } else {
                onReceipt(kind, receipt);
            }
        }
    }
}
