package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Funds an offer's best candidate from the bidder's slice, the cell's slice or an on-demand grant. */
final class OfferFunder {
    private static final int CANDIDATE_LIMIT = 3;
    private static final int CANDIDATE_LIMIT_AFTER_REFUSAL = 16;
    /** The list must reach the campaigns that will win when the next advances arrive. */
    private static final int CANDIDATE_LIMIT_WHILE_THROTTLED = 32;
    /** This many candidates in a row that the cell cannot pay for are suspended. */
    private static final int SUSPENSION_THRESHOLD = 12;

    private static final long REFUSAL_WINDOW_NANOS = 200_000_000;
    /** This many grants in flight predict a refusal, which would arrive too late to lengthen the next offers. */
    private static final int GRANT_BURST_SIZE = 8;

    /** A grant that arrives within this time after the deadline can still fund another offer. */
    private static final long MAX_REUSABLE_DELAY_NANOS = 100_000_000;

    /** The offers that a stalled disk releases have no time to wait for a batch interval. */
    private static final int MAX_CONSECUTIVE_BATCHES = 3;

    private record AwaitedGrant(PendingRequest request, PendingOffer pending, GrantRequest message) {
        boolean isObsolete() {
            return pending.decided || !pending.awaitingGrant;
        }
    }

    private final CellWallet wallet;
    private final UnusedGrants unusedGrants;
    private final AdvancePlanner planner;
    private final GrantThrottle throttle;
    private final SpendReporter reporter;
    private final Ticker ticker;
    private final Clock clock;

    /** An overdue grant that the wallet had less time for is late because of its bidder or gateway. */
    private final long minLateWaitNanos;

    private final long deadlineNanos;

    private final WalletBatcher<AwaitedGrant> batcher;
    private final PriorityQueue<AwaitedGrant> fallbackQueue = new PriorityQueue<>(
            (first, second) -> Long.signum(first.request().cutoffNanos - second.request().cutoffNanos));
    private long refusalWindowEndNanos;

    OfferFunder(
            long leaseId,
            CellWallet wallet,
            UnusedGrants unusedGrants,
            GrantThrottle throttle,
            AdvancePlanner planner,
            SpendReporter reporter,
            WalletLink link,
            Ticker ticker,
            Clock clock,
            long deadlineNanos) {
        this.wallet = wallet;
        this.unusedGrants = unusedGrants;
        this.planner = planner;
        this.throttle = throttle;
        this.reporter = reporter;
        this.ticker = ticker;
        this.clock = clock;
        this.deadlineNanos = deadlineNanos;
        this.minLateWaitNanos = deadlineNanos / 4;
        this.batcher = new WalletBatcher<>(
                link,
                WalletBatcher.MIN_INTERVAL_NANOS,
                MAX_CONSECUTIVE_BATCHES,
                deadlineNanos + MAX_REUSABLE_DELAY_NANOS,
                (batchId, items) -> new GrantBatch(leaseId, batchId, deadlineNanos, markSent(items)));
    }

    private List<GrantRequest> markSent(List<AwaitedGrant> batch) {
        List<GrantRequest> messages = new ArrayList<>(batch.size());
        for (AwaitedGrant awaited : batch) {
            awaited.pending().grantSendAgeNanos = getAgeNanos(awaited);
            messages.add(awaited.message());
        }
        return messages;
    }

    private long getAgeNanos(AwaitedGrant awaited) {
        return clock.getNanos() - awaited.request().arrivalNanos;
    }

    int getCandidateLimit() {
        if (throttle.isActive()) {
            return CANDIDATE_LIMIT_WHILE_THROTTLED;
        }
        return ticker.getRunningNanos() < refusalWindowEndNanos ? CANDIDATE_LIMIT_AFTER_REFUSAL : CANDIDATE_LIMIT;
    }

    boolean hasGrantBurst() {
        return fallbackQueue.size() >= GRANT_BURST_SIZE || wallet.reserve.isActive();
    }

