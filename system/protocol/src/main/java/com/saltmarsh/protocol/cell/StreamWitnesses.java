package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The witnesses of one stream, which never change, and how far they have acknowledged it. Only {@code activeCount}
 * of them are active and get its offers. Another takes over, with the retained offers, when it would be faster. */
final class StreamWitnesses implements OfferCopies {
    /** Leaves time for a new connection, and for a witness to dial again. */
    private static final long LAG_TIMEOUT_NANOS = 500_000_000;

    /** A switch resends the retained offers, and wakes a cold process. */
    static final long MIN_SWITCH_GAIN_NANOS = 2_000_000;

    private static final long PROBE_DELAY_NANOS = 2 * Timeouts.TICK_NANOS;

    /** What one witness has acknowledged. Both sequences are -1 until it has reached the bidder. */
    private static final class Copy {
        long nextSequence = -1;
        long decidedSequence = -1;

        /** The witness has owed an acknowledgement of this sequence since {@link #expectedNanos}. */
        long expectedSequence;

        long expectedNanos;

        final BidderLatency delay = new BidderLatency();

        /** The delay is measured from {@link #sampleNanos} until {@link #nextSequence} reaches this. */
        long sampleSequence = -1;

        long sampleNanos;

        void startSample(long sequence, long nowNanos) {
            if (sampleSequence <= nextSequence) {
                sampleSequence = sequence;
                sampleNanos = nowNanos;
            }
        }

        long estimateDelayNanos(long nowNanos) {
            return Math.max(delay.getEstimateNanos(), getBacklogNanos(nowNanos));
        }

        long getBacklogNanos(long nowNanos) {
            return sampleSequence > nextSequence ? nowNanos - sampleNanos : 0;
        }
    }

    private record WaitingRequest(long sequence, PendingRequest request, long sinceNanos) {}

    /** Null for the first stream of a connection. */
    private final @Nullable BidderStream bidder;

    private final List<BidderStream> members;
    private final int ackCount;
    private final int activeCount;
    private final Copy[] copies;

    /** Scratch space of {@link #estimateDelayNanos}. */
    private final long[] delaysNanos;

    /** In the order of their sequences. */
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();

    private long receivedSequence;

    /** Offers below it may be sent. */
    private long witnessedSequence;

    private int activeMask;

    /** The wallet has committed that the stream never bids. */
    final boolean isIdle;

    /** While set, no offer may be sent, whichever witnesses have it. */
    boolean isBelowFloor;

    /** The witnesses that are silent toward the bidder too. */
    private int unreachableMask;

    StreamWitnesses(
            @Nullable BidderStream bidder,
            List<BidderStream> members,
            int ackCount,
            int activeCount,
            boolean isIdle,
            long runningNanos) {
        this.activeCount = activeCount;
        this.isIdle = isIdle;
        this.bidder = bidder;
        this.members = members;
        this.ackCount = ackCount;
        copies = new Copy[members.size()];
        delaysNanos = new long[members.size()];
        for (int index = 0; index < copies.length; index++) {
            copies[index] = new Copy();
            copies[index].expectedNanos = runningNanos;
        }
        witnessedSequence = findQuorumSequence(copy -> copy.nextSequence);
    }

    static StreamWitnesses createEmpty() {
        return new StreamWitnesses(null, List.of(), 0, 0, /* isIdle= */ false, 0);
    }

    List<BidderStream> getMembers() {
        return members;
    }

    int getAckCount() {
        return ackCount;
    }

    /** Returns whether enough witnesses can still acknowledge. */
    boolean hasQuorum() {
        int liveCount = 0;
        for (int index = 0; index < members.size(); index++) {
            liveCount += members.get(index).state == BidderStream.State.ENDED ? 0 : 1;
        }
        return liveCount >= ackCount;
    }

    /** Returns whether enough witnesses have reached the bidder. */
    boolean isConnected() {
        return witnessedSequence >= 0;
    }

    @Override
    public boolean canCopyOffers() {
        return hasQuorum() && isConnected() && !isBelowFloor;
    }

    @Override
    public boolean isBelowFloor() {
        return isBelowFloor;
    }

    @Override
    public boolean isWitnessed(long sequence) {
        return sequence < witnessedSequence && !isBelowFloor;
    }

    /** Returns the sequence below which enough witnesses have every outcome. */
    long findDecidedSequence() {
        return findQuorumSequence(copy -> copy.decidedSequence);
    }

