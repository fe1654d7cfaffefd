package com.saltmarsh.load.workload;

import java.util.SplittableRandom;

/** Ranks from 0, with probabilities proportional to {@code (rank + 1)^-exponent}, identical on every platform. */
final class ZipfDistribution {
    private final double[] cumulativeProbabilities;
    /** The lowest rank in each of a power of two of equal quantile ranges, which makes a draw take constant time. */
    private final int[] guideTable;

    ZipfDistribution(int rankCount, double exponent) {
        cumulativeProbabilities = new double[rankCount];
        double totalWeight = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            totalWeight += StrictMath.pow(rank + 1, -exponent);
            cumulativeProbabilities[rank] = totalWeight;
        }
        guideTable = new int[Integer.highestOneBit(rankCount)];
        int rangeIndex = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            cumulativeProbabilities[rank] /= totalWeight;
            while (rangeIndex < cumulativeProbabilities[rank] * guideTable.length) {
                guideTable[rangeIndex++] = rank;
            }
        }
    }

    int drawRank(SplittableRandom random) {
        return findRank(random.nextDouble());
    }

    int findRank(double quantile) {
        int rank = guideTable[(int) (quantile * guideTable.length)];
        while (cumulativeProbabilities[rank] < quantile) {
            rank++;
        }
        return rank;
    }
}
