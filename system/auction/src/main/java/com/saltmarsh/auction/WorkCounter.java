package com.saltmarsh.auction;

import java.util.function.BooleanSupplier;

/**
 * Bounds the work of one request, whatever the request and the catalog contain. It counts steps of about 2 ns,
 * so a refusal does not depend on the machine's load. It also ends a match at the request's deadline.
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

    private static final long STEPS_PER_DEADLINE_CHECK = 10_000;

    BooleanSupplier deadlineCheck = () -> false;

    // The remaining steps are the sum of these.
    private long stepsBeforeCheck;
    private long stepsAfterCheck = Long.MAX_VALUE;

    static long computeStepLimit(int campaignCount) {
        long podSteps = Math.clamp(POD_STEPS_PER_CAMPAIGN * campaignCount, MIN_STEP_LIMIT, MAX_POD_STEPS);
        return Math.max(podSteps, STEPS_PER_CAMPAIGN * campaignCount);
    }

    long getRemainingSteps() {
        return stepsBeforeCheck + stepsAfterCheck;
    }

    /** Does not postpone the next check of the deadline. */
    void setRemainingSteps(long stepCount) {
        stepsBeforeCheck = Math.min(stepCount, stepsBeforeCheck);
        stepsAfterCheck = stepCount - stepsBeforeCheck;
    }

    /**
     * Throws {@link WorkLimitException} if fewer than {@code stepCount} steps remain, and {@link MatchTimeoutException}
     * soon after the deadline.
     */
    void countSteps(int stepCount) {
        stepsBeforeCheck -= stepCount;
        if (stepsBeforeCheck < 0) {
            checkLimits();
        }
    }

    private void checkLimits() {
        long remainingSteps = getRemainingSteps();
        if (remainingSteps < 0) {
            throw new WorkLimitException();
        }
        stepsBeforeCheck = STEPS_PER_DEADLINE_CHECK;
        setRemainingSteps(remainingSteps);
        if (deadlineCheck.getAsBoolean()) {
            throw new MatchTimeoutException();
        }
    }
}
