package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamReady;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.message.WitnessMessage.StartCopy;
import com.saltmarsh.protocol.message.WitnessMessage.StopCopy;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessProbe;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessRequest;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One bidder incarnation: at most one active stream, and the ended streams that the wallet has not released yet. */
public final class Bidder implements ProtocolNode {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofNanos(Timeouts.HEARTBEAT_NANOS);
    /** A draining bidder serves for this long, while the wallet moves other bidders into a cell that would be empty. */
    private static final Duration DRAIN_DELAY = Duration.ofMillis(500);

    /** Each wake-up costs more than a request, so a bidder with no recovery pending skips ticks. */
    private static final long SERVING_TICK_INTERVAL_NANOS = Timeouts.HEARTBEAT_NANOS / 2;

    private final NodeInfo node;
    private final Timeouts timeouts;
    private final Clock clock;
    private final Matcher matcher;
    private final @Nullable PricingQueue pricing;
    private final BidderCounters counters;
    private final Function<String, Connection> dialer;
    private final EventListener listener;
    private final Ticker ticker;
    private final CatalogFollower catalog;
    private final LeaderMonitor leaderMonitor;
    private final WalletLink wallet = new WalletLink();
    private final Map<Long, RetainedOffers> endedStreams = new TreeMap<>();

    private final Witness witness;

    /** The requests for this witness's reports that wait for the end of {@link #stream}. */
    private final List<WitnessRequest> deferredRequests = new ArrayList<>();

    private final UnreachableLeases unreachableLeases;
    private @Nullable ActiveStream stream;
    /** The highest stream that was assigned or reported. Ids only increase, so this also fences delayed assignments. */
    private long highestStreamId;

    /** The ledger time of the gateway's latest batch. A witness gets a batch at least once per heartbeat. */
    private long batchMillis;

    private long lastStatusNanos;
    private long drainStartNanos;
    private boolean isSteady;
    private boolean draining;
    private boolean warmingUp;
    private boolean hasOutageNotice;
    /** The drain began without a stream, so the wallet may be committing one that only this process can report. */
    private boolean assignmentExpected;

    /** Creates a bidder without a pricer. */
    public Bidder(
            NodeInfo node,
            Timeouts timeouts,
            Clock clock,
            Matcher matcher,
            Function<String, Connection> dialer,
            EventListener listener) {
        this(node, timeouts, clock, matcher, /* pricer= */ null, dialer, listener);
    }

    public Bidder(
            NodeInfo node,
            Timeouts timeouts,
            Clock clock,
            Matcher matcher,
            @Nullable PricerExecutor pricer,
            Function<String, Connection> dialer,
            EventListener listener) {
        this.node = node;
        this.timeouts = timeouts;
        this.clock = clock;
        this.matcher = matcher;
        this.counters = new BidderCounters(clock.getNanos());
        this.pricing = pricer == null ? null : new PricingQueue(pricer, matcher, clock, counters, listener);
        this.dialer = dialer;
        this.listener = listener;
        this.ticker = new Ticker(clock, Ticker.IDLE_INTERVAL_NANOS);
        this.leaderMonitor = new LeaderMonitor(node, clock, ticker, wallet);
        this.witness = new Witness(dialer, ticker);
        this.unreachableLeases = new UnreachableLeases(ticker);
        this.catalog = new CatalogFollower(this::putCampaign);
    }

