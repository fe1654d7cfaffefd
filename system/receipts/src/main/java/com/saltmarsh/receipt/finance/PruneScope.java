package com.saltmarsh.receipt.finance;

import java.util.List;
import java.util.SortedMap;

/**
 * Identifies the rows that a prune deletes, so that a caller can select them from exports that also have other rows.
 *
 * @param previousBeforeMillis the latest cutoff of an earlier prune, or 0
 * @param streams the confirmed bids, as far as they precede {@code beforeMillis}
 * @param unconfirmedHashes the hash of each presumed receipt and adjustment. An older export can have others, which were replaced since
 * @param countsByDate the number of rows by the UTC date of their time, which shows what the exports lack
 */
public record PruneScope(
        long beforeMillis,
        long previousBeforeMillis,
        List<StreamRange> streams,
        List<String> unconfirmedHashes,
        SortedMap<String, Long> countsByDate) {
    /**
     * The bids of one stream from {@code fromSequence} up to, and excluding, {@code toSequence}.
     *
     * @param expiredSequence an earlier prune has covered the bids below it that precede {@code previousBeforeMillis}
     */
    public record StreamRange(long streamId, long fromSequence, long toSequence, long expiredSequence) {}
}
