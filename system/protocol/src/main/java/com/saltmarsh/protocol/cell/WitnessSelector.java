package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the witnesses of a stream among the other bidders of its cell, each on a host of its own. */
final class WitnessSelector {
    /** Counts from an unanswered heartbeat, so a paused witness is known within 200 ms, and replaced within 300 ms. */
    private static final long SILENCE_TIMEOUT_NANOS = Timeouts.HEARTBEAT_NANOS;

    /** Like requests, copies go to the oldest bidders, so that few processes have to be warm. */
    private static final int STREAMS_PER_WITNESS = 16;

    private final List<BidderStream> streams;

    private final NodeInfo gateway;
    private final Ticker ticker;
    private final Comparator<BidderStream> preference;

    /** The strictest until the wallet has stated it. */
    private CopyFloor floor = CopyFloor.TWO_ZONES;

    WitnessSelector(List<BidderStream> streams, LeaseTerms terms, Ticker ticker) {
        this.ticker = ticker;
        this.streams = streams;

        this.gateway = terms.gateway();
        this.preference = Comparator.<BidderStream>comparingInt(
                        candidate -> gateway.rankSharedFailure(candidate.getBidder()))
                .thenComparing(candidate -> candidate.getSilenceNanos() > Timeouts.TICK_NANOS)
                .thenComparing(candidate -> candidate.state != BidderStream.State.READY)
                .thenComparingInt(WitnessSelector::rankByLoad);
    }

    /** Bidders with a pricer all serve. A shared witness would handle every copy, and its pause would stop them all. */
    private static int rankByLoad(BidderStream candidate) {
        return candidate.chain.witnessedStreamCount / (candidate.pricerName.isEmpty() ? STREAMS_PER_WITNESS : 1);
    }

    void setFloor(CopyFloor floor) {
        this.floor = floor;
    }

    /** An embedded bidder's policy never shrinks, because standalone bidders make safer use of fewer hosts. */
    boolean permitsBids(BidderStream stream, List<BidderStream> witnesses) {
        return meetsFloor(stream, witnesses)
                && (!stream.isEmbedded() || witnesses.size() == stream.chain.policy.witnessCount());
    }

    /** Returns whether every bid of {@code stream} meets the floor, whichever of {@code witnesses} acknowledge it. */
    private boolean meetsFloor(BidderStream stream, List<BidderStream> witnesses) {
        return floor.isMetBy(gateway, stream.getBidder())
                || witnesses.stream()
                                .filter(witness -> !floor.isMetBy(gateway, witness.getBidder()))
                                .count()
                        < Math.min(stream.chain.policy.ackCount(), witnesses.size());
    }

    /**
     * One retransmission on the gateway's link makes a witness silent. A bid therefore waits for fewer copies only if the
     * bidder finds that witness silent too. An embedded bidder keeps a silent witness that has no replacement until its stream ends.
     */
    List<BidderStream> selectWitnesses(BidderStream stream) {
        List<BidderStream> selected = selectWitnesses(stream, candidate -> isEligible(candidate, stream));
        WitnessPolicy policy = stream.chain.policy;
        if (selected.size() >= (stream.isEmbedded() ? policy.witnessCount() : policy.ackCount())) {
            return selected;
        }
        StreamWitnesses present = stream.chain.current.witnesses;
        // The other witnesses suffice, and standalone bidders with cold caches would lose requests at a high rate.
        boolean keepsStalled = stream.isEmbedded()
                && present.getMembers().stream()
                                .filter(member -> isEligible(member, stream))
                                .count()
                        >= policy.ackCount();
        return selectWitnesses(
                stream,
                candidate -> isEligible(candidate, stream)
                        || (canWitness(candidate, stream)
                                && (keepsStalled
                                        ? present.getMembers().contains(candidate)
                                        : present.isReachableFromBidder(candidate))));
    }

    /** Keeps the present witnesses that pass {@code filter} and are not slow, and adds others while there are too few. */
    private List<BidderStream> selectWitnesses(BidderStream stream, Predicate<BidderStream> filter) {
        int localLimit = computeLocalWitnessLimit(stream);
        List<BidderStream> members = stream.chain.current.witnesses.getMembers();
        List<BidderStream> selected = new ArrayList<>();
        Predicate<BidderStream> canAdd = candidate -> filter.test(candidate)
                && selected.stream().noneMatch(other -> isOnHost(candidate, other.getBidder()))
                && (!isLocal(candidate)
                        || selected.stream().filter(this::isLocal).count() < localLimit);
        for (BidderStream witness : members) {
            if (canAdd.test(witness) && !stream.chain.isSlowWitness(witness)) {
                selected.add(witness);
            }
        }
        while (selected.size() < stream.chain.policy.witnessCount()) {
            Optional<BidderStream> best = streams.stream()
                    .filter(canAdd)
                    .min(Comparator.comparing(stream.chain::isSlowWitness)
                            .thenComparing(candidate -> !members.contains(candidate))
                            .thenComparing(preference));
            if (best.isEmpty()) {
                break;
            }
            selected.add(best.get());
        }
        return selected;
    }

