package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.message.CellMessage.SuccessorRequest;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.message.WitnessMessage.ActiveWitnesses;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.RelayedAck;
import com.saltmarsh.protocol.message.WitnessMessage.StartCopy;
import com.saltmarsh.protocol.message.WitnessMessage.StopCopy;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessProbe;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.WitnessPolicy;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Keeps the streams of one lease supplied with witnesses. To change them, a report asks for a successor stream. Its
 * witnesses then connect, the bidder switches, and a later report closes the predecessor. See journal/witnesses.md.
 */
final class WitnessTable {
    private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(5);

    /** The wallet assigns a cell's bidders over several rounds of 50 ms, so the first one is usually followed by others. */
    private static final Duration JOIN_TIMEOUT = Duration.ofMillis(300);

    /** A reset connection looks like a crash, but its bidder rejoins within two of those rounds. */
    private static final Duration REJOIN_TIMEOUT = Duration.ofMillis(120);

    private final List<BidderStream> streams;
    private final LeaseTerms terms;
    private final WitnessSelector selector;
    private final long deadlineNanos;
    private final LeaseLog log;
    private final Clock clock;
    private final Ticker ticker;
    private final Consumer<PendingRequest> continuation;

    /** The connection of each open successor stream. */
    private final Long2ObjectOpenHashMap<BidderStream> bySuccessorId = new Long2ObjectOpenHashMap<>();

    private boolean needsEmbeddedStream;
    private boolean isEmbeddedStreamRequested;

    /** {@code continuation} gets each request that waited for its witnesses. */
    WitnessTable(
            List<BidderStream> streams,
            LeaseTerms terms,
            long deadlineNanos,
            LeaseLog log,
            Clock clock,
            Ticker ticker,
            Consumer<PendingRequest> continuation) {
        this.streams = streams;
        this.terms = terms;
        this.selector = new WitnessSelector(streams, terms, ticker);
        this.deadlineNanos = deadlineNanos;
        this.log = log;
        this.clock = clock;
        this.ticker = ticker;
        this.continuation = continuation;
    }

    WitnessPolicy getPolicy(boolean isEmbedded) {
        return terms.getWitnessPolicy(isEmbedded);
    }

    void onAck(BidderStream witness, CopyAck ack) {
        BidderStream stream = bySuccessorId.get(ack.streamId());
        if (stream == null) {
            return;
        }
        for (OfferStream offerStream : stream.chain.openStreams) {
            if (offerStream.id == ack.streamId()) {
                offerStream.witnesses.onAck(witness, ack, clock.getNanos(), continuation);
            }
        }
        stream.chain.acknowledgeOutcomes();
        switchIfConnected(stream);
    }

    void onRelayedAck(BidderStream stream, RelayedAck relayed) {
        for (OfferStream offerStream : stream.chain.openStreams) {
            List<BidderStream> members = offerStream.witnesses.getMembers();
            if (offerStream.id == relayed.ack().streamId() && relayed.witnessIndex() < members.size()) {
                onAck(members.get(relayed.witnessIndex()), relayed.ack());
            }
        }
    }

    /** A higher floor also stops the offers that are waiting for their witnesses. */
    void setFloor(CopyFloor floor) {
        selector.setFloor(floor);
        streams.stream().filter(stream -> stream.bidder != null).forEach(this::applyFloor);
    }

    /** Must follow each new stream of a connected bidder, before its first offer. */
    void applyFloor(BidderStream stream) {
        for (OfferStream offerStream : stream.chain.openStreams) {
            StreamWitnesses witnesses = offerStream.witnesses;
            witnesses.isBelowFloor = witnesses.isIdle || !selector.permitsBids(stream, witnesses.getMembers());
        }
    }

    /** Returns whether an offer, present or future, depends on the acknowledgements of {@code witness}. */
    boolean isNeeded(BidderStream witness) {
        return streams.stream()
                .anyMatch(stream -> stream.chain.openStreams.stream()
                        .anyMatch(offerStream ->
                                offerStream.witnesses.getMembers().contains(witness)
                                        && (offerStream.undecidedOfferCount > 0
                                                || (!offerStream.replaced
                                                        && (stream.isActive() || stream.getDispatchCount() > 0)))));
    }