    /** Funds the offer, voids it, or counts it as an awaited grant of its request, for {@link #requestGrants}. */
    void fundOffer(PendingRequest request, PendingOffer pending) {
        if (throttle.isActive()) {
            extendRefusalWindow();
        }
        boolean fromBidder = collectDebit(pending);
        List<Candidate> candidates = pending.offer.candidates();
        int localIndex = findLocalCandidate(pending);
        if (!needsGrant(pending, localIndex)) {
            fundLocally(pending, localIndex, fromBidder && localIndex == 0 ? FundingSource.BIDDER : FundingSource.CELL);
        } else if (!planner.isAwaitingPrice(candidates.getFirst()) && throttle.tryAcquireGrant()) {
            request.awaitedGrantCount++;
        } else {
            listGrantablePrices(candidates.subList(0, localIndex)).forEach(planner::recordMissedGrant);
            fundLocally(pending, localIndex, FundingSource.CELL);
        }
        CellAccount winner = findCurrentAccount(candidates.getFirst());
        if (winner != null) {
            wallet.recordDemand(
                    pending.stream.slices, winner, candidates.getFirst().priceMicros());
            // Grants that only the reserve causes must not prolong it.
            wallet.reserve.recordOffer(pending.needsFunding() && (localIndex > 0 || wallet.isDemandAboveLimit(winner)));
            if ((localIndex > 0 || winner.advanced) && throttle.isActive()) {
                planner.recordOffer(candidates);
            }
        }
    }

    private boolean needsGrant(PendingOffer pending, int localIndex) {
        // Waiting for a wallet that does not answer would only delay the runner-up's bid.
        return (shouldKeepSlice(pending, localIndex) || hasBetterGrantableCandidate(pending, localIndex))
                && (localIndex == pending.offer.candidates().size() || reporter.isWalletResponsive());
    }

    /** An offer that its bidder funded lists no runners-up, which it would need if the budget ran out meanwhile. */
    private boolean shouldKeepSlice(PendingOffer pending, int localIndex) {
        if (pending.offer.funded() || localIndex == pending.offer.candidates().size()) {
            return false;
        }
        CellAccount account =
                wallet.getAccount(pending.offer.candidates().get(localIndex).campaignIndex());
        return wallet.reserve.isReserved(account) && !throttle.isActive();
    }

    /** Returns the index of the candidate that an offer which needs a grant will probably bid for. */
    int predictCandidate(PendingOffer pending) {
        return findGrantableCandidate(pending, pending.offer.candidates().size() - 1);
    }

    /** Asks the wallet to fund the unfunded offers of {@code request}, except those that need no grant by now. */
    void requestGrants(PendingRequest request) {
        for (PendingOffer pending : request.offers) {
            if (!pending.needsFunding()) {
                continue;
            }
            int localIndex = findLocalCandidate(pending);
            if (needsGrant(pending, localIndex)) {
                requestGrant(request, pending);
            } else {
                fundLocally(pending, localIndex, FundingSource.CELL);
                request.awaitedGrantCount--;
            }
        }
    }

    /** Funds each unfunded offer of {@code request} if the cell can pay for its best candidate, and voids the others. */
    void fundWithoutGrants(PendingRequest request) {
        for (PendingOffer pending : request.offers) {
            if (!pending.needsFunding()) {
                continue;
            }
            int localIndex = findLocalCandidate(pending);
            if (hasBetterGrantableCandidate(pending, localIndex)) {
                voidOffer(pending);
            } else {
                fundLocally(pending, localIndex, FundingSource.CELL);
            }
        }
        request.awaitedGrantCount = 0;
    }

    /** Candidates that the cell can pay for are listed too, because other offers may use up their slices first. */
    private void requestGrant(PendingRequest request, PendingOffer pending) {
        pending.awaitingGrant = true;
        Amounts prices = listGrantablePrices(pending.offer.candidates());
        var awaited = new AwaitedGrant(
                request, pending, new GrantRequest(pending.stream.id, pending.offer.sequence(), prices));
        batcher.addItem(awaited);
        fallbackQueue.add(awaited);
        if (hasGrantBurst()) {
            extendRefusalWindow();
        }
    }

    private Amounts listGrantablePrices(List<Candidate> candidates) {
        var prices = new Amounts();
        for (Candidate candidate : candidates) {
            if (isGrantable(candidate)) {
                prices.add(candidate.campaignIndex(), candidate.priceMicros());
            }
        }
        return prices;
    }

    private boolean hasBetterGrantableCandidate(PendingOffer pending, int candidateIndex) {
        return findGrantableCandidate(pending, candidateIndex) < candidateIndex;
    }

    /** Returns the index of the first candidate that the wallet may fund, or {@code maxIndex} if that is lower. */
    private int findGrantableCandidate(PendingOffer pending, int maxIndex) {
        int index = 0;
        while (index < maxIndex && !isGrantable(pending.offer.candidates().get(index))) {
            index++;
        }
        return index;
    }

    private boolean isGrantable(Candidate candidate) {
        CellAccount account = findCurrentAccount(candidate);
        return account != null && !account.exhausted && !isRefusalCached(account, candidate);
    }