    /** Every bidder loads the same campaign at every start, so a failure excludes only that campaign. */
    private void putCampaign(CatalogEntry entry) {
        try {
            matcher.putCampaign(entry);
            if (pricing != null) {
                pricing.putCampaign(entry);
            }
        } catch (RuntimeException exception) {
            listener.onFailure("cannot index campaign id=" + entry.definition().id(), exception);
        }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (stream != null && connection.equals(stream.connection)) {
            onGatewayMessage(stream, message);
        } else if (message instanceof OfferCopy copy) {
            witness.onOfferCopy(connection, copy, batchMillis);
        } else if (message instanceof WitnessProbe probe) {
            if (!witness.tryEchoProbe(connection, probe) && stream != null) {
                stream.publisher.onProbeEcho(connection);
            }
        } else if (message instanceof CopyAck ack) {
            if (stream != null) {
                stream.publisher.relayAck(connection, ack, stream.connection);
            }
        } else if (message instanceof CopyRequest request) {
            if (stream == null || request.bidderIncarnation() != node.incarnation()) {
                connection.close();
            } else {
                stream.publisher.addWitness(connection, request);
            }
        } else if (message instanceof LeaderAnnouncement announcement) {
            if (wallet.isFromOtherRestore(announcement)) {
                listener.onEvent(Event.WALLET_REGRESSED, "the wallet was restored; restart this bidder");
                if (stream != null) {
                    endStream(stream, "the wallet was restored");
                }
            } else if (wallet.tryFollow(connection, announcement)) {
                sendStatus();
            }
        } else if (!leaderMonitor.tryAcceptMessage(connection, message) && wallet.isLeader(connection)) {
            onLeaderMessage(message);
        }
    }

    private void onGatewayMessage(ActiveStream active, Message message) {
        switch (message) {
            case StartCopy start -> witness.startCopy(start, active.connection);
            case StopCopy stop -> witness.stopCopy(stop.streamId());
            case WitnessProbe probe -> active.connection.send(active.publisher.probeWitnesses(probe, clock.getNanos()));
            case StreamSwitch(long streamId)
            when streamId <= highestStreamId -> endStream(active, "its successor may be reported already");
            case AuctionBatch batch -> {
                batchMillis = batch.timeMillis();
                active.onMessage(batch);
                if (node.isEmbedded() && batch.requests().isEmpty()) {
                    // No offers may follow, and a recovery presumes each offer whose outcome the witnesses lack.
                    active.publisher.sendChanges(/* includeActive= */ true);
                }
            }
            default -> active.onMessage(message);
        }
        if (message instanceof StreamReady || message instanceof StreamSwitch) {
            highestStreamId = Math.max(highestStreamId, getActiveStreamId());
            sendStatus();
        }
    }

    private void onLeaderMessage(Message message) {
        switch (message) {
            case StreamAssignment assignment -> onAssignment(assignment);
            case LeaveRequest(long streamId)
            when stream != null && streamId == getActiveStreamId() -> stream.startLeaving();
            case RecoveryRequest request
            when stream != null && stream.retainedOffers.getStreamIds().contains(request.streamId()) -> stream.fence();
            case RecoveryRequest(long streamId, int firstIndex) -> sendRecoveryReport(streamId, firstIndex);
            case Message.OutageNotice _ -> hasOutageNotice = true;
            case WitnessRequest request
            when stream != null && request.leaseId() == stream.assignment.leaseId() -> {
                // The report must cover every acknowledgement that the gateway can ever receive, so it follows the
                // stream's end.
                stream.fence();
                witness.fenceCopy(request.streamId());
                deferredRequests.add(request);
            }
            case WitnessRequest request -> {
                wallet.send(witness.createReport(request, node.incarnation()));
                sendStatus();
            }
            case StopCopy stop -> witness.stopCopy(stop.streamId());
            case StreamRelease(long streamId) -> {
                if (stream != null && streamId == getActiveStreamId()) {
                    endStream(stream, "the wallet closed it");
                }
                endedStreams.remove(streamId);
            }
            default -> {}
        }
    }

    /**
     * Starts a stream of a gateway's embedded bidder, which has no connection to the wallet. It forgets its earlier streams,
     * which only their gateway, their witnesses or the log can close.
     */
    public void startEmbeddedStream(StreamAssignment assignment) {
        if (stream != null) {
            endStream(stream, "the gateway opened another");
        }
        endedStreams.clear();
        onAssignment(assignment);
    }

