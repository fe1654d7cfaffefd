package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** The witnesses of one stream, which never change, and how far they have acknowledged it. */
final class StreamWitnesses {
    /** Leaves time for a new connection, and for a witness to dial again. */
    private static final long LAG_TIMEOUT_NANOS = 500_000_000;

    /** What one witness has acknowledged. Both sequences are -1 until it has reached the bidder. */
    private static final class Copy {
        long nextSequence = -1;
        long decidedSequence = -1;

        /** The witness has owed an acknowledgement of this sequence since {@link #expectedNanos}. */
        long expectedSequence;

        long expectedNanos;
    }

    private record WaitingRequest(long sequence, PendingRequest request, long sinceNanos) {}

    private final List<BidderStream> members;
    private final int ackCount;
    private final Copy[] copies;
    private final BidderLatency delay = new BidderLatency();
    private final PriorityQueue<WaitingRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(WaitingRequest::sequence));
    private long receivedSequence;

    /** Offers below it may be sent. */
    private long witnessedSequence;

    /** The delay is measured from {@link #sampleNanos} until {@link #witnessedSequence} reaches this. */
    private long sampleSequence;

    private long sampleNanos;

    StreamWitnesses(List<BidderStream> members, int ackCount, long runningNanos) {
        this.members = members;
        this.ackCount = ackCount;
        copies = new Copy[members.size()];
        for (int index = 0; index < copies.length; index++) {
            copies[index] = new Copy();
            copies[index].expectedNanos = runningNanos;
        }
        witnessedSequence = findQuorumSequence(copy -> copy.nextSequence);
    }

    static StreamWitnesses createEmpty() {
        return new StreamWitnesses(List.of(), 0, 0);
    }

    List<BidderStream> getMembers() {
        return members;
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

    boolean isWitnessed(long sequence) {
        return sequence < witnessedSequence;
    }

    /** Returns the sequence below which enough witnesses have every outcome. */
    long findDecidedSequence() {
        return findQuorumSequence(copy -> copy.decidedSequence);
    }

    /** Returns how long a bid waits for the witnesses after its offer has arrived. */
    long estimateDelayNanos(long nowNanos) {
        return Math.max(delay.getEstimateNanos(), sampleSequence > witnessedSequence ? nowNanos - sampleNanos : 0);
    }

    void onTick() {
        delay.onTick();
    }

    /** The gateway has received the offers below {@code endSequence}. */
    void onOffers(long endSequence, long nowNanos) {
        receivedSequence = endSequence;
        if (sampleSequence <= witnessedSequence) {
            sampleSequence = endSequence;
            sampleNanos = nowNanos;
        }
    }

    /** {@link #onAck} passes {@code request} on once the offer {@code sequence} is witnessed. */
    void addWaitingRequest(long sequence, PendingRequest request, long nowNanos) {
        waitingRequests.add(new WaitingRequest(sequence, request, nowNanos));
    }

    /** Removes the oldest waiting requests while {@code remover} accepts them and the time that they have waited. */
    void removeWaitingRequests(long nowNanos, BiPredicate<PendingRequest, Long> remover) {
        while (!waitingRequests.isEmpty()
                && remover.test(
                        waitingRequests.element().request(),
                        nowNanos - waitingRequests.element().sinceNanos())) {
            waitingRequests.remove();
        }
    }

    /** Passes each request that need wait no longer to {@code continuation}. */
    void onAck(BidderStream witness, CopyAck ack, long nowNanos, Consumer<PendingRequest> continuation) {
        int index = members.indexOf(witness);
        if (index < 0) {
            return;
        }
        copies[index].nextSequence = ack.nextSequence();
        copies[index].decidedSequence = ack.decidedSequence();
        long sequence = findQuorumSequence(copy -> copy.nextSequence);
        if (witnessedSequence < sampleSequence && sequence >= sampleSequence) {
            delay.recordSample(nowNanos - sampleNanos);
        }
        witnessedSequence = sequence;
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
                copy.expectedSequence = receivedSequence;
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