    /** Returns the number of ready standalone bidders whose bids wait for fewer witnesses than the policy asks for. */
    int countDegradedStreams() {
        return (int) streams.stream()
                .filter(stream -> stream.state == BidderStream.State.READY
                        && !stream.isEmbedded()
                        && stream.chain.current.witnesses.getAckCount() < stream.chain.policy.ackCount())
                .count();
    }

    /** Finds the witnesses that cannot reach their bidder, and abandons each successor that has lost a witness. */
    void checkWitnesses() {
        for (BidderStream stream : streams) {
            if (!stream.isActive()) {
                continue;
            }
            StreamChain chain = stream.chain;
            boolean isSettled = chain.permitsBids()
                    && chain.current.witnesses.hasQuorum()
                    && hasEligibleWitnesses(stream, chain.current);
            // A host is tried again only while no successor is awaited, so that a search for reachable hosts ends.
            if (isSettled || selector.canStayIdle(stream)) {
                chain.unreachableHosts.values().removeIf(nanos -> ticker.hasElapsed(nanos, UNREACHABLE_TIMEOUT));
            }
            if (isSettled) {
                selector.retryRemoteHosts(stream);
                selector.retryHostsIfTooFew(stream);
            } else {
                selector.cancelRemoteRetry(stream);
            }
            checkLag(stream, chain.current);
            detectSlowWitnesses(stream);
            if (chain.current.witnesses.needsProbe(ticker.getDueNanos())) {
                stream.send(new WitnessProbe(chain.current.id));
            }
            OfferStream successor = chain.successor;
            if (successor != null && !chain.switching) {
                checkLag(stream, successor);
                if (mustSwitchUnconnected(stream, successor)) {
                    startSwitch(stream, successor);
                } else if (!hasEligibleWitnesses(stream, successor)
                        && !selector.selectWitnesses(stream).containsAll(successor.witnesses.getMembers())) {
                    chain.abandonSuccessor();
                }
            }
        }
    }

    /**
     * Moves streams from late witnesses to standby ones, and requests to other streams if {@code remover} accepts them; see
     * {@link StreamWitnesses#removeWaitingRequests}. Returns the delay until the next call. Streams without an unwitnessed
     * offer are visited only if {@code includeIdle}.
     */
    long bypassLateWitnesses(
            boolean includeIdle, long switchCostNanos, BiPredicate<PendingRequest, Long> remover, long nowNanos) {
        long delayNanos = Long.MAX_VALUE;
        for (int index = 0; index < streams.size(); index++) {
            BidderStream stream = streams.get(index);
            for (OfferStream offerStream : stream.chain.openStreams) {
                StreamWitnesses witnesses = offerStream.witnesses;
                witnesses.removeWaitingRequests(nowNanos, remover);
                if (witnesses.hasUnwitnessedOffers() || (includeIdle && witnesses.hasEndedWitness())) {
                    if (witnesses.hasStandby()) {
                        updateActiveWitnesses(stream, offerStream, switchCostNanos, nowNanos);
                    }
                    delayNanos = StreamWitnesses.MIN_SWITCH_GAIN_NANOS;
                }
            }
        }
        return delayNanos;
    }

    private static void updateActiveWitnesses(
            BidderStream stream, OfferStream offerStream, long switchCostNanos, long nowNanos) {
        if (offerStream.witnesses.selectActiveWitnesses(switchCostNanos, nowNanos)) {
            stream.send(new ActiveWitnesses(offerStream.id, offerStream.witnesses.getActiveMask()));
        }
    }

