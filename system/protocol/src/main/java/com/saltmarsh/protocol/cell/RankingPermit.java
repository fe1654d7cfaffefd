package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.bidder.Ranker;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Ranking;
import java.util.List;

/**
 * Lets workers rank requests on the embedded bidder's index, and answer those without a candidate. It expires, because
 * the index lags while the cell's thread stalls. Any thread may use it.
 */
public final class RankingPermit {
    /** Far below the 2 s within which an edit must reach every auction. */
    static final long TTL_NANOS = 100_000_000;

    private final long expiryNanos;
    private final int candidateLimit;
    private final LedgerClock ledgerClock;
    private final SharedBalances slices;
    private final Ranker.RunnerUpPolicy policy;

    RankingPermit(long expiryNanos, int candidateLimit, LedgerClock ledgerClock, SharedBalances slices) {
        this.expiryNanos = expiryNanos;
        this.candidateLimit = candidateLimit;
        this.ledgerClock = ledgerClock;
        this.slices = slices;
        // A stale balance costs only a second match.
        this.policy = (campaignIndex, micros) -> slices.get(campaignIndex) < micros;
    }

    public boolean isValid(long nowNanos) {
        return expiryNanos - nowNanos > 0;
    }

    public Ranking rankRequest(Ranker ranker, byte[] body) {
        return ranker.rankRequest(
                ByteRange.wrap(body), List.of(), policy, candidateLimit, ledgerClock.getEpochMillis(), _ -> {});
    }

    /** Returns whether a new permit with these values would differ too little to replace this one. */
    boolean isCurrent(long newExpiryNanos, int newCandidateLimit, SharedBalances newSlices) {
        return Math.abs(newExpiryNanos - expiryNanos) < TTL_NANOS / 10
                && newCandidateLimit == candidateLimit
                && newSlices.equals(slices);
    }
}
