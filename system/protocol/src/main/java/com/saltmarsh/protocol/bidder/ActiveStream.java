package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamBlocked;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.message.StreamMessage.StreamLeave;
import com.saltmarsh.protocol.message.StreamMessage.StreamReady;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.message.WitnessMessage.ActiveWitnesses;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Ranking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bidder's end of the stream on which it takes requests. */
final class ActiveStream {
    /** After a fence, outcomes that arrive within this time keep their offers from being presumed. */
    private static final Duration OUTCOME_TIMEOUT = Duration.ofMillis(100);

    /** Requests wait for the same thread while candidates are listed. */
    private static final long LISTING_TIMEOUT_NANOS = 1_000_000;

    final StreamAssignment assignment;
    final Connection connection;
    final RetainedOffers retainedOffers;
    final OfferPublisher publisher;

    private final LocalWallet wallet;
    private final EarlyGrantRequester grants;
    private final @Nullable PricingQueue pricing;
    private final BidderCounters counters;
    private final CatalogFollower catalog;
    private final Ticker ticker;
    private final AuctionDeadline deadline;
    private final boolean isEmbedded;
    private long lastContactNanos;
    private long fenceNanos;
    private boolean hasNewContact;
    private boolean answered;
    private boolean ready;
    private boolean blocked = true;
    private boolean leaving;
    private boolean fenced;

    ActiveStream(
            StreamAssignment assignment,
            NodeInfo bidder,
            Connection connection,
            WalletLink walletLink,
            Matcher matcher,
            @Nullable PricingQueue pricing,
            BidderCounters counters,
            CatalogFollower catalog,
            Ticker ticker,
            Clock clock,
            EventListener listener) {
        this.assignment = assignment;
        this.connection = connection;
        this.retainedOffers = new RetainedOffers(assignment.streamId());
        this.publisher = new OfferPublisher(retainedOffers);
        this.grants = new EarlyGrantRequester(assignment.leaseId(), walletLink);
        this.wallet = new LocalWallet(matcher, retainedOffers, grants, listener);
        this.isEmbedded = bidder.isEmbedded();
        this.pricing = pricing;
        this.counters = counters;
        this.catalog = catalog;
        this.ticker = ticker;
        this.deadline = new AuctionDeadline(clock);
        matcher.setDeadlineCheck(deadline::isExpired);
        this.lastContactNanos = ticker.getRunningNanos();
        connection.send(new StreamHello(
                assignment.leaseId(), assignment.streamId(), bidder, pricing == null ? "" : pricing.getPricerName()));
        catalog.requestChanges(connection);
    }

    void onMessage(Message message) {
        hasNewContact = true;
        answered = true;
        switch (message) {
            case AuctionBatch batch -> runAuctions(batch);
            case CatalogDelta delta -> catalog.onDelta(connection, delta);
            case StreamReady _ -> ready = true;
            case StreamBlocked(boolean isBlocked) -> blocked = isBlocked;
            case ActiveWitnesses active -> publisher.setActiveWitnesses(active);
            case StreamSwitch(long streamId) -> {
                retainedOffers.startStream(streamId);
                connection.send(new StreamSwitched(streamId, retainedOffers.getNextSequence()));
            }
            default -> connection.close();
        }
    }

    private void runAuctions(AuctionBatch batch) {
        deadline.startBatch(batch.intervalNanos());
        wallet.applyUpdate(batch.update());
        if (pricing != null && (batch.usesPricer() || !pricing.isEmpty())) {
            pricing.addBatch(batch, deadline);
            answerPricedBatches();
            return;
        }
        grants.startBatch(batch.grantTimeoutNanos());
        if (isEmbedded) {
            wallet.prefetchSlices(batch.requests());
        }
        List<AuctionReply> replies = new ArrayList<>(batch.requests().size());
        for (AuctionRequest request : batch.requests()) {
            replies.add(
                    fenced
                            ? new NoOffer(NoBidReason.UNAVAILABLE)
                            : wallet.runAuction(request, deadline, batch.candidateLimit(), batch.timeMillis()));
        }
        deadline.finishBatch();
        sendReplies(replies, deadline.getQueueNanos(), deadline.getServiceNanos());
    }

    /** See {@link Bidder#listCandidates}. */
    List<Candidate> listCandidates(ByteRange body, int candidateLimit, long epochMillis) {
        deadline.startUnbatchedRequest(LISTING_TIMEOUT_NANOS);
        return wallet.listCandidates(body, candidateLimit, epochMillis);
    }

    /** Returns the delay until a batch must be answered without the pricer. */
    long answerPricedBatches() {
        if (pricing == null) {
            return Long.MAX_VALUE;
        }
        PricingQueue.PricedBatch batch;
        while ((batch = pricing.takeBatch(wallet::isPayable)) != null) {
            grants.startBatch(batch.grantTimeoutNanos());
            List<AuctionReply> replies = new ArrayList<>(batch.rankings().size());
            for (Ranking ranking : batch.rankings()) {
                replies.add(
                        fenced
                                ? new NoOffer(NoBidReason.UNAVAILABLE)
                                : wallet.createOffers(ranking, batch.timeMillis()));
            }
            sendReplies(replies, batch.queueNanos(), batch.serviceNanos());
        }
        return pricing.getNanosUntilDeadline();
    }

    private void sendReplies(List<AuctionReply> replies, long queueNanos, long serviceNanos) {
        counters.recordBatch(replies.size(), serviceNanos);
        grants.sendBatch();
        connection.send(new ReplyBatch(retainedOffers.getDecidedSequence(), queueNanos, serviceNanos, replies));
        // The gateway stores these offers while the bidder works on the next batch.
        connection.flush();
        if (!isEmbedded) { // Its cell requests the sync first, and then polls it.
            publisher.sendOffers();
        }
    }

    /** Follows the ticker's update, because the running time is old when a message wakes an idle bidder. */
    void updateContactTime() {
        if (hasNewContact) {
            hasNewContact = false;
            lastContactNanos = ticker.getRunningNanos();
        }
    }

    void startLeaving() {
        if (!leaving) {
            leaving = true;
            connection.send(new StreamLeave());
        }
    }

    void fence() {
        if (!fenced) {
            fenced = true;
            fenceNanos = ticker.getRunningNanos();
        }
    }

    void close() {
        connection.close();
        publisher.close();
        if (pricing != null) {
            pricing.clearBatches();
        }
        wallet.clearExhaustion();
    }

    boolean isReady() {
        return ready && !fenced;
    }

    boolean isBlocked() {
        return blocked;
    }

    boolean isFenced() {
        return fenced;
    }

    boolean hasAnswered() {
        return answered;
    }

    boolean isRecoveryDue(boolean witnessAwaitsOutcomes) {
        return fenced
                && ((retainedOffers.isDecided() && !witnessAwaitsOutcomes)
                        || ticker.hasElapsed(fenceNanos, OUTCOME_TIMEOUT));
    }

    boolean isSilent(Duration duration) {
        return ticker.hasElapsed(lastContactNanos, duration);
    }
}
