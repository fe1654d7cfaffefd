package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AdmittedRequestsTest extends PipelineFixture {
    private static final long TIMEOUT_NANOS = 10_000_000;

    /** Starts just below the overflow of the clock. */
    @Test
    void returnsEachUnansweredRequestExactlyAtItsCutoff() {
        var random = new SplittableRandom(1);
        var admitted = new AdmittedRequests();
        List<PendingRequest> openRequests = new ArrayList<>();
        long nowNanos = Long.MAX_VALUE - TIMEOUT_NANOS;
        for (int step = 0; step < 40_000; step++) {
            long stepNanos = nowNanos += random.nextLong(2000);
            var request = new PendingRequest(new byte[0], nowNanos - random.nextLong(1_000_000), TIMEOUT_NANOS, this);
            admitted.addRequest(request);
            openRequests.add(request);
            if (step > 20_000) {
                admitted.applyTmax(request, random.nextInt(20));
            }
            if (random.nextInt(100) > 0) {
                admitted.finishRequest(openRequests.remove(
                        random.nextInt(10) > 0 ? openRequests.size() - 1 : random.nextInt(openRequests.size())));
            }
            List<PendingRequest> expectedRequests = openRequests.stream()
                    .filter(open -> stepNanos - open.cutoffNanos >= 0)
                    .toList();

            List<PendingRequest> expiredRequests = new ArrayList<>();
            long delayNanos = admitted.expireRequests(nowNanos, expired -> {
                expiredRequests.add(expired);
                admitted.finishRequest(expired);
            });

            assertThat(expiredRequests).isEqualTo(expectedRequests);
            openRequests.removeAll(expectedRequests);
            assertThat(openRequests.stream().allMatch(open -> open.cutoffNanos - stepNanos >= delayNanos))
                    .isTrue();
        }
        assertThat(admitted.listRequests()).isNotEmpty().isEqualTo(openRequests);
    }
}