    /**
     * A local bidder gets fewer than {@code ackCount} local witnesses. Each bid then waits for a copy in another zone, and
     * the witnesses outside the gateway's zone suffice to close the stream. Unless the floor is two zones, there is no limit
     * while all of those are ineligible or slow.
     */
    private int computeLocalWitnessLimit(BidderStream stream) {
        boolean needsRemoteCopy = floor == CopyFloor.TWO_ZONES && isLocal(stream);
        return needsRemoteCopy || hasEligibleRemoteCandidate(stream)
                ? stream.chain.policy.ackCount() - 1
                : stream.chain.policy.witnessCount();
    }

    /** Makes all hosts eligible again once too few are left for the copies of a bid. */
    void retryHostsIfTooFew(BidderStream stream) {
        if (!stream.chain.unreachableHosts.isEmpty()
                && selectWitnesses(stream).size() < stream.chain.policy.ackCount()) {
            stream.chain.unreachableHosts.clear();
        }
    }

    /** Makes the hosts in other zones eligible again once all were found unreachable, because the stream needs one. */
    void retryRemoteHosts(BidderStream stream) {
        if (!stream.chain.unreachableHosts.isEmpty() && !hasEligibleRemoteCandidate(stream)) {
            findRemoteCandidates(stream)
                    .forEach(candidate -> stream.chain.isRetryingRemoteHosts |= stream.chain.unreachableHosts.remove(
                                    candidate.getBidder().hostId())
                            != null);
        }
    }

    /** Excludes those hosts again, because the replacement of a lost witness must not wait for the retry's timeout. */
    void cancelRemoteRetry(BidderStream stream) {
        if (stream.chain.isRetryingRemoteHosts && !stream.chain.switching) {
            stream.chain.isRetryingRemoteHosts = false;
            findRemoteCandidates(stream)
                    .forEach(candidate -> stream.chain.unreachableHosts.put(
                            candidate.getBidder().hostId(), ticker.getRunningNanos()));
        }
    }

    private boolean hasEligibleRemoteCandidate(BidderStream stream) {
        return findRemoteCandidates(stream).anyMatch(candidate -> isEligible(candidate, stream));
    }

    private Stream<BidderStream> findRemoteCandidates(BidderStream stream) {
        return streams.stream().filter(candidate -> candidate.isActive() && isRemoteCandidate(candidate, stream));
    }

    private boolean isRemoteCandidate(BidderStream candidate, BidderStream stream) {
        return providesRemoteCopy(candidate, stream) && !stream.chain.isSlowWitness(candidate);
    }

    boolean providesRemoteCopy(BidderStream witness, BidderStream stream) {
        return isLocal(stream) && !isLocal(witness);
    }

    /** Returns whether the bidder is in the gateway's zone or on its host. */
    private boolean isLocal(BidderStream stream) {
        return gateway.rankSharedFailure(stream.getBidder()) > 0;
    }

    /**
     * Returns whether {@code stream} may keep witnesses that it cannot reach, and so send no bid, because another stream bids with
     * its witnesses. A witness that leaves needs a successor, so that its drain ends.
     */
    boolean canStayIdle(BidderStream stream) {
        return !stream.isEmbedded()
                && !stream.chain.unreachableHosts.isEmpty()
                && stream.chain.current.witnesses.getMembers().stream().allMatch(BidderStream::isActive)
                && streams.stream().anyMatch(other -> !other.equals(stream) && canBidWithWitnesses(other));
    }

    private boolean canBidWithWitnesses(BidderStream stream) {
        StreamWitnesses witnesses = stream.chain.current.witnesses;
        return stream.state == BidderStream.State.READY
                && stream.getSilenceNanos() < SILENCE_TIMEOUT_NANOS
                && !isOnHost(stream, gateway)
                && witnesses.isConnected()
                && !witnesses.isBelowFloor
                && witnesses.getMembers().stream()
                                .filter(witness -> isEligible(witness, stream))
                                .count()
                        >= stream.chain.policy.ackCount();
    }

    boolean isEligible(BidderStream candidate, BidderStream stream) {
        return !isSilent(candidate, stream) && canWitness(candidate, stream);
    }

    private boolean canWitness(BidderStream candidate, BidderStream stream) {
        return candidate.isActive() && isOnUsableHost(candidate, stream);
    }

    private boolean isOnUsableHost(BidderStream candidate, BidderStream stream) {
        return !isOnHost(candidate, gateway)
                && !isOnHost(candidate, stream.getBidder())
                && !stream.chain.unreachableHosts.containsKey(
                        candidate.getBidder().hostId());
    }

    /** A bidder that fell silent together with its witnesses keeps them, because its gateway may be lost next. */
    private boolean isSilent(BidderStream witness, BidderStream stream) {
        return witness.getSilenceNanos() >= SILENCE_TIMEOUT_NANOS
                && ticker.getRunningNanos() - stream.lastContactNanos < witness.getSilenceNanos() - Timeouts.TICK_NANOS;
    }

    private static boolean isOnHost(BidderStream stream, NodeInfo node) {
        return stream.getBidder().hostId().equals(node.hostId());
    }
}
