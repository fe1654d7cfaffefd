package com.saltmarsh.simulator.slice;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Counts the impressions that each campaign won or missed while it had a given share of its budget left. */
final class MissCounter {
    private static final int MIN_IMPRESSION_COUNT = 100;

    /**
     * Misses as a share of wins and misses.
     *
     * @param worstPercent the highest share of any campaign with at least 100 impressions
     */
    record Summary(long missCount, double overallPercent, double worstPercent) {}

    private final int remainingPercent;
    private final long[] impressionCounts;
    private final long[] missCounts;

    MissCounter(int campaignCount, int remainingPercent) {
        this.remainingPercent = remainingPercent;
        this.impressionCounts = new long[campaignCount];
        this.missCounts = new long[campaignCount];
    }

    /** Counts nothing and returns false if {@code remainingMicros} is below this counter's share of the budget. */
    boolean tryCountImpression(int campaignIndex, long remainingMicros, long budgetMicros, boolean missed) {
        if (remainingMicros * 100 < budgetMicros * remainingPercent) {
            return false;
        }
        impressionCounts[campaignIndex]++;
        missCounts[campaignIndex] += missed ? 1 : 0;
        return true;
    }

    Summary createSummary() {
        long missCount = Arrays.stream(missCounts).sum();
        double worstPercent = IntStream.range(0, missCounts.length)
                .filter(index -> impressionCounts[index] >= MIN_IMPRESSION_COUNT)
                .mapToDouble(index -> 100.0 * missCounts[index] / impressionCounts[index])
                .max()
                .orElse(0);
        return new Summary(
                missCount, 100.0 * missCount / Arrays.stream(impressionCounts).sum(), worstPercent);
    }
}