    /**
     * A campaign whose remainder is between its bid price and a floor is not exhausted, and stays the first candidate of
     * every impression with that floor.
     */
    private void cacheRefusals(List<Candidate> candidates, @Nullable Grant grant) {
        for (Candidate candidate : candidates) {
            if (grant != null && grant.campaignIndex() == candidate.campaignIndex()) {
                return;
            }
            CellAccount account = findCurrentAccount(candidate);
            if (account != null
                    && !account.exhausted
                    && candidate.priceMicros() > account.getBidPriceMicros()
                    && !isRefusalCached(account, candidate)) {
                account.cacheRefusal(candidate.priceMicros(), ticker.getRunningNanos());
            }
        }
    }

    private boolean isRefusalCached(CellAccount account, Candidate candidate) {
        return account.isRefusalCached(candidate.priceMicros(), ticker.getRunningNanos());
    }

    /** Voids an offer that arrives when its request no longer needs it. */
    void discardOffer(PendingOffer pending) {
        collectDebit(pending);
        voidOffer(pending);
    }

    /** The cell may have confirmed a pause while the offer's receipt was being stored. */
    void voidIfPaused(PendingOffer pending) {
        PendingOffer.Funding funding = pending.funding;
        if (funding != null && funding.account().paused) {
            voidOffer(pending);
        }
    }

    void voidOffer(PendingOffer pending) {
        PendingOffer.Funding funding = pending.funding;
        if (funding != null && funding.source() == FundingSource.ON_DEMAND) {
            unusedGrants.addGrant(pending, funding.account().campaignIndex, funding.priceMicros());
        } else if (funding != null) {
            wallet.creditAccount(funding.account(), funding.priceMicros());
        }
        pending.funding = null;
        pending.stream.recordOutcome(pending);
    }

    /** Applies the wallet's answer, and passes each request that waits for no other grant to {@code continuation}. */
    void onGrantReply(GrantReply reply, Consumer<PendingRequest> continuation) {
        var grants = new ArrayDeque<>(reply.grants());
        for (AwaitedGrant awaited : batcher.takeBatch(reply.batchId())) {
            PendingOffer pending = awaited.pending();
            Grant next = grants.peek();
            Grant grant =
                    next != null && next.streamId() == pending.stream.id && next.sequence() == pending.offer.sequence()
                            ? grants.remove()
                            : null;
            if (awaited.isObsolete()) {
                keepUnusedGrant(pending, grant);
                continue;
            }
            pending.awaitingGrant = false;
            throttle.recordTimelyGrant();
            cacheRefusals(pending.offer.candidates(), grant);
            if (grant == null || !tryUseGrant(pending, grant)) {
                keepUnusedGrant(pending, grant);
                fundLocally(pending, findLocalCandidate(pending), FundingSource.CELL);
            }
            stopAwaitingGrant(awaited, continuation);
        }
        throttle.onWalletReply();
    }

    private void keepUnusedGrant(PendingOffer pending, @Nullable Grant grant) {
        if (grant != null) {
            unusedGrants.addGrant(pending, grant.campaignIndex(), grant.priceMicros());
        }
    }

    /**
     * Funds each offer whose grant is overdue from the cell's slices, so that a slow wallet does not cost the whole bid.
     * Returns the delay until the next offer is due.
     *
     * @param storeNanos the time to keep for storing a receipt, within a quarter of the request's timeout. An offer with
     *     a stored receipt needs it only for a runner-up, and keeps it only while grants are unlikely to come.
     */
    long fundOverdueOffers(long nowNanos, long storeNanos, Consumer<PendingRequest> continuation) {
        for (; !fallbackQueue.isEmpty(); fallbackQueue.remove()) {
            AwaitedGrant awaited = fallbackQueue.element();
            PendingOffer pending = awaited.pending();
            if (awaited.isObsolete()) {
                continue;
            }
            boolean needsStoreTime = pending.receipt == null
                    || throttle.hasRepeatedLateGrants()
                    || batcher.getWaitNanos(nowNanos) > deadlineNanos;
            long delayNanos = awaited.request().cutoffNanos
                    - nowNanos
                    - (needsStoreTime ? Math.min(storeNanos, awaited.request().getTimeoutNanos() / 4) : 0);
            if (delayNanos > 0) {
                return delayNanos;
            }
            int localIndex = findLocalCandidate(pending);
            if (getAgeNanos(awaited) - pending.grantSendAgeNanos >= minLateWaitNanos) {
                throttle.recordLateGrant();
            }
            // This includes exhausted campaigns, because the late grant may be what exhausted them.
            pending.offer
                    .candidates()
                    .subList(0, localIndex)
                    .forEach(missed -> planner.recordMissedGrant(missed.campaignIndex(), missed.priceMicros()));
            boolean canBid = awaited.request().cutoffNanos - nowNanos > 0
                    || (pending.receipt != null && !hasBetterGrantableCandidate(pending, localIndex));
            if (localIndex < pending.offer.candidates().size() && canBid) {
                fundLocally(pending, localIndex, FundingSource.CELL);
                stopAwaitingGrant(awaited, continuation);
            }
        }
        return Long.MAX_VALUE;
    }