    /** Returns whether this bidder's next offer would be {@code sequence} of {@code streamId}. */
    public boolean isNextOffer(long streamId, long sequence) {
        return stream != null
                && !stream.isFenced()
                && getActiveStreamId() == streamId
                && stream.retainedOffers.getNextSequence() == sequence;
    }

    /** Retains and publishes, as its next offer, one that the cell of an embedded bidder has funded itself. */
    public void retainOffer(ByteRange encodedOffer, long timeMillis) {
        Objects.requireNonNull(stream).retainedOffers.addEncodedOffer(encodedOffer, timeMillis);
    }

    /** Returns up to {@code candidateLimit} candidates for each impression of {@code body}, and makes no offer. */
    public List<Candidate> listCandidates(ByteRange body, int candidateLimit, long epochMillis) {
        return stream == null ? List.of() : stream.listCandidates(body, candidateLimit, epochMillis);
    }

    private void onAssignment(StreamAssignment assignment) {
        if (assignment.streamId() > highestStreamId) {
            highestStreamId = assignment.streamId();
            if (stream == null && !draining) {
                stream = new ActiveStream(
                        assignment,
                        node,
                        dialer.apply(assignment.gatewayAddress()),
                        wallet,
                        matcher,
                        pricing,
                        counters,
                        catalog,
                        ticker,
                        clock,
                        listener);
            } else {
                endedStreams.put(assignment.streamId(), new RetainedOffers(assignment.streamId()));
            }
        }
        sendStatus();
    }

    @Override
    public void onClosed(Connection connection) {
        wallet.onClosed(connection);
        leaderMonitor.onClosed(connection);
        witness.onClosed(connection);
        if (stream != null && connection.equals(stream.connection)) {
            endStream(stream, "the connection closed");
        } else if (stream != null) {
            stream.publisher.onClosed(connection);
        }
    }

    @Override
    public long poll() {
        boolean hasTicked = ticker.tryTick();
        if (stream != null) {
            stream.updateContactTime();
        }
        if (hasTicked) {
            counters.onTick(clock.getNanos());
            runTick();
        }
        long pricingNanos = stream == null ? Long.MAX_VALUE : stream.answerPricedBatches();
        boolean hasCopyBacklog = stream != null && stream.publisher.sendOffers();
        if (catalog.applyStep(clock) || hasCopyBacklog) {
            return 0;
        }
        return Math.min(pricingNanos, ticker.getNanosUntilTick(getTickIntervalNanos()));
    }

    private long getTickIntervalNanos() {
        if (stream == null || stream.isFenced()) {
            return Timeouts.TICK_NANOS;
        }
        boolean isIdle = isSteady
                && stream.retainedOffers.size() == 0
                && !stream.isSilent(HEARTBEAT_INTERVAL)
                && leaderMonitor.isLeaderReachable();
        return isIdle ? Ticker.IDLE_INTERVAL_NANOS : SERVING_TICK_INTERVAL_NANOS;
    }

    private void runTick() {
        if (stream != null && stream.isRecoveryDue(witness.awaitsOutcomes())) {
            endStream(stream, "its lease is fenced");
        } else if (stream != null && stream.isSilent(timeouts.streamTimeout())) {
            endStream(stream, "the gateway is silent");
        } else if (stream != null) {
            if (draining && ticker.hasElapsed(drainStartNanos, DRAIN_DELAY)) {
                stream.startLeaving();
            }
            stream.publisher.onTick();
            witness.redialBidders();
            if (stream.isReady()) {
                unreachableLeases.onServing(stream.assignment.leaseId());
            }
        }
        leaderMonitor.onTick(/* needsLeader= */ !draining && !warmingUp);
        // Without ended streams, a status only has to arrive within the wallet's timeout.
        long intervalNanos = endedStreams.isEmpty() && !witness.hasEndedCopies()
                ? timeouts.streamTimeout().toNanos() / 2
                : Timeouts.HEARTBEAT_NANOS;
        if (!isSteady && ticker.hasElapsed(lastStatusNanos, Duration.ofNanos(intervalNanos))) {
            sendStatus();
        }
    }

