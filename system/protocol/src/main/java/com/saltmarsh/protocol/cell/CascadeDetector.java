package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.Candidate;
import java.util.List;

/**
 * Finds a burst of offers for one small campaign, whose runners-up are about to take that demand one after another. Each
 * then lasts a few milliseconds, too short for a recall. A cell that is slower than the others would keep its slices
 * after the wallet's part has ended, so it returns them in advance. See journal/cascades.md.
 */
final class CascadeDetector {
    /** This many consecutive offers for one campaign without bidder slices predict its refusal. */
    private static final int BURST_OFFER_COUNT = 5;
    /** A large gateway spends this many prices within a few reports, which the runners-up need for their refills. */
    private static final int ENDING_BURST_PRICE_COUNT = 8192;

    /** A burst can reach this many runners-up before the next report, so their money stays where it is. */
    private static final int NEAR_RUNNER_UP_COUNT = 6;
    /** Of the others, a cell keeps this times the square of its demand share. A cell within 9% of the mean keeps all. */
    private static final double KEPT_SHARE = 1.2;

    private final CellWallet wallet;
    private final CandidateSelector selector;
    private final Ticker ticker;
    private int campaignIndex;
    private int offerCount;
    private int markedCandidateCount;
    private long markedNanos;

    CascadeDetector(CellWallet wallet, CandidateSelector selector, Ticker ticker) {
        this.wallet = wallet;
        this.selector = selector;
        this.ticker = ticker;
    }

    /** Counts an offer whose winner is {@code winnerIndex}. {@link #detectBurst} does that itself. */
    void countOffer(int winnerIndex) {
        if (winnerIndex != campaignIndex) {
            campaignIndex = winnerIndex;
            offerCount = 0;
            markedCandidateCount = 0;
        }
        offerCount = Math.min(offerCount + 1, BURST_OFFER_COUNT);
    }

    /** Returns whether the latest offers were a burst for {@code account}, which may soon pass to its runners-up. */
    boolean isBurstEnding(CellAccount account) {
        return offerCount == BURST_OFFER_COUNT
                && campaignIndex == account.campaignIndex
                && account.heldMicros / ENDING_BURST_PRICE_COUNT < account.maxPriceMicros;
    }

    /** Returns whether the offer with {@code candidates} continues a burst. */
    boolean detectBurst(List<Candidate> candidates, boolean isBidderFunded) {
        countOffer(candidates.getFirst().campaignIndex());
        if (offerCount < BURST_OFFER_COUNT || isBidderFunded) {
            return false;
        }
        if (candidates.size() > markedCandidateCount || ticker.getRunningNanos() != markedNanos) {
            markedCandidateCount = candidates.size();
            markedNanos = ticker.getRunningNanos();
            markRunnersUp(candidates);
        }
        return true;
    }

    private void markRunnersUp(List<Candidate> candidates) {
        CellAccount winner = selector.findCurrentAccount(candidates.getFirst());
        for (int index = 1; index < candidates.size(); index++) {
            CellAccount runnerUp = selector.findCurrentAccount(candidates.get(index));
            if (runnerUp == null) {
                continue;
            }
            if (winner != null) {
                wallet.prefetchSlice(runnerUp, winner);
            }
            if (runnerUp.heldMicros >= runnerUp.maxPriceMicros) {
                runnerUp.expectBurst(ticker.getRunningNanos());
            }
            if (index > NEAR_RUNNER_UP_COUNT) {
                wallet.trimSlice(runnerUp, Math.min(1, KEPT_SHARE * wallet.demandShare * wallet.demandShare));
            }
        }
    }
}
