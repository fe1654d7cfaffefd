package com.saltmarsh.verify;

/**
 * When a campaign is entitled to an impression for which it has the highest price. It must have a share of its budget
 * left when the response arrives.
 */
public enum MissDefinition {
    /** P5's definition. A bid is spent from the time of its request, so one exact counter has no miss at any latency. */
    LINEARIZED(5, true),
    /** A bid is spent from the time of its response. */
    STRICT(5, false),
    LINEARIZED_AT_ONE_PERCENT(1, true),
    /** The campaign can pay the price. Each miss of another definition is also one of this. */
    STRICT_AT_ANY_REMAINDER(0, false);

    final int remainingPercent;
    final boolean isLinearized;

    MissDefinition(int remainingPercent, boolean isLinearized) {
        this.remainingPercent = remainingPercent;
        this.isLinearized = isLinearized;
    }
}
