package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.OfferId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Requests on-demand grants in batches, and follows each request, the bidders' too, until its answer or its fallback. */
final class GrantRequester {
    /** This many grants in flight predict a refusal, which would arrive too late to lengthen the next offers. */
    private static final int GRANT_BURST_SIZE = 8;

    /** A deadline of this length has ample time for a grant, so a longer one keeps more time for the fallback. */
    private static final long LONG_DEADLINE_NANOS = 50_000_000;

    /** A batch that waits for a recall is no sign of a queue, so it holds the next one for less time. */
    private static final long DEFERRED_HOLD_NANOS = 5_000_000;

    /** A grant that arrives within this time after the deadline can still fund another offer. */
    private static final long MAX_REUSABLE_DELAY_NANOS = 100_000_000;

    /** The offers that a stalled disk releases have no time to wait for a batch interval. */
    private static final int MAX_CONSECUTIVE_BATCHES = 3;

    /** A bidder whose request got no answer may have lost the wallet, so the gateway asks for it during this time. */
    private static final long BIDDER_BACKOFF_NANOS = 5_000_000_000L;

    /** While the gateway's own batches follow each other this closely, a bidder's request would only hold the next one back. */
    private static final long BURST_GAP_NANOS = 10_000_000;

    /**
     * Answers that take this share of the deadline indicate a queue at the wallet or an unsteady network. Early batches would
     * then lengthen the queue, and late fallbacks would time out. See journal/slice-tuning.md.
     */
    private static final double SLOW_ANSWER_SHARE = 0.3;

    private final long leaseId;
    private final OfferFunder funder;
    private final CandidateSelector selector;
    private final GrantLimiter limiter;
    private final GrantRoute route;
    private final Clock clock;
    private final long deadlineNanos;
    /** How long a batch waits for the answer to the previous one, so that batches grow instead of queueing. */
    private final long maxHoldNanos;

    private final SendPacer pacer = new SendPacer(WalletBatcher.MIN_INTERVAL_NANOS, MAX_CONSECUTIVE_BATCHES);
    private final List<AwaitedGrant> unsent = new ArrayList<>();
    private final GrantMatcher matcher;
    private final PriorityQueue<AwaitedGrant> fallbackQueue =
            new PriorityQueue<>(Comparator.comparing(awaited -> awaited.request, PendingRequest.CUTOFF_ORDER));
    /** The present batch of replies has had an offer with a request of its bidder. */
    private boolean hasBidderTakenToken;

    /** Requests that were sent until this time, and are still unanswered, wait for a recall. */
    private long deferredSendNanos;

    private long lastSendNanos;

    /** The moving average of the time from the gateway's request to its answer. */
    private long roundTripNanos;

    private long roundTripDeviationNanos;

    /** The time before its cutoff at which an offer last had to take its fallback. */
    private long fallbackMarginNanos;

    /** The same while the grants of a burst are late, and 0 otherwise. */
    private long burstMarginNanos;

    GrantRequester(
            long leaseId,
            OfferFunder funder,
            CandidateSelector selector,
            GrantLimiter limiter,
            WalletLink link,
            GrantRoute route,
            Clock clock,
            CellConfig config) {
        this.leaseId = leaseId;
        this.funder = funder;
        this.selector = selector;
        this.lastSendNanos = clock.getNanos() - BURST_GAP_NANOS - 1;
        this.deferredSendNanos = lastSendNanos - 1;
        this.limiter = limiter;
        this.route = route;
        this.clock = clock;
        this.deadlineNanos = config.deadline().toNanos();
        this.matcher = new GrantMatcher(link, deadlineNanos + MAX_REUSABLE_DELAY_NANOS);
        // A committed grant is slow even without a queue, so its answer leaves no time for the next batch.
        this.maxHoldNanos =
                config.terms().grantMode() == GrantMode.MEMORY ? Math.min(deadlineNanos, LONG_DEADLINE_NANOS) / 2 : 0;
    }

    long getLastSendNanos() {
        return lastSendNanos;
    }

    private boolean hasGrantBurst() {
        return fallbackQueue.size() >= GRANT_BURST_SIZE;
    }

