package com.saltmarsh.benchmarks.compare;

import java.io.IOException;

/** Finds the offered rate with the highest goodput: geometric steps to the peak, and then finer steps around it. */
final class SaturationSearch {
    private static final double FIRST_STEP_FACTOR = 1.4;
    private static final int REFINEMENT_COUNT = 2;

    /** Measures the goodput at one offered rate. */
    interface Probe {
        double measureGoodput(int rate) throws IOException, InterruptedException;
    }

    private final Probe probe;
    private double bestRate;
    private double bestGoodput;

    private SaturationSearch(Probe probe) {
        this.probe = probe;
    }

    static int findRate(int startRate, Probe probe) throws IOException, InterruptedException {
        var search = new SaturationSearch(probe);
        search.tryRate(startRate);
        double factor = FIRST_STEP_FACTOR;
        while (search.tryRate(search.bestRate * factor)) {
            // The goodput still rises.
        }
        while (search.bestGoodput < search.bestRate / factor && search.tryRate(search.bestRate / factor)) {
            // The start was above the peak.
        }
        for (int count = 0; count < REFINEMENT_COUNT; count++) {
            factor = Math.sqrt(factor);
            if (!search.tryRate(search.bestRate * factor) && search.bestGoodput < search.bestRate / factor) {
                search.tryRate(search.bestRate / factor);
            }
        }
        return (int) search.bestRate;
    }

    /** Returns whether {@code rate} is the best so far. Of two rates without any goodput, that is the lower. */
    private boolean tryRate(double rate) throws IOException, InterruptedException {
        double goodput = probe.measureGoodput((int) rate);
        boolean isBest =
                bestRate == 0 || goodput > bestGoodput || (goodput == bestGoodput && rate < bestRate && rate > 1);
        if (isBest) {
            bestRate = rate;
            bestGoodput = goodput;
        }
        return isBest;
    }
}
