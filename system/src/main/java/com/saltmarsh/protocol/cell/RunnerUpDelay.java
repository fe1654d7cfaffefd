package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Candidate;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Keeps the bids of different gateways in price order when a campaign runs out. The wallet sends its last grants and the
 * exhaustion together, and another gateway may have to finish a sync before it can store them. A runner-up's bid
 * therefore waits for 7.5% of the deadline after the exhaustion, if it has that time.
 */
final class RunnerUpDelay {
    private static final long MAX_DELAY_NANOS = 5_000_000;

    private record Exhaustion(int campaignIndex, long endNanos) {}

    private record DelayedRequest(PendingRequest request, long endNanos) {}

    private final Clock clock;
    private final long delayNanos;
    private final ArrayDeque<Exhaustion> exhaustions = new ArrayDeque<>();
    private final PriorityQueue<DelayedRequest> delayedRequests =
            new PriorityQueue<>((first, second) -> Long.signum(first.endNanos() - second.endNanos()));
    /** Their second exhaustion usually follows a few returned prices, and delays nothing. */
    private final BitSet revivedCampaigns = new BitSet();

    private long storeNanos;

    RunnerUpDelay(Clock clock, long deadlineNanos) {
        this.clock = clock;
        this.delayNanos = Math.min(MAX_DELAY_NANOS, deadlineNanos * 3 / 40);
    }

    void recordExhaustions(Amounts exhaustionChanges) {
        exhaustionChanges.forEach((campaignIndex, flag) -> {
            if (flag == 0) {
                revivedCampaigns.set(campaignIndex);
            } else if (!revivedCampaigns.get(campaignIndex)) {
                exhaustions.add(new Exhaustion(campaignIndex, clock.getNanos() + delayNanos));
            }
        });
    }

    /** Makes {@code request} wait, as for a grant, if {@code pending} was funded past a campaign that just ran out. */
    void delayIfOvertaking(PendingRequest request, PendingOffer pending) {
        if (exhaustions.isEmpty() || pending.funding == null) {
            return;
        }
        List<Candidate> skipped = pending.offer.candidates().subList(0, pending.funding.candidateIndex());
        for (Exhaustion exhaustion : exhaustions.reversed()) {
            if (skipped.stream().anyMatch(candidate -> candidate.campaignIndex() == exhaustion.campaignIndex())) {
                long slackNanos = request.cutoffNanos - storeNanos - exhaustion.endNanos();
                delayedRequests.add(new DelayedRequest(request, exhaustion.endNanos() + Math.min(0, slackNanos)));
                request.awaitedGrantCount++;
                return;
            }
        }
    }

    /**
     * Passes each request whose wait has ended to {@code continuation}, and returns the delay until the next one.
     *
     * @param storedNanos the time by which a receipt that is appended now will be stored
     */
    long releaseRequests(long storedNanos, Consumer<PendingRequest> continuation) {
        long nowNanos = clock.getNanos();
        storeNanos = storedNanos - nowNanos;
        while (!exhaustions.isEmpty() && exhaustions.getFirst().endNanos() - nowNanos <= 0) {
            exhaustions.remove();
        }
        while (!delayedRequests.isEmpty() && delayedRequests.element().endNanos() - nowNanos <= 0) {
            PendingRequest request = delayedRequests.remove().request();
            if (--request.awaitedGrantCount == 0 && !request.isAnswered()) {
                continuation.accept(request);
            }
        }
        return delayedRequests.isEmpty()
                ? Long.MAX_VALUE
                : delayedRequests.element().endNanos() - nowNanos;
    }
}
