package com.saltmarsh.load.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Ranks from 0, with probabilities proportional to {@code (rank + 1)^-exponent}, identical on every platform. */
final class ZipfDistribution {
    private final double[] cumulativeWeights;

    ZipfDistribution(int rankCount, double exponent) {
        cumulativeWeights = new double[rankCount];
        double totalWeight = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            totalWeight += StrictMath.pow(rank + 1, -exponent);
            cumulativeWeights[rank] = totalWeight;
        }
    }

    int drawRank(SplittableRandom random) {
        return findRank(random.nextDouble());
    }

    int findRank(double quantile) {
        int index = Arrays.binarySearch(cumulativeWeights, quantile * cumulativeWeights[cumulativeWeights.length - 1]);
        return index >= 0 ? index : -index - 1;
    }
}
