package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFeed;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.AuctionRequest;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.protocol.model.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The gateway's end of one stream. */
final class BidderStream {
    /**
     * ASSIGNED to LOADING: the bidder connected. LOADING to READY: it has the catalog. LOADING or READY to LEAVING: it
     * asked to leave, or has lost the wallet. Any state to ENDED: no further offer is accepted.
     */
    enum State {
        ASSIGNED,
        LOADING,
        READY,
        LEAVING,
        ENDED
    }

    private record Dispatch(PendingRequest request, long sendNanos) {}

    /** An update normally precedes the next request at no cost. Without one, it waits at most this long. */
    private static final long MAX_UPDATE_DELAY_NANOS = 2_000_000;
    /** About what one queued request adds to the latency of the next, so that a burst is spread over bidders. */
    private static final long SERVICE_NANOS = 10_000;

    final long id;
    final BidderSlices slices = new BidderSlices();
    final UnreportedOffers unreported;
    State state = State.ASSIGNED;

    @Nullable
    Connection connection;

    @Nullable
    CatalogFeed catalogFeed;

    /** In the gateway's running time. */
    long lastContactNanos;

    private final LeaseLog log;
    private final ArrayDeque<Dispatch> dispatches = new ArrayDeque<>();
    private final BidderLatency latency = new BidderLatency();
    private List<Outcome> outcomes = new ArrayList<>();
    private int undecidedOfferCount;
    private long lastUpdateNanos;
    private int silentTickCount;

    BidderStream(long id, LeaseLog log) {
        this.id = id;
        this.log = log;
        this.unreported = new UnreportedOffers(id, log);
    }

    void dispatchRequest(PendingRequest request, int candidateLimit, long nowNanos) {
        if (hasChanges()) {
            sendUpdate(nowNanos);
        }
        request.dispatchCount++;
        request.awaitedReplyCount++;
        request.streamId = id;
        dispatches.add(new Dispatch(request, nowNanos));
        send(new AuctionRequest(candidateLimit, request.body));
    }

    int getDispatchCount() {
        return dispatches.size();
    }

    boolean hasDispatches() {
        return !dispatches.isEmpty();
    }

    /** Removes the oldest request that the bidder has not answered. */
    PendingRequest takeDispatch(long nowNanos) {
        Dispatch dispatch = dispatches.remove();
        latency.recordSample(nowNanos - dispatch.sendNanos());
        silentTickCount = 0;
        dispatch.request().awaitedReplyCount--;
        return dispatch.request();
    }

    long getBacklogNanos(long nowNanos) {
        return dispatches.isEmpty() ? 0 : nowNanos - dispatches.getFirst().sendNanos();
    }

    long estimateLatencyNanos(long nowNanos) {
        return Math.max(latency.getEstimateNanos(), getBacklogNanos(nowNanos)) + dispatches.size() * SERVICE_NANOS;
    }

    /** Returns how long the bidder has owed a reply and sent none. A pause of the gateway counts as one tick. */
    long getSilenceNanos() {
        return silentTickCount * Timeouts.TICK_NANOS;
    }

    void onTick() {
        latency.onTick();
        silentTickCount += hasDispatches() ? 1 : 0;
    }

    PendingOffer addOffer(Offer offer) {
        var pending = new PendingOffer(this, offer);
        unreported.addOffer(pending);
        undecidedOfferCount++;
        return pending;
    }

    /** Records that a funded offer is sent, or that an unfunded one is void. */
    void recordOutcome(PendingOffer pending) {
        pending.decided = true;
        undecidedOfferCount--;
        long sequence = pending.offer.sequence();
        Receipt receipt = pending.receipt;
        if (receipt != null) {
            pending.outcomePosition = log.appendOutcome(receipt, pending.funding != null);
        }
        if (receipt != null && pending.funding != null) {
            outcomes.add(new Outcome(sequence, pending.funding.candidateIndex(), receipt.timeMillis()));
            unreported.onSent(sequence);
        } else {
            outcomes.add(new Outcome(sequence, Outcome.VOID, 0));
        }
    }

    boolean isIdle() {
        return dispatches.isEmpty() && undecidedOfferCount == 0;
    }

    /** Returns the delay until the next update is due. */
    long sendUpdateIfDue(long nowNanos) {
        long delayNanos =
                lastUpdateNanos - nowNanos + (hasChanges() ? MAX_UPDATE_DELAY_NANOS : Timeouts.HEARTBEAT_NANOS);
        if (delayNanos > 0) {
            return delayNanos;
        }
        sendUpdate(nowNanos);
        return Timeouts.HEARTBEAT_NANOS;
    }

    void sendUpdate(long nowNanos) {
        send(new StreamUpdate(
                outcomes,
                slices.sliceChanges,
                slices.exhaustionChanges,
                unreported.advanceReleasedSequence(),
                log.getSyncedPosition()));
        outcomes = new ArrayList<>();
        slices.sliceChanges = new Amounts();
        slices.exhaustionChanges = new Amounts();
        lastUpdateNanos = nowNanos;
    }

    void send(Message message) {
        if (connection != null) {
            connection.send(message);
        }
    }

    private boolean hasChanges() {
        return !outcomes.isEmpty() || !slices.sliceChanges.isEmpty() || !slices.exhaustionChanges.isEmpty();
    }
}
