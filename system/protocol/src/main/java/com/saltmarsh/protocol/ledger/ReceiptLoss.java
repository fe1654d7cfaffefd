package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Extent;
import java.util.List;

/**
 * Charged receipts that a scan could not read. Accepting a loss deletes nothing, so receipts that return count again.
 *
 * @param micros the confirmed spend that is neither in the {@link DailySpend} nor in a readable receipt
 * @param leaseIds the logs that may hold that spend, which no rollup covers any further
 * @param extents records that no store had, although all of them answered
 */
public record ReceiptLoss(long micros, List<Long> leaseIds, List<Extent> extents) {
    public static final ReceiptLoss NONE = new ReceiptLoss(0, List.of(), List.of());

    /** Returns whether this loss has neither spend nor a log beyond {@code other}. */
    public boolean isWithin(ReceiptLoss other) {
        return micros >= Math.min(0, other.micros)
                && micros <= Math.max(0, other.micros)
                && other.leaseIds.containsAll(leaseIds);
    }
}
