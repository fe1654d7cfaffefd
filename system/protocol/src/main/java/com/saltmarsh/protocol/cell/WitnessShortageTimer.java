package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Defers a successor whose bids would wait for too few copies, while the gateway's own packet loss may be all that hides
 * a witness. A bidder that has crashed or left defers nothing.
 */
final class WitnessShortageTimer {
    /** Leaves time for a bidder whose stream timed out to rejoin, or for the wallet to assign another. */
    private static final Duration SHORTAGE_TIMEOUT = Duration.ofSeconds(2);

    private final List<BidderStream> streams;
    private final WitnessSelector selector;
    private final int ackCount;
    private final Ticker ticker;

    /** When each stream ended that was silent then, or had never connected. */
    private final Map<BidderStream, Long> timedOutStreams = new HashMap<>();

    WitnessShortageTimer(List<BidderStream> streams, WitnessSelector selector, int ackCount, Ticker ticker) {
        this.streams = streams;
        this.selector = selector;
        this.ackCount = ackCount;
        this.ticker = ticker;
    }

    void onStreamEnded(BidderStream stream) {
        if (stream.bidder == null || stream.isReplyOverdue()) {
            timedOutStreams.put(stream, ticker.getRunningNanos());
        }
    }

    void removeExpiredStreams() {
        timedOutStreams.values().removeIf(endNanos -> ticker.hasElapsed(endNanos, SHORTAGE_TIMEOUT));
    }

    /** Returns whether {@code stream} must not switch to {@code witnesses} yet. The first such call starts its timer. */
    boolean tryDeferSuccessor(BidderStream stream, List<BidderStream> witnesses) {
        StreamChain chain = stream.chain;
        int requiredCount = chain.permitsBids()
                ? Math.min(ackCount, chain.current.witnesses.getMembers().size())
                : ackCount;
        if (witnesses.size() >= requiredCount || !hasPotentialWitness(stream, witnesses)) {
            chain.shortageStartNanos = null;
            return false;
        }
        if (chain.shortageStartNanos == null) {
            chain.shortageStartNanos = ticker.getRunningNanos();
        }
        return !ticker.hasElapsed(chain.shortageStartNanos, SHORTAGE_TIMEOUT);
    }

    private boolean hasPotentialWitness(BidderStream stream, List<BidderStream> witnesses) {
        return Stream.concat(
                        streams.stream()
                                .filter(other -> other.isActive() || other.state == BidderStream.State.ASSIGNED),
                        timedOutStreams.keySet().stream())
                .anyMatch(candidate -> selector.isPotentialWitness(candidate, stream, witnesses));
    }
}
