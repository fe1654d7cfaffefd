package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the witnesses of a stream among the other bidders of its cell, each on a host of its own. */
final class WitnessSelector {
    /** Two heartbeats. A stream whose witnesses are paused then bids again within 300 ms. */
    private static final long SILENCE_TIMEOUT_NANOS = 2 * Timeouts.HEARTBEAT_NANOS;

    private final List<BidderStream> streams;
    private final int witnessCount;
    private final NodeInfo gateway;
    private final Comparator<BidderStream> preference;

    WitnessSelector(List<BidderStream> streams, LeaseTerms terms) {
        this.streams = streams;
        this.witnessCount = terms.witnesses().witnessCount();
        this.gateway = terms.gateway();
        this.preference = Comparator.<BidderStream>comparingInt(
                        candidate -> gateway.rankSharedFailure(candidate.getBidder()))
                .thenComparing(candidate -> candidate.state != BidderStream.State.READY)
                .thenComparingInt(candidate -> candidate.chain.witnessedStreamCount);
    }

    /** Keeps the present witnesses that are still eligible, and adds others while there are too few. */
    List<BidderStream> selectWitnesses(BidderStream stream) {
        List<BidderStream> selected = new ArrayList<>(stream.chain.current.witnesses.getMembers());
        selected.removeIf(witness -> !isEligible(witness, stream));
        while (selected.size() < witnessCount) {
            Optional<BidderStream> best = streams.stream()
                    .filter(candidate -> isEligible(candidate, stream)
                            && selected.stream().noneMatch(other -> isOnHost(candidate, other.getBidder())))
                    .min(preference);
            if (best.isEmpty()) {
                break;
            }
            selected.add(best.get());
        }
        return selected;
    }

    /** Silence is measured against the stream's own bidder, so a stream keeps its witnesses while it is silent itself. */
    boolean isEligible(BidderStream candidate, BidderStream stream) {
        return candidate.isActive()
                && stream.lastContactNanos - candidate.lastContactNanos < SILENCE_TIMEOUT_NANOS
                && !isOnHost(candidate, gateway)
                && !isOnHost(candidate, stream.getBidder())
                && !stream.chain.unreachableHosts.containsKey(
                        candidate.getBidder().hostId());
    }

    private static boolean isOnHost(BidderStream stream, NodeInfo node) {
        return stream.getBidder().hostId().equals(node.hostId());
    }
}