    /**
     * Lets the bidder ask the wallet for the offers of its next batch, while the cell waits for no grant. In a burst the
     * gateway asks instead, because it can merge the requests of many batches.
     */
    void permitBidderRequests(BidderStream stream, long nowNanos) {
        boolean isPermitted = unsent.isEmpty()
                && nowNanos - lastSendNanos > BURST_GAP_NANOS
                && !matcher.hasUnansweredRequest()
                && !isBackingOff(stream, nowNanos)
                && limiter.hasToken();
        stream.grantTimeoutNanos = isPermitted ? deadlineNanos : 0;
    }

    private static boolean isBackingOff(BidderStream stream, long nowNanos) {
        return stream.lostRequestNanos != null && nowNanos - stream.lostRequestNanos < BIDDER_BACKOFF_NANOS;
    }

    void startReplyBatch() {
        hasBidderTakenToken = false;
    }

    /** Follows the bidder's own request, if it sent one, for an offer that {@link OfferFunder} has just handled. */
    void trackBidderRequest(PendingRequest request, PendingOffer pending) {
        if (pending.offer.requestedCount() == 0) {
            return;
        }
        var awaited = new AwaitedGrant(request, pending, /* isFromBidder= */ true);
        if (awaited.isNeeded && !hasBidderTakenToken) {
            hasBidderTakenToken = true;
            takeToken(awaited);
        }
        pending.awaitingGrant = awaited.isNeeded;
        GrantMatcher.EarlyAnswer answer = matcher.takeEarlyAnswer(awaited.getOfferId());
        if (answer != null) {
            applyAnswer(awaited, answer.grant(), _ -> {});
            return;
        }
        matcher.addRequest(awaited, clock.getNanos());
        if (pending.awaitingGrant) {
            awaitGrant(awaited);
        }
    }

    /** Asks the wallet to fund each offer of {@code request} that needs a request, or else funds its runner-up. */
    void requestGrants(PendingRequest request) {
        for (PendingOffer pending : request.offers) {
            if (pending.needsFunding() && !pending.awaitingGrant) {
                requestGrant(request, pending);
            }
        }
    }

    private void requestGrant(PendingRequest request, PendingOffer pending) {
        if (expectsToken()) {
            var awaited = new AwaitedGrant(request, pending, /* isFromBidder= */ false);
            unsent.add(awaited);
            awaitGrant(awaited);
        } else {
            limiter.addSample(/* isLate= */ true);
            funder.fundLocally(pending, selector.findLocalCandidate(pending), FundingSource.CELL);
        }
    }

    private boolean expectsToken() {
        return limiter.hasToken()
                || (matcher.hasUnansweredRequest() && matcher.getOldestWaitNanos(clock.getNanos()) < deadlineNanos / 2);
    }

    private void awaitGrant(AwaitedGrant awaited) {
        awaited.pending.awaitingGrant = true;
        fallbackQueue.add(awaited);
        if (hasGrantBurst()) {
            funder.extendRefusalWindow();
        }
    }

    /** Returns the delay until the next batch is due. */
    long sendBatchIfDue(long nowNanos) {
        matcher.removeTimedOut(nowNanos, this::onTimedOut);
        unsent.removeIf(AwaitedGrant::isObsolete);
        if (unsent.isEmpty() || !limiter.hasToken()) {
            return Long.MAX_VALUE;
        }
        long newestWaitNanos = matcher.getNewestWaitNanos(nowNanos);
        boolean isDeferred = newestWaitNanos >= nowNanos - deferredSendNanos;
        long holdNanos = isDeferred ? Math.min(maxHoldNanos, DEFERRED_HOLD_NANOS) : maxHoldNanos;
        long slackNanos = Long.MAX_VALUE;
        for (AwaitedGrant awaited : unsent) {
            holdNanos = Math.min(holdNanos, awaited.request.getTimeoutNanos() / 2);
            slackNanos = Math.min(slackNanos, computeSlackNanos(awaited, nowNanos));
        }
        long delayNanos = Math.max(Math.min(holdNanos - newestWaitNanos, slackNanos), pacer.getDelayNanos(nowNanos));
        if (delayNanos > 0) {
            return delayNanos;
        }
        pacer.recordSend(nowNanos);
        lastSendNanos = nowNanos;
        takeToken(unsent.getFirst());
        List<GrantRequest> requests = new ArrayList<>(unsent.size());
        for (AwaitedGrant awaited : unsent) {
            matcher.addRequest(awaited, nowNanos);
            awaited.requestedCount = awaited.pending.listRequestedCandidates().size();
            requests.add(new GrantRequest(
                    awaited.pending.offerStream.id,
                    awaited.pending.offer.sequence(),
                    selector.listGrantablePrices(awaited.pending),
                    Math.max(0, awaited.request.cutoffNanos - nowNanos - awaited.getMaxStoreNanos())));
        }
        unsent.clear();
        route.sendBatch(new GrantBatch(leaseId, deadlineNanos, requests));
        return Long.MAX_VALUE;
    }

