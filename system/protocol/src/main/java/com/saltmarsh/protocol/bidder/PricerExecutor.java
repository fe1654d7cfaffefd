package com.saltmarsh.protocol.bidder;

/** Runs a bidder's pricer outside the thread that handles its leases and witnesses. */
public interface PricerExecutor {
    /** Returns the pricer's name. */
    String getName();

    /**
     * Prices the auctions of {@code task}, after those of the earlier tasks. Runs {@code onDone} once on the bidder's
     * thread, when the task is finished or abandoned.
     */
    void execute(PricingTask task, Runnable onDone);
}
