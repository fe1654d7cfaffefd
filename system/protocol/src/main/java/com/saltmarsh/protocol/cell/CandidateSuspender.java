package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Candidate;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Keeps a candidate that the cell can pay for on its offers' lists. While grants are late, a cell spends its slices of one
 * campaign after another, and the wallet's parts remain. Those campaigns would fill every list, so that each bid needs a
 * grant and none has a fallback. The bidders therefore skip all but the best of them. See journal/cascades.md.
 */
final class CandidateSuspender {
    /** This many leading candidates remain, for the grants that are in time. */
    private static final int KEPT_CANDIDATE_COUNT = 10;
    /** A fallback this far down a list leaves the bidders a few campaigns' time to learn of the suspension. */
    private static final int MAX_FALLBACK_INDEX = 20;

    private record Suspension(CellAccount account, long priceMicros) {}

    private final CellWallet wallet;
    private final CandidateSelector selector;
    private final PriorityQueue<Suspension> suspensions = new PriorityQueue<>(
            Comparator.comparingLong(Suspension::priceMicros).reversed());
    private int tickFallbackIndex;

    CandidateSuspender(CellWallet wallet, CandidateSelector selector) {
        this.wallet = wallet;
        this.selector = selector;
    }

    /** {@code fallbackIndex} is that of the first candidate that the cell can pay for, or the number of candidates. */
    void reviewOffer(List<Candidate> candidates, int fallbackIndex) {
        tickFallbackIndex = Math.max(tickFallbackIndex, fallbackIndex);
        // With a long deadline, an offer can wait for any grant.
        if (fallbackIndex < MAX_FALLBACK_INDEX || wallet.canAwaitRecall) {
            return;
        }
        for (Candidate candidate : candidates.subList(KEPT_CANDIDATE_COUNT, fallbackIndex)) {
            CellAccount account = selector.findCurrentAccount(candidate);
            if (account != null && !account.isSuspended) {
                suspensions.add(new Suspension(account, candidate.priceMicros()));
                wallet.setSuspended(account, true);
            }
        }
    }

    /** Call on every tick. Resumes the best campaigns, as far as the lists since the previous call had room. */
    void resumeCandidates() {
        for (int index = tickFallbackIndex; index < KEPT_CANDIDATE_COUNT && !suspensions.isEmpty(); index++) {
            wallet.setSuspended(suspensions.remove().account(), false);
        }
        tickFallbackIndex = 0;
    }
}
