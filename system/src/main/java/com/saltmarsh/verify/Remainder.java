package com.saltmarsh.verify;

/** The share of its budget that a campaign must have left when a response arrives. */
enum Remainder {
    ANY(0, false),
    /** Defines linearized misses, of which one exact counter has none at any latency. */
    FIVE_PERCENT_LINEARIZED(5, true),
    FIVE_PERCENT_STRICT(5, false),
    ONE_PERCENT_LINEARIZED(1, true);

    final int percent;
    /** Whether a bid counts as spent from the time of its request, instead of the time of its response. */
    final boolean includesBidsInFlight;

    Remainder(int percent, boolean includesBidsInFlight) {
        this.percent = percent;
        this.includesBidsInFlight = includesBidsInFlight;
    }
}
