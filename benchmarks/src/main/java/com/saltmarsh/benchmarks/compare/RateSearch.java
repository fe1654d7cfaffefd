package com.saltmarsh.benchmarks.compare;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Searches the highest rate with a given share of good answers: geometric steps until it is bracketed, then bisection. */
final class RateSearch {
    static final double STRICT_SHARE = 0.999;
    static final double RELAXED_SHARE = 0.99;

    private static final int RATE_RESOLUTION = 100;

    private final NavigableMap<Integer, Double> goodSharesByRate = new TreeMap<>();
    private final int startRate;
    private final double stepFactor;

    RateSearch(int startRate, double stepFactor) {
        this.startRate = startRate;
        this.stepFactor = stepFactor;
    }

    void addResult(int rate, double goodShare) {
        goodSharesByRate.merge(rate, goodShare, Math::min);
    }

    /** Returns the highest measured rate that reached {@code minShare}, or 0. */
    int findHighestRate(double minShare) {
        return goodSharesByRate.entrySet().stream()
                .filter(entry -> entry.getValue() >= minShare)
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElse(0);
    }

    int chooseNextRate(double minShare) {
        if (goodSharesByRate.isEmpty()) {
            return startRate;
        }
        int passedRate = findHighestRate(minShare);
        Integer failedRate = goodSharesByRate.higherKey(passedRate);
        double rate;
        if (failedRate == null) {
            rate = passedRate * stepFactor;
        } else if (passedRate == 0) {
            // The step grows with each failure, so that a short search still finds a rate that passes.
            rate = failedRate / Math.min(Math.pow(stepFactor, goodSharesByRate.size()), 2);
        } else {
            rate = Math.sqrt((double) passedRate * failedRate);
        }
        return Math.max(1, (int) Math.round(rate / RATE_RESOLUTION)) * RATE_RESOLUTION;
    }
}