    @Override
    public long estimateDelayNanos(long nowNanos) {
        int delayCount = 0;
        for (int index = 0; index < copies.length; index++) {
            if (isActive(index)) {
                delaysNanos[delayCount++] = copies[index].estimateDelayNanos(nowNanos);
            }
        }
        long delayNanos = findQuorumDelayNanos(delayCount);
        if (bidder == null || bidder.isEmbedded()) {
            return delayNanos;
        }
        for (int index = 0; index < copies.length; index++) {
            delaysNanos[index] = getStallNanos(members.get(index), nowNanos);
        }
        return Math.max(delayNanos, Math.max(getStallNanos(bidder, nowNanos), findQuorumDelayNanos(copies.length)));
    }

    private long findQuorumDelayNanos(int delayCount) {
        Arrays.sort(delaysNanos, 0, delayCount);
        return delayCount == 0 ? 0 : delaysNanos[ackCount - 1];
    }

    /** While the embedded bidder has the requests, only its copies show at once that a standalone bidder has stalled. */
    private static long getStallNanos(BidderStream standalone, long nowNanos) {
        StreamWitnesses witnesses = standalone.chain.embeddedWitnesses;
        return witnesses == null ? 0 : witnesses.getBacklogNanos(standalone, nowNanos);
    }

    /** Returns how long {@code witness} has owed an acknowledgement; 0 if it is no member. */
    long getBacklogNanos(BidderStream witness, long nowNanos) {
        int index = members.indexOf(witness);
        return index < 0 ? 0 : copies[index].getBacklogNanos(nowNanos);
    }

    void onTick() {
        for (Copy copy : copies) {
            copy.delay.onTick();
        }
        if (unreachableMask != 0 && !hasSilentMember()) {
            unreachableMask = 0;
        }
    }

    boolean needsProbe(long nowNanos) {
        return hasSilentMember()
                || (hasUnwitnessedOffers()
                        && Arrays.stream(copies).anyMatch(copy -> copy.getBacklogNanos(nowNanos) >= PROBE_DELAY_NANOS));
    }

    private boolean hasSilentMember() {
        return members.stream().anyMatch(member -> member.isActive() && member.getSilenceNanos() >= PROBE_DELAY_NANOS);
    }

