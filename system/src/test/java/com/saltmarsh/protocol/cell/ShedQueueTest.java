package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShedQueueTest {
    private final ShedQueue queue = new ShedQueue();
    private final List<Integer> answeredIndexes = new ArrayList<>();

    @Test
    void answersTwoCallersPerPollInArrivalOrder() {
        addCallers(5);
        assertThat(answeredIndexes).isEmpty();

        queue.sendNextNoBids(0);
        assertThat(answeredIndexes).containsExactly(0, 1);

        queue.sendAllNoBids();
        assertThat(answeredIndexes).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void answersOneCallerForTwoAdmittedRequests() {
        addCallers(100);

        queue.sendNextNoBids(32);

        assertThat(answeredIndexes).hasSize(16);
    }

    @Test
    void answersTheOldestCallerWhenFull() {
        addCallers(ShedQueue.MAX_SIZE + 1);

        assertThat(answeredIndexes).containsExactly(0);
        assertThat(queue.size()).isEqualTo(ShedQueue.MAX_SIZE);
    }

    private void addCallers(int count) {
        for (int index = 0; index < count; index++) {
            queue.addOverloaded(new RecordingCaller(index, answeredIndexes));
        }
    }

    private record RecordingCaller(int index, List<Integer> answeredIndexes) implements Caller {
        @Override
        public void sendNoBid(NoBidReason reason) {
            assertThat(reason).isEqualTo(NoBidReason.OVERLOAD);
            answeredIndexes.add(index);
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