    /**
     * Returns a request for each stream whose witnesses are lost, leaving, lagging or too few. A successor that may not bid
     * is idle, so that the loss of its host or zone leaves no money in doubt.
     */
    List<SuccessorRequest> requestSuccessors() {
        List<SuccessorRequest> requests = new ArrayList<>();
        for (BidderStream stream : streams) {
            StreamChain chain = stream.chain;
            if (!stream.isActive() || chain.successor != null || chain.policy.witnessCount() == 0) {
                continue;
            }
            List<BidderStream> witnesses = selector.selectWitnesses(stream);
            int presentAckCount = chain.permitsBids() ? chain.current.witnesses.getAckCount() : chain.policy.ackCount();
            if (witnesses.size() < presentAckCount && selector.canStayIdle(stream)) {
                continue;
            }
            boolean isIdle = !selector.permitsBids(stream, witnesses);
            if (tryAwaitJoin(chain, !isIdle && witnesses.size() < presentAckCount)) {
                continue;
            }
            if (isIdle) {
                witnesses = List.of();
            }
            if (!chain.permitsBids()
                    || !witnesses.equals(chain.current.witnesses.getMembers())
                    || isIdle != chain.current.witnesses.isIdle) {
                chain.requestsIdleSuccessor = isIdle;
                chain.requestedWitnesses = witnesses;
                witnesses.forEach(witness -> witness.chain.witnessedStreamCount++);
                requests.add(new SuccessorRequest(
                        chain.current.id,
                        witnesses.stream()
                                .map(witness -> witness.chain.current.id)
                                .toList(),
                        isIdle));
            }
        }
        isEmbeddedStreamRequested = needsEmbeddedStream;
        if (needsEmbeddedStream) {
            requests.add(new SuccessorRequest(log.getLeaseId(), List.of(), /* isIdle= */ true));
        }
        return requests;
    }

    /** While set, each report asks for the first stream of the embedded bidder. */
    void setNeedsEmbeddedStream(boolean needsEmbeddedStream) {
        this.needsEmbeddedStream = needsEmbeddedStream;
    }

    /** Returns the stream that the latest answered report has opened for the embedded bidder, or 0. */
    long findEmbeddedStreamId(List<Long> successorIds) {
        return isEmbeddedStreamRequested && !successorIds.isEmpty() ? successorIds.getLast() : 0;
    }

    /**
     * Returns whether a successor that would bid with too few witnesses is deferred, because a healthy cluster may be about to
     * supply one. The first such call starts the timeout. The floor does not depend on it.
     */
    private boolean tryAwaitJoin(StreamChain chain, boolean lacksWitnesses) {
        if (!lacksWitnesses || (chain.permitsBids() && !chain.current.witnesses.hasEndedWitness())) {
            chain.joinWaitStartNanos = null;
            return false;
        }
        if (chain.joinWaitStartNanos == null) {
            chain.joinWaitStartNanos = ticker.getRunningNanos();
        }
        return !ticker.hasElapsed(chain.joinWaitStartNanos, chain.permitsBids() ? REJOIN_TIMEOUT : JOIN_TIMEOUT);
    }

    /** Starts the successors that {@link #requestSuccessors} asked for. A fenced lease gets none. */
    void startSuccessors(List<Long> successorIds) {
        Iterator<Long> ids = successorIds.iterator();
        for (BidderStream stream : streams) {
            List<BidderStream> members = stream.chain.requestedWitnesses;
            stream.chain.requestedWitnesses = null;
            if (members != null && ids.hasNext()) {
                long streamId = ids.next();
                int ackCount = stream.chain.policy.shrinkTo(members.size()).ackCount();
                // An embedded bidder has most of its cell's traffic, whose retained offers a standby would take too
                // long to copy.
                var witnesses = new StreamWitnesses(
                        stream,
                        members,
                        ackCount,
                        stream.isEmbedded() ? members.size() : ackCount,
                        stream.chain.requestsIdleSuccessor,
                        ticker.getRunningNanos());
                if (stream.isEmbedded()) {
                    members.forEach(member -> member.chain.embeddedWitnesses = witnesses);
                }
                stream.chain.addSuccessor(new OfferStream(streamId, log, witnesses));
                applyFloor(stream);
                bySuccessorId.put(streamId, stream);
                for (int index = 0; index < members.size(); index++) {
                    members.get(index)
                            .send(new StartCopy(
                                    streamId,
                                    index,
                                    stream.getBidder().peerAddress(),
                                    stream.getBidder().incarnation(),
                                    stream.isEmbedded()));
                }
                switchIfConnected(stream);
            }
        }
    }

