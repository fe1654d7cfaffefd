package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFeed;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamBlocked;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The gateway's end of one bidder's connection, which carries a stream and its successors. */
final class BidderStream {
    /**
     * ASSIGNED to LOADING: the bidder connected. LOADING to READY: it has the catalog. LOADING or READY to LEAVING: it
     * asked to leave, has lost the wallet, or reaches no witness. Any state to ENDED: no further offer is accepted.
     */
    enum State {
        ASSIGNED,
        LOADING,
        READY,
        LEAVING,
        ENDED
    }

    /**
     * Outcomes wait at most this long for a batch of requests, because a recovery presumes the offers without one. Other
     * changes matter only to requests, so they wait for the next batch or heartbeat.
     */
    private static final long MAX_OUTCOME_DELAY_NANOS = 2_000_000;

    final long firstStreamId;
    final BidderSlices slices = new BidderSlices();
    final StreamChain chain;
    final BidderQueue queue;
    State state = State.ASSIGNED;

    /** The wallet has reported that the bidder lost it. No offer becomes a bid after that, even one in flight. */
    boolean isIsolated;

    /** The pricer that the bidder has; empty if it has none. */
    String pricerName = "";

    /** The pricer that its batches ask for; empty for the built-in prices. */
    String activePricerName = "";

    /** The value of the latest {@link StreamBlocked}. */
    private boolean isBlocked = true;

    /** Null until the bidder has connected. */
    @Nullable
    NodeInfo bidder;

    @Nullable
    Connection connection;

    @Nullable
    CatalogFeed catalogFeed;

    /** In the gateway's running time. */
    long lastContactNanos;

    /** The open batch's permission to ask the wallet for grants; 0 if it has none. */
    long grantTimeoutNanos;
    /** When a grant request of the bidder last timed out. */
    @Nullable
    Long lostRequestNanos;

    private final LeaseLog log;
    private List<Outcome> outcomes = new ArrayList<>();

    // The open batch, which has not been sent.
    private List<PendingRequest> batchRequests = new ArrayList<>();
    private long batchArrivalNanos;
    private int batchBytes;
    private int batchWeight;
    private int batchCandidateLimit;

    /** The requests of all unanswered batches. */
    private int dispatchCount;

    /** The expected work of the latest batch with requests. */
    private long lastWorkNanos;

    private long lastUpdateNanos;
    private boolean isUpdateDue;
    private int silentTickCount;

    BidderStream(long firstStreamId, LeaseLog log, WitnessPolicy witnessPolicy, GatewayTuning tuning) {
        this.queue = new BidderQueue(tuning);
        this.firstStreamId = firstStreamId;
        this.log = log;
        this.chain = new StreamChain(firstStreamId, log, witnessPolicy);
    }

    NodeInfo getBidder() {
        return Objects.requireNonNull(bidder);
    }

    /** Returns whether the bidder has connected, and runs in this process. */
    boolean isEmbedded() {
        return bidder != null && bidder.isEmbedded();
    }

    /** Returns whether the bidder is connected and stays. */
    boolean isActive() {
        return state == State.LOADING || state == State.READY;
    }

    /** Adds a request to the open batch, and sends that if it is full. */
    void dispatchRequest(PendingRequest request, int candidateLimit, long nowNanos) {
        // A ranked request is never encoded, and its body is in another thread's cache.
        boolean isRanked = request.ranking != null && isEmbedded();
        int byteCount = isRanked ? 0 : request.body.length;
        if (hasOpenBatch() && batchBytes + byteCount > GatewayTuning.MAX_BATCH_BYTES) {
            sendBatch(nowNanos);
        }
        if (!hasOpenBatch() || request.arrivalNanos - batchArrivalNanos < 0) {
            batchArrivalNanos = request.arrivalNanos;
        }
        request.dispatchCount++;
        request.sendNanos = nowNanos;
        request.awaitedReplyCount++;
        request.previousStreamId = request.streamId;
        request.streamId = firstStreamId;
        dispatchCount++;
        batchRequests.add(request);
        batchBytes += byteCount;
        batchWeight += BidderQueue.computeWeight(request);
        batchCandidateLimit = candidateLimit;
        if (isRanked) {
            return; // The work of its offers takes no less time in two batches, and each batch wakes the witnesses.
        }
        if (queue.estimateWorkNanos(batchWeight) >= queue.getBatchWorkLimitNanos()
                || batchRequests.size() == GatewayTuning.MAX_BATCH_SIZE
                || batchBytes >= GatewayTuning.MAX_BATCH_BYTES) {
            sendBatch(nowNanos);
        }
    }