    private static void stopAwaitingGrant(AwaitedGrant awaited, Consumer<PendingRequest> continuation) {
        awaited.pending().awaitingGrant = false;
        if (--awaited.request().awaitedGrantCount == 0) {
            continuation.accept(awaited.request());
        }
    }

    long sendBatchIfDue(long nowNanos) {
        batcher.removeQueuedItems(AwaitedGrant::isObsolete);
        return batcher.sendBatchIfDue(nowNanos);
    }

    private boolean collectDebit(PendingOffer pending) {
        return pending.offer.funded()
                && wallet.tryCollectDebit(
                        pending.stream.slices, pending.offer.candidates().getFirst());
    }

    /** Returns the index of the first candidate that the cell can pay for, or the number of candidates. */
    private int findLocalCandidate(PendingOffer pending) {
        List<Candidate> candidates = pending.offer.candidates();
        for (int index = 0; index < candidates.size(); index++) {
            CellAccount account = findCurrentAccount(candidates.get(index));
            if (account != null
                    && Math.max(account.heldMicros, pending.awaitingGrant ? 0 : account.unusedGrantMicros)
                            >= candidates.get(index).priceMicros()) {
                return index;
            }
        }
        return candidates.size();
    }

    private void fundLocally(PendingOffer pending, int candidateIndex, FundingSource source) {
        recordRefusals(candidateIndex);
        if (candidateIndex >= SUSPENSION_THRESHOLD && throttle.isActive()) {
            suspendCampaigns(pending.offer.candidates().subList(0, candidateIndex));
        }
        if (candidateIndex == pending.offer.candidates().size()) {
            voidOffer(pending);
            return;
        }
        Candidate candidate = pending.offer.candidates().get(candidateIndex);
        CellAccount account = Objects.requireNonNull(findCurrentAccount(candidate));
        boolean usesGrant = !pending.awaitingGrant && unusedGrants.tryDebit(account, candidate.priceMicros());
        if (!usesGrant) {
            wallet.debitAccount(account, candidate.priceMicros());
        }
        pending.funding = new PendingOffer.Funding(
                account,
                account.entry,
                candidateIndex,
                candidate.priceMicros(),
                usesGrant ? FundingSource.ON_DEMAND : source);
    }

    private void suspendCampaigns(List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            CellAccount account = findCurrentAccount(candidate);
            if (account != null && account.acceptsMoney()) {
                wallet.suspendCampaign(account);
            }
        }
    }

    /** Fails if the campaign has changed, or if the cell can pay for a better candidate. */
    private boolean tryUseGrant(PendingOffer pending, Grant grant) {
        List<Candidate> candidates = pending.offer.candidates();
        for (int index = 0; index < candidates.size(); index++) {
            CellAccount account = findCurrentAccount(candidates.get(index));
            if (account != null && account.campaignIndex == grant.campaignIndex()) {
                recordRefusals(index);
                pending.funding = new PendingOffer.Funding(
                        account, account.entry, index, grant.priceMicros(), FundingSource.ON_DEMAND);
                return true;
            }
            if (account != null
                    && Math.max(account.heldMicros, account.unusedGrantMicros)
                            >= candidates.get(index).priceMicros()) {
                return false;
            }
        }
        return false;
    }

    private void recordRefusals(int refusedCandidateCount) {
        if (refusedCandidateCount > 0) {
            extendRefusalWindow();
        }
    }

    private void extendRefusalWindow() {
        refusalWindowEndNanos = ticker.getRunningNanos() + REFUSAL_WINDOW_NANOS;
    }

    /** A candidate that matched another revision is never funded, so a pause binds as soon as the gateway has it. */
    private @Nullable CellAccount findCurrentAccount(Candidate candidate) {
        CellAccount account = wallet.findAccount(candidate.campaignIndex());
        return account != null && account.revision == candidate.revision() ? account : null;
    }
}
