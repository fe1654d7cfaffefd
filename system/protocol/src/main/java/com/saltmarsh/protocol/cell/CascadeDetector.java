package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.Candidate;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    @SuppressWarnings("ArrayRecordComponent") // Samples are never compared.
    private record Sample(byte[] body, CellAccount winner) {}

    private final CellWallet wallet;
    private final CandidateSelector selector;
    private final Ticker ticker;
    private int campaignIndex;
    private int offerCount;
    private int markedCandidateCount;
    private long markedNanos;
    private @Nullable Sample sample;
    /** Running time advances in ticks, so each tick has at most one sample. */
    private long sampleNanos = -1;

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

    /** Keeps {@code body}, the request of the offer that was counted last, if that continues a burst which may end soon. */
    void sampleRequest(byte[] body) {
        if (offerCount < BURST_OFFER_COUNT || ticker.getRunningNanos() == sampleNanos) {
            return;
        }
        CellAccount winner = wallet.findAccount(campaignIndex);
        if (winner != null && winner.heldMicros / ENDING_BURST_PRICE_COUNT < winner.maxPriceMicros) {
            sampleNanos = ticker.getRunningNanos();
            sample = new Sample(body, winner);
        }
    }

    /**
     * Requests the refills of the sampled request's runners-up, which {@code matcher} lists. An offer lists none while a
     * slice funds its winner, and two after that, which a large gateway spends before their successors' refills arrive.
     */
    void prefetchRunnersUp(Function<byte[], List<Candidate>> matcher) {
        if (sample == null) {
            return;
        }
        for (Candidate candidate : matcher.apply(sample.body())) {
            CellAccount runnerUp = selector.findCurrentAccount(candidate);
            if (runnerUp != null) {
                wallet.prefetchSlice(runnerUp, sample.winner());
            }
        }
        sample = null;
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
