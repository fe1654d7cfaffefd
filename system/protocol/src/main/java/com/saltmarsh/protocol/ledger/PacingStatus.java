package com.saltmarsh.protocol.ledger;

import java.util.OptionalLong;

/**
 * Where a campaign stands on its schedule, at the committed ledger time.
 *
 * @param todaySpentMicros the spend that counts against the current local day
 * @param expectedSpentMicros the total spend that an even campaign's schedule has reached
 * @param limit why the campaign cannot pay a price that its budget can
 * @param nextReleaseMillis when that limit ends; {@link Long#MAX_VALUE} if no time ends it
 */
public record PacingStatus(
        long todaySpentMicros, OptionalLong expectedSpentMicros, Limit limit, long nextReleaseMillis) {
    /** What withholds a campaign's money. */
    public enum Limit {
        NONE,
        PACED,
        DAILY_BUDGET_REACHED
    }
}
