package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayDeque;
import java.util.List;

/** The responses with bids that workers are writing, from their handover until their outcomes are recorded. */
final class DeliveryTracker {
    /**
     * The cell cannot revoke a delivery, so its checks of a bid count for only this long. That matters with a longer
     * deadline, for a response that waits behind an earlier request of its connection.
     */
    static final long MAX_DELIVERY_NANOS = 10_000_000;

    private final class RequestDelivery extends Delivery {
        final PendingRequest request;
        final Caller caller;
        final List<PendingOffer> offers;

        /** The catalog version against which the bids were checked. */
        final long checkedVersion = catalogVersion;

        RequestDelivery(
                PendingRequest request,
                Caller caller,
                List<PendingOffer> offers,
                List<Caller.Bid> bids,
                long expiryNanos) {
            super(request.requestId, bids, expiryNanos);
            this.request = request;
            this.caller = caller;
            this.offers = offers;
        }

        @Override
        public void finish(Result result) {
            requireOpen(isOpen(this));
            onFinished(this, result);
        }
    }

    private final Clock clock;
    private final OfferFunder funder;
    private final SpendReporter reporter;

    /** In the order of their start, from the oldest whose outcomes are not recorded. */
    private final ArrayDeque<RequestDelivery> startedDeliveries = new ArrayDeque<>();

    private final ArrayDeque<RequestDelivery> finishedDeliveries = new ArrayDeque<>();

    /** The result of each of {@link #finishedDeliveries}. */
    private final ArrayDeque<Delivery.Result> results = new ArrayDeque<>();

    private int openCount;
    private long catalogVersion;
    private boolean isAborted;

    DeliveryTracker(Clock clock, OfferFunder funder, SpendReporter reporter) {
        this.clock = clock;
        this.funder = funder;
        this.reporter = reporter;
    }

    int getOpenCount() {
        return openCount;
    }

    boolean hasOpenDelivery() {
        return startedDeliveries.stream().anyMatch(DeliveryTracker::isOpen);
    }

    /**
     * Returns the highest catalog version up to {@code latestVersion} that no delivery in flight precedes. A pause is
     * acknowledged once every cell has reported its version, and no bid may be written after that.
     */
    long confirmCatalogVersion(long latestVersion) {
        catalogVersion = latestVersion;
        return startedDeliveries.isEmpty() ? latestVersion : startedDeliveries.getFirst().checkedVersion;
    }

    /** {@code request} must count as answered, and its {@code offers} must have passed every check just now. */
    void startDelivery(
            PendingRequest request, Caller caller, List<PendingOffer> offers, List<Caller.Bid> bids, long nowNanos) {
        long remainingNanos =
                Math.min(request.getBidDeadlineNanos() - nowNanos, computeExpiryNanos(nowNanos) - nowNanos);
        var delivery = new RequestDelivery(request, caller, offers, bids, nowNanos + remainingNanos);
        for (int index = 0; index < offers.size(); index++) {
            PendingOffer pending = offers.get(index);
            if (!pending.decided) {
                // The caller can have the bid before the cell learns that, so a report's barrier waits for it from now.
                pending.offerStream.unreported.onSent(pending.offer.sequence());
            }
        }
        openCount++;
        request.openDelivery = delivery;
        startedDeliveries.add(delivery);
        caller.deliverBids(delivery);
    }

    /** Returns until when the checks of a bid that are made now count, whatever its request's deadline. */
    long computeExpiryNanos(long nowNanos) {
        return nowNanos + Math.min(reporter.getLeaseExpiryNanos() - nowNanos, MAX_DELIVERY_NANOS);
    }

    /** Applies the result of a delivery that was part of a {@link FundedBatch}, and marks {@code request} as answered. */
    void addFinishedDelivery(PendingRequest request, Delivery.Result result) {
        List<PendingOffer> offers = request.offers;
        List<Caller.Bid> bids = request.listBids();
        openCount++;
        onFinished(new RequestDelivery(request, request.takeCaller(), offers, bids, 0), result);
    }

    private void onFinished(RequestDelivery delivery, Delivery.Result result) {
        delivery.request.openDelivery = null;
        // A closed lease is never polled again, so the answer cannot wait for recordOutcomes.
        boolean isAbandoned = isAborted && result == Delivery.Result.EXPIRED;
        if (isAbandoned) {
            delivery.caller.sendNoBid(NoBidReason.UNAVAILABLE);
        }
        finishedDeliveries.add(delivery);
        results.add(isAbandoned ? Delivery.Result.DISCARDED : result);
    }

    private static boolean isOpen(RequestDelivery delivery) {
        return delivery.equals(delivery.request.openDelivery);
    }

    void recordOutcomes() {
        for (RequestDelivery delivery; (delivery = finishedDeliveries.poll()) != null; ) {
            openCount--;
            switch (results.remove()) {
                case WRITTEN -> recordSentOffers(delivery.offers);
                case DISCARDED -> voidOffers(delivery.offers);
                case EXPIRED -> renewDelivery(delivery);
            }
        }
        while (!startedDeliveries.isEmpty() && !isOpen(startedDeliveries.getFirst())) {
            startedDeliveries.remove();
        }
    }

    /** Renews no further delivery. Those in flight may still be written, so their offers stay undecided. */
    void abortDeliveries() {
        isAborted = true;
        recordOutcomes();
    }

    private void renewDelivery(RequestDelivery expired) {
        long nowNanos = clock.getNanos();
        if (!expired.request.hasTimeForBid(nowNanos)) {
            voidOffers(expired.offers);
            expired.caller.sendTimeout(RequestStage.RESPONSE);
        } else if (isAborted
                || !reporter.isLeaseValid(nowNanos)
                || expired.offers.stream().anyMatch(pending -> pending.lacksCopies() || funder.isStopped(pending))) {
            voidOffers(expired.offers);
            expired.caller.sendNoBid(NoBidReason.UNAVAILABLE);
        } else {
            startDelivery(expired.request, expired.caller, expired.offers, expired.bids, nowNanos);
        }
    }

    private static void recordSentOffers(List<PendingOffer> offers) {
        for (int index = 0; index < offers.size(); index++) {
            PendingOffer pending = offers.get(index);
            if (!pending.decided) {
                pending.stream.recordOutcome(pending);
            }
        }
    }

    /** Voids the offers that have no outcome yet. */
    void voidOffers(List<PendingOffer> offers) {
        for (PendingOffer pending : offers) {
            if (!pending.decided) {
                funder.voidOffer(pending);
            }
        }
    }
}
