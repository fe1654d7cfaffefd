package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.DailySpend.ClosedDays;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredAmount;
import com.saltmarsh.protocol.ledger.DailySpend.CoveredRange;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Gives each receipt its invoice day: that of its time, or the first open day if its own was closed before a rollup covered
 * it. Rollups and exports both use this rule, so their sums agree.
 *
 * <p>Presumed receipts and adjustments with equal values are told apart by their order. An instance therefore serves one pass, which
 * presents each receipt at most once, in the ledger's order.
 */
public final class InvoiceDays {
    /**
     * The invoice day of one receipt.
     *
     * @param isCovered whether the rows of the {@link DailySpend} include the receipt
     */
    public record Assignment(int epochDay, boolean isCovered) {}

    private record AmountKey(int campaignIndex, long micros, long timeMillis) {
        AmountKey(Receipt receipt) {
            this(receipt.campaignIndex(), receipt.priceMicros(), receipt.timeMillis());
        }

        AmountKey(CoveredAmount amount) {
            this(amount.campaignIndex(), amount.micros(), amount.timeMillis());
        }
    }

    private record BidId(long streamId, long sequence) {
        BidId(Receipt receipt) {
            this(receipt.streamId(), receipt.sequence());
        }
    }

    private final ClosedDays closedDays;
    private final List<StreamBound> coveredStreams;
    private final CoveredRanges coveredRanges;
    private final Map<AmountKey, Queue<CoveredAmount>> unmatchedAmounts;

    /** Until the first rollup after an upgrade, how often the rows of release 0.3.0 included each amount. */
    private final Map<AmountKey, Integer> inheritedAmountCounts = new HashMap<>();

    /** Until that rollup, the bids that were recovered after the upgrade. */
    private final Set<BidId> bidsSinceUpgrade = new HashSet<>();

    public InvoiceDays(LedgerView ledger) {
        this(ledger.getDailySpend());
        if (closedDays.inheritedOpenDay() == 0) {
            return;
        }
        List<RecoveredReceipt> receipts = ledger.getRecoveredReceipts();
        for (int index = 0; index < receipts.size(); index++) {
            RecoveredReceipt recovered = receipts.get(index);
            boolean isInherited = index < closedDays.inheritedReceiptCount();
            if (recovered.kind() != Kind.CONFIRMED && isInherited) {
                inheritedAmountCounts.merge(new AmountKey(recovered.receipt()), 1, Integer::sum);
            } else if (recovered.kind() == Kind.CONFIRMED
                    && !isInherited
                    && !ledger.getLeaseTable().isReportedBid(recovered)) {
                bidsSinceUpgrade.add(new BidId(recovered.receipt()));
            }
        }
    }

    /** For a state that a rollup of this release has produced. */
    InvoiceDays(DailySpend rollup) {
        closedDays = rollup.closedDays();
        coveredStreams = rollup.streams();
        coveredRanges = new CoveredRanges(rollup.coveredRanges());
        unmatchedAmounts = groupAmounts(rollup.coveredAmounts());
    }

    private static Map<AmountKey, Queue<CoveredAmount>> groupAmounts(List<CoveredAmount> amounts) {
        Map<AmountKey, Queue<CoveredAmount>> groups = new LinkedHashMap<>();
        amounts.forEach(amount -> groups.computeIfAbsent(new AmountKey(amount), _ -> new ArrayDeque<>(1))
                .add(amount));
        return groups;
    }

    /** Returns the multiset union: {@code amounts}, followed by those of {@code otherAmounts} that it lacks. */
    static List<CoveredAmount> mergeAmounts(List<CoveredAmount> amounts, List<CoveredAmount> otherAmounts) {
        Map<CoveredAmount, Integer> counts = new HashMap<>();
        amounts.forEach(amount -> counts.merge(amount, 1, Integer::sum));
        List<CoveredAmount> merged = new ArrayList<>(amounts);
        otherAmounts.stream()
                .filter(amount -> counts.merge(amount, -1, Integer::sum) < 0)
                .forEach(merged::add);
        return merged;
    }

    public Assignment assignDay(Kind kind, Receipt receipt) {
        return kind == Kind.CONFIRMED ? assignBidDay(receipt) : assignAmountDay(receipt);
    }

    private Assignment assignBidDay(Receipt receipt) {
        int receiptDay = DailyRow.toEpochDay(receipt.timeMillis());
        CoveredRange range = coveredRanges.findRange(receipt.streamId(), receipt.sequence());
        if (range != null) {
            return new Assignment(Math.max(receiptDay, range.minEpochDay()), true);
        }
        if (StreamBound.coversReceipt(coveredStreams, receipt)) {
            return new Assignment(receiptDay, true);
        }
        return assignOpenDay(receipt, !bidsSinceUpgrade.isEmpty() && bidsSinceUpgrade.contains(new BidId(receipt)));
    }

    private Assignment assignAmountDay(Receipt receipt) {
        var key = new AmountKey(receipt);
        Queue<CoveredAmount> amounts = unmatchedAmounts.get(key);
        if (amounts != null && !amounts.isEmpty()) {
            return new Assignment(amounts.remove().epochDay(), true);
        }
        return assignOpenDay(
                receipt, closedDays.inheritedOpenDay() != 0 && inheritedAmountCounts.merge(key, -1, Integer::sum) < 0);
    }

    private Assignment assignOpenDay(Receipt receipt, boolean followsUpgrade) {
        int minEpochDay = followsUpgrade ? closedDays.inheritedOpenDay() : closedDays.firstOpenDay();
        return new Assignment(Math.max(DailyRow.toEpochDay(receipt.timeMillis()), minEpochDay), false);
    }

    /** Returns the covered amounts that no receipt of this pass has matched. */
    List<CoveredAmount> listUnmatchedAmounts() {
        return unmatchedAmounts.values().stream().flatMap(Queue::stream).toList();
    }
}
