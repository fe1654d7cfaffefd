package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of one connection. A successor continues its predecessor's sequence numbers, so outcomes and
 * releases name no stream.
 */
final class StreamChain {
    /** The streams whose close is not committed, oldest first. */
    final List<OfferStream> openStreams = new ArrayList<>();

    final WitnessPolicy policy;

    /** The stream of the next offer. */
    OfferStream current;

    /** A committed stream that the bidder has not switched to. */
    @Nullable
    OfferStream successor;

    /** The bidder was told to switch to {@link #successor}, which can therefore no longer be abandoned. */
    boolean switching;

    /** The witnesses that the report in flight asks for. */
    @Nullable
    List<BidderStream> requestedWitnesses;

    /** That report asks for an idle successor, because no witnesses meet the floor. */
    boolean requestsIdleSuccessor;

    /** Since when a successor has been deferred for a witness that may be joining, in the gateway's running time. */
    @Nullable
    Long joinWaitStartNanos;

    /** When each host was found unable to copy from this bidder, in the gateway's running time. */
    final Map<String, Long> unreachableHosts = new HashMap<>();

    /** Hosts in other zones have left {@link #unreachableHosts} early, and the bidder has not switched since. */
    boolean isRetryingRemoteHosts;

    /** One for each present or former witness that held this bidder's copy outside the gateway's zone. */
    final Map<BidderStream, SlowWitnessDetector> slowWitnessDetectors = new LinkedHashMap<>();

    /** The number of other bidders' open streams that this bidder is a witness of. */
    int witnessedStreamCount;

    /** The witnesses of the embedded bidder's newest open stream that this bidder is one of. */
    @Nullable
    StreamWitnesses embeddedWitnesses;

    private boolean permitsBids;
    private long bidderDecidedSequence;

    StreamChain(long firstStreamId, LeaseLog log, WitnessPolicy policy) {
        this.policy = policy;
        current = new OfferStream(firstStreamId, log, StreamWitnesses.createEmpty());
        openStreams.add(current);
        permitsBids = policy.witnessCount() == 0;
    }

    /** Under a lease with witnesses the first stream must not bid, because a fence closes it without a report. */
    boolean permitsBids() {
        return permitsBids;
    }

    /** Returns the witnesses of the offers for a request that is dispatched now. */
    OfferCopies getNextCopies() {
        return (switching && successor != null ? successor : current).witnesses;
    }

    /** Returns the witnesses of an offer that arrives now. */
    OfferCopies getCurrentCopies() {
        return current.witnesses;
    }

    /** Returns whether no successor is needed, requested or waiting for its predecessor's close. */
    boolean isSteady() {
        return openStreams.size() == 1 && current.witnesses.hasQuorum();
    }

    void onTick() {
        current.witnesses.onTick();
    }

    boolean isSlowWitness(BidderStream witness) {
        SlowWitnessDetector detector = slowWitnessDetectors.get(witness);
        return detector != null && detector.isSlow();
    }

    void addSuccessor(OfferStream stream) {
        successor = stream;
        openStreams.add(stream);
    }

    void abandonSuccessor() {
        Objects.requireNonNull(successor).replaced = true;
        successor = null;
    }

    /** Returns false if no such switch was asked for. */
    boolean trySwitch(StreamSwitched switched) {
        if (!switching || successor == null || successor.id != switched.streamId()) {
            return false;
        }
        current.replaced = true;
        current = successor;
        current.unreported.skipOffers(switched.firstSequence());
        successor = null;
        switching = false;
        isRetryingRemoteHosts = false;
        permitsBids = true;
        return true;
    }

    /** The bidder has the outcomes below {@code sequence}. */
    void onDecided(long sequence) {
        bidderDecidedSequence = sequence;
        acknowledgeOutcomes();
    }

    void acknowledgeOutcomes() {
        for (int index = 0; index < openStreams.size(); index++) {
            openStreams.get(index).acknowledgeOutcomes(bidderDecidedSequence);
        }
    }

    /** A release covers all lower sequences, so it follows the oldest open stream. */
    long advanceReleasedSequence() {
        return openStreams.getFirst().unreported.advanceReleasedSequence();
    }

    long countRetainedOffers() {
        long offerCount = 0;
        for (int index = 0; index < openStreams.size(); index++) {
            offerCount += openStreams.get(index).unreported.countRetainedOffers();
        }
        return offerCount;
    }

    boolean hasUndecidedOffers() {
        return openStreams.stream().anyMatch(stream -> stream.undecidedOfferCount > 0);
    }
}