    /** While set, the wallet assigns no stream, but learns that this bidder's predecessor can no longer report. */
    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
        sendStatus();
    }

    /** Returns whether a leader has sent a {@link Message.OutageNotice} since this node's start. */
    public boolean hasOutageNotice() {
        return hasOutageNotice;
    }

    /** Returns whether this process has ever been in contact with a wallet leader. */
    public boolean hasFollowedLeader() {
        return wallet.getTerm() != 0;
    }

    /** Leaves the cell after {@link #DRAIN_DELAY} and the requests then in flight, and accepts no new stream. */
    public void startDrain() {
        draining = true;
        drainStartNanos = ticker.getRunningNanos();
        assignmentExpected = stream == null;
        sendStatus();
    }

    /** Returns whether the process can exit without losing the only copy of an offer. */
    public boolean isDrained() {
        return draining
                && (!assignmentExpected || ticker.hasElapsed(drainStartNanos, DRAIN_DELAY))
                && stream == null
                && endedStreams.isEmpty()
                && !witness.hasEndedCopies();
    }

    public boolean isReady() {
        return !draining && stream != null && stream.isReady() && !stream.isBlocked();
    }

    public BidderCounters getCounters() {
        return counters;
    }

    public long getCatalogVersion() {
        return catalog.getVersion();
    }

    public int getRetainedOfferCount() {
        return (stream == null ? 0 : stream.retainedOffers.size())
                + endedStreams.values().stream()
                        .distinct()
                        .mapToInt(RetainedOffers::size)
                        .sum();
    }

    /** Returns the number of other streams' offers that this bidder holds as a witness. */
    public int getWitnessedOfferCount() {
        return witness.countOffers();
    }

    private long getActiveStreamId() {
        return stream == null ? 0 : stream.retainedOffers.getStreamId();
    }

    private void endStream(ActiveStream ended, String cause) {
        long streamId = getActiveStreamId();
        Set<Long> streamIds = ended.retainedOffers.getStreamIds();
        stream = null;
        ended.close();
        witness.endCopies();
        streamIds.forEach(endedId -> endedStreams.put(endedId, ended.retainedOffers));
        if (!node.isEmbedded()) { // Its cell publishes the same event.
            listener.onEvent(Event.STREAM_ENDED, "streamId=%d: %s".formatted(streamId, cause));
        }
        if (!ended.hasAnswered() || ended.isSilent(timeouts.streamTimeout())) {
            unreachableLeases.recordFailure(ended.assignment.leaseId());
        }
        if (ended.isFenced()) {
            streamIds.forEach(endedId -> sendRecoveryReport(endedId, 0));
        }
        deferredRequests.forEach(request -> wallet.send(witness.createReport(request, node.incarnation())));
        deferredRequests.clear();
        sendStatus();
    }

    private void sendRecoveryReport(long streamId, int firstIndex) {
        isSteady = false;
        // A stream that is reported as empty must never start, even if its assignment arrives later.
        highestStreamId = Math.max(highestStreamId, streamId);
        wallet.send(endedStreams
                .computeIfAbsent(streamId, RetainedOffers::new)
                .getRecoveryReport(streamId, node.incarnation())
                .createPart(firstIndex));
    }

    private BidderPhase getPhase() {
        if (draining) {
            return BidderPhase.DRAINING;
        }
        if (warmingUp) {
            return BidderPhase.WARMING_UP;
        }
        // A blocked bidder counts as ready, so that the wallet can move it to a cell that can use it.
        return stream != null && stream.isReady() ? BidderPhase.READY : BidderPhase.STARTING;
    }

    private void sendStatus() {
        lastStatusNanos = ticker.getRunningNanos();
        var status = new BidderStatus(
                node,
                getPhase(),
                getActiveStreamId(),
                highestStreamId,
                List.copyOf(endedStreams.keySet()),
                witness.listEndedStreamIds(),
                unreachableLeases.listLeaseIds());
        isSteady = status.isSteady();
        wallet.send(status);
    }
}
