package com.saltmarsh.protocol.ledger;

import java.util.OptionalLong;

/**
 * The balance of one campaign. {@code spentMicros} includes every bid sent before {@code asOfMillis}.
 *
 * @param isOverdue the report is stale whatever the wall clock says
 * @param todaySpentMicros see {@link PacingStatus}, also for {@code expectedSpentMicros}
 */
public record SpendReport(
        String campaignId,
        long budgetMicros,
        long spentMicros,
        long leasedMicros,
        long inDoubtMicros,
        long availableMicros,
        long presumedMicros,
        long asOfMillis,
        boolean isOverdue,
        long todaySpentMicros,
        OptionalLong expectedSpentMicros) {
    public static final long MAX_AGE_MILLIS = 2_000;

    public boolean isStale(long nowMillis) {
        return isOverdue || nowMillis - asOfMillis > MAX_AGE_MILLIS;
    }
}
