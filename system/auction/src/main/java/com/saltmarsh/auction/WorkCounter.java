package com.saltmarsh.auction;

/**
 * Bounds the work of one request, whatever the request and the catalog contain. It counts steps of about 2 ns
 * and reads no clock, so the result does not depend on the machine's load.
 *
 * <p>Each read of a {@link TermSet} of the query counts by itself. Any other loop of a match must count its iterations.
 */
final class WorkCounter {
    /** The cost of reading an object that is probably not in the first levels of the cache. */
    static final int OBJECT_STEPS = 16;

    private static final long MIN_STEP_LIMIT = 4_000_000;

    /** Lets a request read every posting and creative class of a large catalog once. */
    private static final long STEPS_PER_CAMPAIGN = 100;

    /** Lets the slots of a pod each read a catalog, as long as that takes at most {@link #MAX_POD_STEPS}. */
    private static final long POD_STEPS_PER_CAMPAIGN = 400;

    private static final long MAX_POD_STEPS = 16_000_000;

    long remainingSteps = Long.MAX_VALUE;

    static long computeStepLimit(int campaignCount) {
        long podSteps = Math.clamp(POD_STEPS_PER_CAMPAIGN * campaignCount, MIN_STEP_LIMIT, MAX_POD_STEPS);
        return Math.max(podSteps, STEPS_PER_CAMPAIGN * campaignCount);
    }

    /** Throws {@link WorkLimitException} if fewer than {@code stepCount} steps remain. */
    void countSteps(int stepCount) {
        remainingSteps -= stepCount;
        if (remainingSteps < 0) {
            throw new WorkLimitException();
        }
    }
}
