package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CutoffListTest extends PipelineFixture {
    private static final long TIMEOUT_NANOS = 10_000_000;

    /** Starts just below the overflow of the clock, and adds enough requests between two scans for a compaction. */
    @Test
    void returnsEachUnansweredRequestExactlyAtItsCutoff() {
        var random = new SplittableRandom(1);
        var cutoffs = new CutoffList();
        List<PendingRequest> openRequests = new ArrayList<>();
        long nowNanos = Long.MAX_VALUE - TIMEOUT_NANOS;
        for (int step = 0; step < 40_000; step++) {
            long stepNanos = nowNanos += random.nextLong(2000);
            var request = new PendingRequest(new byte[0], nowNanos - random.nextLong(1_000_000), TIMEOUT_NANOS, this);
            cutoffs.addRequest(request);
            if (random.nextInt(100) > 0) {
                request.takeCaller();
            } else {
                openRequests.add(request);
                if (step > 20_000 && request.tryShortenTimeout(random.nextLong(2 * TIMEOUT_NANOS))) {
                    cutoffs.onCutoffChanged(request);
                }
            }
            List<PendingRequest> expectedRequests = openRequests.stream()
                    .filter(open -> stepNanos - open.cutoffNanos >= 0)
                    .toList();

            assertThat(cutoffs.takeExpiredRequests(nowNanos)).isEqualTo(expectedRequests);
            openRequests.removeAll(expectedRequests);
        }
        assertThat(cutoffs.listUnansweredRequests()).isNotEmpty().isEqualTo(openRequests);
    }
}