    /**
     * Returns how long a request can stay unsent, and still be answered before its fallback. An offer from a pricer or a
     * standalone bidder has little of that time. Returns {@link Long#MAX_VALUE} if an early batch would not help.
     */
    private long computeSlackNanos(AwaitedGrant awaited, long nowNanos) {
        long slackNanos = computeFallbackDelayNanos(awaited, nowNanos) - roundTripNanos;
        return isRoundTripShort() && slackNanos > -roundTripNanos / 4
                ? slackNanos - roundTripNanos / 8
                : Long.MAX_VALUE;
    }

    private boolean isRoundTripShort() {
        return roundTripNanos + 4 * roundTripDeviationNanos < deadlineNanos * SLOW_ANSWER_SHARE;
    }

    private void recordRoundTrip(long sampleNanos) {
        long errorNanos = Math.min(deadlineNanos, sampleNanos) - roundTripNanos;
        if (roundTripNanos == 0) {
            roundTripNanos = errorNanos;
        } else {
            roundTripNanos += errorNanos / 16;
            roundTripDeviationNanos += (Math.abs(errorNanos) - roundTripDeviationNanos) / 64;
        }
    }

    private long computeFallbackDelayNanos(AwaitedGrant awaited, long nowNanos) {
        long marginNanos = Math.max(
                Math.min(fallbackMarginNanos, awaited.getMaxStoreNanos()),
                Math.min(burstMarginNanos, awaited.request.getTimeoutNanos() / 2));
        return awaited.request.cutoffNanos - nowNanos - marginNanos;
    }

    private void onTimedOut(AwaitedGrant awaited) {
        limiter.addSample(/* isLate= */ true);
        if (awaited.isFromBidder) {
            awaited.pending.stream.lostRequestNanos = clock.getNanos();
        }
    }

    private void takeToken(AwaitedGrant awaited) {
        limiter.takeToken();
        awaited.holdsToken = true;
    }

    /** Applies the wallet's answers, and passes each request that waits for no other grant to {@code continuation}. */
    void onGrantReply(GrantReply reply, Consumer<PendingRequest> continuation) {
        if (reply.grants().isEmpty() && reply.refusals().isEmpty()) {
            deferredSendNanos = lastSendNanos;
        }
        reply.grants().forEach(grant -> onAnswer(grant.getOfferId(), grant, continuation));
        reply.refusals().forEach(offerId -> onAnswer(offerId, null, continuation));
        unsent.removeIf(AwaitedGrant::isObsolete);
        unsent.forEach(awaited -> reviewUnsentRequest(awaited, continuation));
    }

    /** A reply frees fallbacks and brings exhaustions and unused grants, so a queued offer may need no grant any more. */
    private void reviewUnsentRequest(AwaitedGrant awaited, Consumer<PendingRequest> continuation) {
        PendingOffer pending = awaited.pending;
        pending.awaitingGrant = false; // Without a request in flight, the offer may take an unused grant.
        int localIndex = selector.findLocalCandidate(pending);
        if (selector.hasBetterGrantableCandidate(pending, localIndex)) {
            pending.awaitingGrant = true;
            selector.reserveFallback(pending);
        } else {
            funder.fundLocally(pending, localIndex, FundingSource.CELL);
            continueIfFunded(awaited.request, continuation);
        }
    }

    private void onAnswer(OfferId offerId, @Nullable Grant grant, Consumer<PendingRequest> continuation) {
        AwaitedGrant awaited = matcher.matchAnswer(offerId, grant, clock.getNanos());
        if (awaited != null && !awaited.isFromBidder) {
            recordRoundTrip(clock.getNanos() - awaited.sendNanos);
        }
        if (awaited != null) {
            applyAnswer(awaited, grant, continuation);
        }
    }

