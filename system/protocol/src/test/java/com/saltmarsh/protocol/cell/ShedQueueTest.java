package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShedQueueTest {
    private static final long CUTOFF_NANOS = 9_000_000;

    private final ShedQueue queue = new ShedQueue();
    private final List<Integer> answeredIndexes = new ArrayList<>();

    @Test
    void answersTwoCallersPerPollInArrivalOrder() {
        addCallers(5);
        assertThat(answeredIndexes).isEmpty();

        queue.sendNextNoBids(0, 0);
        assertThat(answeredIndexes).containsExactly(0, 1);

        queue.sendAllNoBids();
        assertThat(answeredIndexes).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void answersOneCallerForTwoAdmittedRequests() {
        addCallers(100);

        queue.sendNextNoBids(32, 0);

        assertThat(answeredIndexes).hasSize(16);
    }

    @Test
    void answersTheOldestCallerWhenFull() {
        addCallers(ShedQueue.MAX_SIZE + 1);

        assertThat(answeredIndexes).containsExactly(0);
        assertThat(queue.size()).isEqualTo(ShedQueue.MAX_SIZE);
    }

    @Test
    void answersEveryOverloadedCallerOfABurstAtItsCutoff() {
        addCallers(100);
        queue.addRequest(new RecordingCaller(100, answeredIndexes), CUTOFF_NANOS + 1, 1);

        queue.sendNextNoBids(0, CUTOFF_NANOS);

        assertThat(answeredIndexes).hasSize(100).isSorted();
        assertThat(queue.size()).isEqualTo(1);
    }

    @Test
    void keepsTheRateLimitPastTheCutoffUntilASaturatedQueueIsEmpty() {
        addCallers(100);
        long nowNanos = ShedQueue.MAX_BURST_NANOS;
        queue.sendNextNoBids(0, nowNanos);
        assertThat(answeredIndexes).hasSize(2);

        queue.sendAllNoBids();
        for (int index = 0; index < 100; index++) {
            queue.addRequest(new RecordingCaller(index, answeredIndexes), nowNanos + CUTOFF_NANOS, nowNanos);
        }
        queue.sendNextNoBids(0, nowNanos + CUTOFF_NANOS);
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void expiredRequestsKeepTheRateLimitAndDelayNoOverloadedCaller() {
        List<Integer> timedOutIndexes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            queue.addRequest(new RecordingCaller(index, timedOutIndexes), 0, 0);
        }
        addCallers(3);

        queue.sendNextNoBids(0, CUTOFF_NANOS);

        assertThat(timedOutIndexes).containsExactly(-1, -2);
        assertThat(answeredIndexes).containsExactly(0, 1, 2);
    }

    @Test
    void sendsNoBidOnceIfItsConnectionNeedsItEarly() {
        List<Runnable> senders = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            queue.addRequest(new RecordingCaller(index, answeredIndexes, senders), CUTOFF_NANOS, 0);
        }

        senders.get(1).run();
        queue.sendNextNoBids(0, 0);

        assertThat(answeredIndexes).containsExactly(1, 0, 2);
    }

    private void addCallers(int count) {
        for (int index = 0; index < count; index++) {
            queue.addRequest(new RecordingCaller(index, answeredIndexes), CUTOFF_NANOS, 0);
        }
    }

    /** Records {@code index} for an overload, and {@code -index - 1} for a timeout. */
    private record RecordingCaller(int index, List<Integer> answeredIndexes, List<Runnable> senders) implements Caller {
        RecordingCaller(int index, List<Integer> answeredIndexes) {
            this(index, answeredIndexes, new ArrayList<>());
        }

        @Override
        public void onNoBidDeferred(Runnable sendNoBid) {
            senders.add(sendNoBid);
        }

        @Override
        public void sendNoBid(NoBidReason reason) {
            assertThat(reason).isEqualTo(NoBidReason.OVERLOAD);
            answeredIndexes.add(index);
        }

        @Override
        public void sendTimeout(RequestStage stage) {
            assertThat(stage).isEqualTo(RequestStage.READ);
            answeredIndexes.add(-index - 1);
        }

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            throw new AssertionError("unexpected bids=" + bids);
        }

        @Override
        public void sendRejection(String error) {
            throw new AssertionError("unexpected error=" + error);
        }
    }
}
