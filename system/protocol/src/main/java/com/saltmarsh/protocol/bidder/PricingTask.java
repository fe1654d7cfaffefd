package com.saltmarsh.protocol.bidder;

import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.protocol.Clock;
import java.util.List;
import java.util.function.Consumer;

/** The auctions of one batch. The pricer's thread owns them until {@link #isFinished}, and shares nothing else with the bidder. */
public final class PricingTask {
    private final List<PricedAuction> auctions;
    private volatile long startNanos;
    private volatile boolean isStarted;
    private int auctionIndex = -1;
    private long endNanos;
    private volatile boolean isFinished;

    PricingTask(List<PricedAuction> auctions) {
        this.auctions = auctions;
    }

    /**
     * Moves to the next auction whose deadline has not passed. Returns false if there is none, which finishes the task.
     */
    public boolean trySelectAuction(long nowNanos) {
        if (!isStarted) {
            startNanos = nowNanos;
            isStarted = true;
        }
        while (++auctionIndex < auctions.size()) {
            PricedAuction auction = auctions.get(auctionIndex);
            if (auction.view != null && auction.deadlineNanos - nowNanos > 0) {
                return true;
            }
        }
        endNanos = nowNanos;
        isFinished = true;
        return false;
    }

    /** Prices the selected auction. {@code failureListener} gets whatever the pricer throws. */
    public void priceAuction(BidPricer pricer, Clock clock, Consumer<Throwable> failureListener) {
        auctions.get(auctionIndex).callPricer(pricer, clock, failureListener);
    }

    boolean isStarted() {
        return isStarted;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns how long the pricer has worked on this task. */
    long getBusyNanos(long nowNanos) {
        return isStarted ? Math.max(0, (isFinished ? endNanos : nowNanos) - startNanos) : 0;
    }
}