    private void applyAnswer(AwaitedGrant awaited, @Nullable Grant grant, Consumer<PendingRequest> continuation) {
        boolean isTimely = clock.getNanos() - awaited.request.cutoffNanos < 0;
        if (grant != null && awaited.isNeeded) {
            limiter.addSample(/* isLate= */ !isTimely); // A refusal waits for no commit, so it proves nothing.
        }
        if (isTimely && awaited.holdsToken) {
            limiter.refundTokens();
        }
        PendingOffer pending = awaited.pending;
        pending.unansweredCount = 0;
        if (awaited.isObsolete()) {
            funder.keepUnusedGrant(pending, grant);
            return;
        }
        pending.awaitingGrant = false;
        if (grant == null && hasUnrequestedCandidate(awaited)) {
            selector.reserveFallback(pending);
            pending.hasLostFallback = selector.canAwaitRecall();
            requestGrant(awaited.request, pending);
        } else if (grant == null || !funder.tryUseGrant(pending, grant)) {
            funder.keepUnusedGrant(pending, grant);
            funder.fundLocally(pending, selector.findLocalCandidate(pending), FundingSource.CELL);
        }
        continueIfFunded(awaited.request, continuation);
    }

    /** A request ends at a candidate that the cell could pay for, whose money may since be spent or recalled. */
    private boolean hasUnrequestedCandidate(AwaitedGrant awaited) {
        PendingOffer pending = awaited.pending;
        int localIndex = selector.findLocalCandidate(pending);
        return awaited.requestedCount < localIndex && selector.hasBetterGrantableCandidate(pending, localIndex);
    }

    /**
     * Funds each offer whose grant is overdue from the cell's slices, so that a slow wallet does not cost the whole bid.
     * Returns the delay until the next offer is due.
     *
     * <p>An offer keeps time to store a runner-up's receipt, within a quarter of the request's timeout, or within half
     * while the grants of a burst are late. See journal/cascades.md.
     */
    long fundOverdueOffers(long nowNanos, long averageStoreNanos, Consumer<PendingRequest> continuation) {
        // If a burst's grants are late, a slow sync would time out many requests at once.
        // While they are not, the earlier fallback would only discard grants that are about to arrive.
        boolean isBurstLate = hasGrantBurst()
                && (!isRoundTripShort() || matcher.getOldestWaitNanos(nowNanos) >= deadlineNanos * SLOW_ANSWER_SHARE);
        burstMarginNanos = isBurstLate ? 3 * averageStoreNanos : 0;
        // A runner-up's receipt waits for up to two syncs.
        // The lower bound covers this timer's own delay, which on a fast disk exceeds the time of a sync.
        fallbackMarginNanos =
                Math.max(Math.max(2 * averageStoreNanos, deadlineNanos - LONG_DEADLINE_NANOS), deadlineNanos / 20);
        for (; !fallbackQueue.isEmpty(); fallbackQueue.remove()) {
            AwaitedGrant awaited = fallbackQueue.element();
            PendingOffer pending = awaited.pending;
            if (awaited.isObsolete()) {
                continue;
            }
            long delayNanos = computeFallbackDelayNanos(awaited, nowNanos);
            if (delayNanos > 0) {
                return delayNanos;
            }
            int localIndex = selector.findLocalCandidate(pending);
            boolean canBid = awaited.request.cutoffNanos - nowNanos > 0
                    || (pending.receipt != null && !selector.hasBetterGrantableCandidate(pending, localIndex));
            // An offer without a fallback becomes void, if it would otherwise hold back another impression's bid.
            boolean yieldsBid = localIndex < pending.offer.candidates().size()
                    || awaited.request.hasOffer(other -> other.funding != null || other.fallbackIndex >= 0);
            if (yieldsBid && canBid) {
                funder.fundLocally(pending, localIndex, FundingSource.CELL);
                pending.awaitingGrant = false;
                continueIfFunded(awaited.request, continuation);
            }
        }
        return Long.MAX_VALUE;
    }

    private static void continueIfFunded(PendingRequest request, Consumer<PendingRequest> continuation) {
        if (!request.needsFunding()) {
            continuation.accept(request);
        }
    }
}