    boolean hasOpenBatch() {
        return !batchRequests.isEmpty();
    }

    /** Returns when the oldest request of the open batch arrived. */
    long getBatchArrivalNanos() {
        return batchArrivalNanos;
    }

    long getLastSendNanos() {
        return lastUpdateNanos;
    }

    /** Sends the open batch, which may have no request. */
    void sendBatch(long nowNanos) {
        batchRequests.forEach(request -> request.sendNanos = nowNanos);
        lastWorkNanos = batchWeight > 0 ? queue.estimateWorkNanos(batchWeight) : lastWorkNanos;
        queue.addBatch(batchRequests, batchWeight, nowNanos);
        if (connection != null) {
            long intervalNanos = Math.max(0, nowNanos - lastUpdateNanos);
            List<AuctionRequest> auctions = new ArrayList<>(batchRequests.size());
            batchRequests.forEach(request -> auctions.add(request.createAuctionRequest(isEmbedded(), nowNanos)));
            connection.send(new AuctionBatch(
                    takeUpdate(nowNanos),
                    batchCandidateLimit,
                    grantTimeoutNanos,
                    intervalNanos,
                    log.getTimeMillis(),
                    !activePricerName.isEmpty(),
                    auctions));
            connection.flush();
        }
        batchRequests = new ArrayList<>(batchRequests.size());
        batchBytes = 0;
        batchWeight = 0;
        grantTimeoutNanos = 0;
        isUpdateDue = false;
    }

    int getDispatchCount() {
        return dispatchCount;
    }

    boolean hasUnansweredRequests() {
        return dispatchCount > batchRequests.size();
    }

    boolean hasUnansweredBatch() {
        return !queue.isEmpty();
    }

    /** Removes the oldest unanswered batch, which {@code reply} answers, and returns its requests. */
    List<PendingRequest> takeBatch(ReplyBatch reply, long nowNanos) {
        int expiredCount = 0;
        int failedCount = 0;
        for (AuctionReply auction : reply.replies()) {
            if (auction instanceof NoOffer(NoBidReason reason)) {
                expiredCount += reason == NoBidReason.TIMEOUT ? 1 : 0;
                failedCount += reason == NoBidReason.UNAVAILABLE ? 1 : 0;
            }
        }
        List<PendingRequest> requests =
                queue.finishBatch(reply.queueNanos(), reply.serviceNanos(), expiredCount, failedCount, nowNanos);
        silentTickCount = 0;
        dispatchCount -= requests.size();
        return requests;
    }

    /** Removes the oldest unanswered batch of an ended stream, and returns its requests. */
    List<PendingRequest> takeAbandonedBatch() {
        List<PendingRequest> requests = queue.removeBatch();
        dispatchCount -= requests.size();
        return requests;
    }

    long getBacklogNanos(long nowNanos) {
        return queue.getBacklogNanos(nowNanos);
    }

    /**
     * Returns the time until a request that is dispatched now has its offer. Witnesses count only if they are slower than
     * that, because an idle bidder's delay is unknown.
     */
    long estimateLatencyNanos(long nowNanos) {
        return Math.max(
                queue.estimateReplyNanos(nowNanos)
                        + queue.estimateWorkNanos(batchWeight + 1)
                        + queue.getFailureCostNanos(),
                chain.getNextCopies().estimateDelayNanos(nowNanos));
    }

    /** Returns how long the bidder has owed a reply and sent none. A pause of the gateway counts as one tick. */
    long getSilenceNanos() {
        return silentTickCount * Timeouts.TICK_NANOS;
    }