    /** A witness that the bidder loses long after the gateway did has probably only ended its stream, so it stays reachable. */
    void setReachableMask(int indexMask) {
        int acceptedMask = unreachableMask;
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).getSilenceNanos() < LAG_TIMEOUT_NANOS) {
                acceptedMask |= 1 << index;
            }
        }
        unreachableMask = ~indexMask & acceptedMask;
    }

    /** Returns whether {@code witness} is a member that the bidder has not reported as silent. */
    boolean isReachableFromBidder(BidderStream witness) {
        int index = members.indexOf(witness);
        return index >= 0 && (unreachableMask & (1 << index)) == 0;
    }

    @Override
    public void onOffers(long endSequence, long nowNanos) {
        receivedSequence = endSequence;
        for (int index = 0; index < copies.length; index++) {
            if (isActive(index)) {
                copies[index].startSample(endSequence, nowNanos);
            }
        }
    }

    @Override
    public boolean hasUnwitnessedOffers() {
        return receivedSequence > witnessedSequence;
    }

    boolean hasStandby() {
        return activeCount < copies.length;
    }

    boolean hasEndedWitness() {
        return members.stream().anyMatch(member -> member.state == BidderStream.State.ENDED);
    }

    int getActiveMask() {
        return activeMask;
    }

    /** Activates the fastest witnesses, in place of any that are clearly slower. Returns whether that changed the mask. */
    boolean selectActiveWitnesses(long switchCostNanos, long nowNanos) {
        int newMask = 0;
        for (int count = 0; count < activeCount; count++) {
            int bestIndex = -1;
            long bestNanos = Long.MAX_VALUE;
            for (int index = 0; index < copies.length; index++) {
                long costNanos = estimateCostNanos(index, switchCostNanos, nowNanos);
                if ((newMask & (1 << index)) == 0 && costNanos < bestNanos) {
                    bestIndex = index;
                    bestNanos = costNanos;
                }
            }
            newMask |= 1 << bestIndex;
        }
        if (newMask == activeMask) {
            return false;
        }
        activeMask = newMask;
        onOffers(receivedSequence, nowNanos);
        return true;
    }

    private long estimateCostNanos(int index, long switchCostNanos, long nowNanos) {
        BidderStream witness = members.get(index);
        long delayNanos = witness.state == BidderStream.State.ENDED || copies[index].nextSequence < 0
                ? Long.MAX_VALUE / 2
                : Math.max(
                        copies[index].estimateDelayNanos(nowNanos),
                        Math.max(witness.getBacklogNanos(nowNanos), getStallNanos(witness, nowNanos)));
        return delayNanos + (isActive(index) ? 0 : MIN_SWITCH_GAIN_NANOS + switchCostNanos);
    }

    private boolean isActive(int index) {
        return (activeMask & (1 << index)) != 0;
    }

    @Override
    public void addWaitingRequest(long sequence, PendingRequest request, long nowNanos) {
        var waiting = new WaitingRequest(sequence, request, nowNanos);
        if (waitingRequests.isEmpty() || waitingRequests.getLast().sequence() < sequence) {
            waitingRequests.add(waiting);
            return;
        }
        // The request has waited for a grant.
        var laterRequests = new ArrayDeque<WaitingRequest>();
        while (!waitingRequests.isEmpty() && waitingRequests.getLast().sequence() > sequence) {
            laterRequests.addFirst(waitingRequests.removeLast());
        }
        waitingRequests.add(waiting);
        waitingRequests.addAll(laterRequests);
    }

    /**
     * Removes the oldest waiting requests while {@code remover} accepts them and the time that they have waited. That is
     * {@link Long#MAX_VALUE} if they can no longer be witnessed.
     */
    void removeWaitingRequests(long nowNanos, BiPredicate<PendingRequest, Long> remover) {
        while (!waitingRequests.isEmpty()
                && remover.test(
                        waitingRequests.element().request(),
                        hasQuorum() && !isIdle
                                ? nowNanos - waitingRequests.element().sinceNanos()
                                : Long.MAX_VALUE)) {
            waitingRequests.remove();
        }
    }

    /** Passes each request that need wait no longer to {@code continuation}. */
    void onAck(BidderStream witness, CopyAck ack, long nowNanos, Consumer<PendingRequest> continuation) {
        int index = members.indexOf(witness);
        if (index < 0) {
            return;
        }
        Copy acked = copies[index];
        if (acked.nextSequence < acked.sampleSequence && ack.nextSequence() >= acked.sampleSequence) {
            acked.delay.recordSample(nowNanos - acked.sampleNanos);
        }
        // A relayed acknowledgement can overtake a direct one.
        acked.nextSequence = Math.max(acked.nextSequence, ack.nextSequence());
        acked.decidedSequence = Math.max(acked.decidedSequence, ack.decidedSequence());
        witnessedSequence = findQuorumSequence(copy -> copy.nextSequence);
        while (!waitingRequests.isEmpty()
                && isWitnessed(waitingRequests.element().sequence())) {
            continuation.accept(waitingRequests.remove().request());
        }
    }

    /** Passes each witness that reaches the gateway, but apparently not {@code bidder}, to {@code listener}. */
    void checkLag(BidderStream bidder, long runningNanos, Consumer<BidderStream> listener) {
        for (int index = 0; index < copies.length; index++) {
            Copy copy = copies[index];
            if (copy.nextSequence >= copy.expectedSequence) {
                copy.expectedSequence = copy.sampleSequence;
                copy.expectedNanos = runningNanos;
            } else if (bidder.isReplyOverdue() || members.get(index).isReplyOverdue()) {
                // The delay is on a link of the gateway.
                copy.expectedNanos = runningNanos;
            } else if (Math.min(bidder.lastContactNanos, members.get(index).lastContactNanos) - copy.expectedNanos
                    >= LAG_TIMEOUT_NANOS) {
                listener.accept(members.get(index));
            }
        }
    }

    /** Returns the highest sequence that {@link #ackCount} copies have reached. */
    private long findQuorumSequence(ToLongFunction<Copy> getSequence) {
        long highestSequence = ackCount == 0 ? Long.MAX_VALUE : -1;
        for (Copy copy : copies) {
            long sequence = getSequence.applyAsLong(copy);
            int reachedCount = 0;
            for (Copy other : copies) {
                reachedCount += getSequence.applyAsLong(other) >= sequence ? 1 : 0;
            }
            if (reachedCount >= ackCount) {
                highestSequence = Math.max(highestSequence, sequence);
            }
        }
        return highestSequence;
    }
}
