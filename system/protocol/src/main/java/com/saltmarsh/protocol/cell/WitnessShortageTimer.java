package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Defers a successor whose bids would wait for too few copies, or for none outside the gateway's zone, while the gateway's own packet loss may be all that hides
 * a witness, while bidders are still joining the cell, or while another bidder can take the requests. A bidder that has
 * left defers nothing.
 */
final class WitnessShortageTimer {
    /** Leaves time for a bidder whose stream timed out to rejoin, or for the wallet to assign another. */
    private static final Duration SHORTAGE_TIMEOUT = Duration.ofSeconds(2);

    /** The wallet assigns a cell's bidders over several rounds of 50 ms, so one that has just joined predicts more. */
    private static final Duration JOIN_TIMEOUT = Duration.ofMillis(300);

    /** A reset connection looks like a crash, but its bidder rejoins within one of those rounds. */
    private static final Duration RESET_TIMEOUT = Duration.ofMillis(120);

    private final List<BidderStream> streams;
    private final WitnessSelector selector;
    private final int ackCount;
    private final Ticker ticker;

    /** Until when the bidder of each ended stream may rejoin, in running time. */
    private final Map<BidderStream, Long> rejoinDeadlines = new HashMap<>();

    private long lastJoinNanos;

    WitnessShortageTimer(List<BidderStream> streams, WitnessSelector selector, int ackCount, Ticker ticker) {
        this.streams = streams;
        this.selector = selector;
        this.ackCount = ackCount;
        this.ticker = ticker;
    }

    void onStreamAdded() {
        lastJoinNanos = ticker.getRunningNanos();
    }

    /** Precedes the change of the stream's state. */
    void onStreamEnded(BidderStream stream) {
        if (stream.bidder == null || stream.isReplyOverdue()) {
            rejoinDeadlines.put(stream, ticker.getRunningNanos() + SHORTAGE_TIMEOUT.toNanos());
        } else if (stream.isActive()) {
            rejoinDeadlines.put(stream, ticker.getRunningNanos() + RESET_TIMEOUT.toNanos());
        }
    }

    /** The bidders that need {@code stream} as a witness wait for its return. */
    void onRejoinStarted(BidderStream stream) {
        rejoinDeadlines.put(stream, ticker.getRunningNanos() + SHORTAGE_TIMEOUT.toNanos());
    }

    boolean isRejoining(BidderStream stream) {
        return rejoinDeadlines.containsKey(stream);
    }

    void removeExpiredStreams() {
        rejoinDeadlines.values().removeIf(deadlineNanos -> ticker.getRunningNanos() >= deadlineNanos);
    }

    /** Returns whether {@code stream} must not switch to {@code witnesses} yet. The first such call starts its timer. */
    boolean tryDeferSuccessor(BidderStream stream, List<BidderStream> witnesses) {
        StreamChain chain = stream.chain;
        int requiredCount = chain.permitsBids()
                ? Math.min(ackCount, chain.current.witnesses.getMembers().size())
                : ackCount;
        boolean hasTooFew = witnesses.size() < requiredCount;
        boolean staysIdle = hasTooFew && canStayIdle(stream);
        if (!(hasTooFew || losesRemoteCopy(stream, witnesses)) || !hasPotentialWitness(stream, witnesses, hasTooFew)) {
            chain.shortageStartNanos = null;
            return staysIdle;
        }
        if (chain.shortageStartNanos == null) {
            chain.shortageStartNanos = ticker.getRunningNanos();
        }
        return !ticker.hasElapsed(chain.shortageStartNanos, SHORTAGE_TIMEOUT) || staysIdle;
    }

    private boolean losesRemoteCopy(BidderStream stream, List<BidderStream> witnesses) {
        return !witnesses.isEmpty()
                && !selector.keepsRemoteCopy(stream, witnesses)
                && (!stream.chain.permitsBids()
                        || selector.keepsRemoteCopy(stream, stream.chain.current.witnesses.getMembers()));
    }

    /**
     * Returns whether {@code stream} can stay without a witness that it reaches, because the router then prefers another
     * stream. A witness that leaves needs a successor, so that its drain ends.
     */
    boolean canStayIdle(BidderStream stream) {
        return !stream.chain.unreachableHosts.isEmpty()
                && stream.chain.current.witnesses.getMembers().stream().allMatch(BidderStream::isActive)
                && streams.stream().anyMatch(other -> !other.equals(stream) && selector.canBidWithWitnesses(other));
    }

    /**
     * Returns whether {@code stream} bids without witnesses and has just failed to reach one, although another stream can
     * bid with witnesses. It must then end, because only a new stream can stay idle.
     */
    boolean mustRejoin(BidderStream stream) {
        return stream.chain.permitsBids()
                && stream.chain.current.witnesses.getMembers().isEmpty()
                && canStayIdle(stream);
    }

    private boolean hasPotentialWitness(BidderStream stream, List<BidderStream> witnesses, boolean acceptsLocal) {
        if (!stream.chain.permitsBids() && !ticker.hasElapsed(lastJoinNanos, JOIN_TIMEOUT)) {
            return true;
        }
        return Stream.concat(
                        streams.stream()
                                .filter(other -> other.isActive() || other.state == BidderStream.State.ASSIGNED),
                        rejoinDeadlines.keySet().stream())
                .filter(candidate ->
                        acceptsLocal || candidate.bidder == null || selector.isRemoteCandidate(candidate, stream))
                .anyMatch(candidate -> selector.isPotentialWitness(candidate, stream, witnesses));
    }
}