    /** Forgets the streams whose close is now committed, and lets their witnesses do so. */
    void removeClosedStreams() {
        for (BidderStream stream : streams) {
            stream.chain.openStreams.stream()
                    .filter(offerStream -> offerStream.closing)
                    .forEach(this::stopCopies);
            stream.chain.openStreams.removeIf(offerStream -> offerStream.closing);
        }
        streams.removeIf(stream -> stream.chain.openStreams.isEmpty());
    }

    private void stopCopies(OfferStream offerStream) {
        bySuccessorId.remove(offerStream.id);
        for (BidderStream witness : offerStream.witnesses.getMembers()) {
            witness.chain.witnessedStreamCount--;
            if (offerStream.witnesses.equals(witness.chain.embeddedWitnesses)) {
                witness.chain.embeddedWitnesses = null;
            }
            witness.send(new StopCopy(offerStream.id));
        }
    }

    private void switchIfConnected(BidderStream stream) {
        OfferStream successor = stream.chain.successor;
        if (successor != null && !stream.chain.switching && successor.witnesses.isConnected() && stream.isActive()) {
            startSwitch(stream, successor);
        }
    }

    /**
     * Returns whether {@code stream} has no witnesses and cannot reach those of {@code successor}, while another stream can take
     * the requests. After the switch it sends no bid, and those witnesses can close it if it is lost with its gateway.
     */
    private boolean mustSwitchUnconnected(BidderStream stream, OfferStream successor) {
        return stream.chain.permitsBids()
                && stream.chain.current.witnesses.getMembers().isEmpty()
                && selector.canStayIdle(stream)
                && successor.witnesses.getMembers().stream().allMatch(BidderStream::isActive);
    }

    private void startSwitch(BidderStream stream, OfferStream successor) {
        if (stream.hasOpenBatch()) {
            // Its requests were routed for the present witnesses, and the successor may be idle.
            stream.sendBatch(clock.getNanos());
        }
        stream.chain.switching = true;
        updateActiveWitnesses(stream, successor, 0, clock.getNanos());
        stream.send(new StreamSwitch(successor.id));
    }

    private void checkLag(BidderStream stream, OfferStream offerStream) {
        long runningNanos = ticker.getRunningNanos();
        offerStream.witnesses.checkLag(
                stream,
                runningNanos,
                witness -> stream.chain.unreachableHosts.put(witness.getBidder().hostId(), runningNanos));
    }

    private void detectSlowWitnesses(BidderStream stream) {
        StreamChain chain = stream.chain;
        for (BidderStream witness : chain.current.witnesses.getMembers()) {
            if (selector.providesRemoteCopy(witness, stream)) {
                chain.slowWitnessDetectors.computeIfAbsent(witness, _ -> new SlowWitnessDetector());
            }
        }
        chain.slowWitnessDetectors.keySet().removeIf(witness -> !witness.isActive());
        // A pause of the gateway does not count against a witness.
        long dueNanos = ticker.getDueNanos();
        chain.slowWitnessDetectors.forEach((witness, detector) -> {
            if (chain.current.witnesses.getMembers().contains(witness)) {
                detector.isRelayed = !detector.isSlow() && chain.current.witnesses.isReachableFromBidder(witness);
            } else if (!witness.hasUnansweredBatch()) {
                detector.isRelayed = false;
            }
            detector.onTick(Math.max(
                            detector.isRelayed ? 0 : witness.getBacklogNanos(dueNanos),
                            chain.current.witnesses.getBacklogNanos(witness, dueNanos))
                    - deadlineNanos);
            // Regular heartbeats can stay in phase with periodic stalls, and so miss them.
            if (detector.isSuspect() && !witness.hasUnansweredBatch()) {
                witness.sendBatch(clock.getNanos());
            }
        });
    }

    private boolean hasEligibleWitnesses(BidderStream stream, OfferStream offerStream) {
        return offerStream.witnesses.getMembers().stream().allMatch(witness -> selector.isEligible(witness, stream));
    }
}