    /** Returns whether the silence is longer than a heartbeat interval, which no constant latency causes. */
    boolean isReplyOverdue() {
        return getSilenceNanos() > Timeouts.HEARTBEAT_NANOS + Timeouts.TICK_NANOS;
    }

    void setBlocked(boolean newValue) {
        if (connection != null && isBlocked != newValue) {
            isBlocked = newValue;
            connection.send(new StreamBlocked(newValue));
        }
    }

    void onTick() {
        chain.onTick();
        silentTickCount += hasUnansweredBatch() ? 1 : 0;
    }

    PendingOffer addOffer(Offer offer) {
        var pending = new PendingOffer(this, chain.current, offer);
        pending.offerStream.unreported.addOffer(pending);
        pending.offerStream.undecidedOfferCount++;
        return pending;
    }

    /** Adds offers that the bidder has retained without a request. It gets its update in the next poll all the same. */
    void addBatch(FundedBatch batch, long nowNanos) {
        batch.offerStream.unreported.addBatch(batch);
        batch.offerStream.undecidedOfferCount += batch.size();
        batch.offerStream.witnesses.onOffers(batch.getLastSequence() + 1, nowNanos);
        isUpdateDue = true;
    }

    /** Returns whether the next batch must leave now, with or without requests, so that outcomes travel with new offers. */
    boolean isUpdateDue() {
        return isUpdateDue;
    }

    void recordSentBatch(FundedBatch batch) {
        batch.offerStream.undecidedOfferCount -= batch.size();
        batch.outcomePosition = log.appendSentOutcomes(batch.offerStream.id, batch.firstSequence, batch.size());
        for (int index = 0; index < batch.size(); index++) {
            outcomes.add(new Outcome(batch.firstSequence + index, 0, batch.timeMillis));
        }
    }

    /** Returns whether the loss of the gateway could leave too few nodes that can report an offer of {@code offerStream}. */
    boolean lacksCopies(OfferStream offerStream) {
        return isIsolated || offerStream.witnesses.isBelowFloor;
    }

    /** Records that a funded offer is sent, or that an unfunded one is void. */
    void recordOutcome(PendingOffer pending) {
        pending.decided = true;
        pending.offerStream.undecidedOfferCount--;
        long sequence = pending.offer.sequence();
        Receipt receipt = pending.receipt;
        if (receipt != null) {
            pending.outcomePosition = log.appendOutcome(receipt, pending.funding != null);
        }
        if (receipt != null && pending.funding != null) {
            outcomes.add(new Outcome(sequence, pending.funding.candidateIndex(), receipt.timeMillis()));
        } else {
            outcomes.add(new Outcome(sequence, Outcome.VOID, 0));
        }
    }

    boolean isIdle() {
        return dispatchCount == 0 && !chain.hasUndecidedOffers();
    }

    /** Returns the delay until the next update is due. */
    long sendUpdateIfDue(long nowNanos) {
        // Batches of slow auctions are rarer, and an update between two of them would double the bidder's wake-ups.
        long outcomeDelayNanos = MAX_OUTCOME_DELAY_NANOS + 2 * Math.min(lastWorkNanos, queue.getBatchWorkLimitNanos());
        long delayNanos =
                lastUpdateNanos - nowNanos + (outcomes.isEmpty() ? Timeouts.HEARTBEAT_NANOS : outcomeDelayNanos);
        if (delayNanos > 0) {
            return delayNanos;
        }
        sendBatch(nowNanos);
        return Timeouts.HEARTBEAT_NANOS;
    }

    private StreamUpdate takeUpdate(long nowNanos) {
        var update = new StreamUpdate(
                outcomes,
                slices.sliceChanges,
                slices.exhaustionChanges,
                slices.emptySliceChanges,
                chain.advanceReleasedSequence(),
                log.getSyncedPosition());
        outcomes = new ArrayList<>(outcomes.size());
        slices.sliceChanges = new Amounts();
        slices.exhaustionChanges = new Amounts();
        slices.emptySliceChanges = new Amounts();
        lastUpdateNanos = nowNanos;
        return update;
    }

    void send(Message message) {
        if (connection != null) {
            connection.send(message);
        }
    }
}
