package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.model.Amounts;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Keeps the bids of different gateways in price order when a campaign runs out. The wallet sends its last grants and the
 * exhaustion together, and other gateways have yet to store those bids. A runner-up's stored bid therefore waits for 30%
 * of the deadline after the exhaustion, if it has that time.
 */
final class RunnerUpDelay {
    private static final long MAX_DELAY_NANOS = 10_000_000;

    private record Exhaustion(CellAccount account, long endNanos) {}

    private record DelayedResponse(PendingRequest request, long endNanos) {}

    private final CellWallet wallet;
    private final Clock clock;
    private final long delayNanos;

    /** A delay ends at least this long before its request's cutoff. */
    private final long marginNanos;

    private final ArrayDeque<Exhaustion> exhaustions = new ArrayDeque<>();
    private final PriorityQueue<DelayedResponse> responses =
            new PriorityQueue<>((first, second) -> Long.signum(first.endNanos() - second.endNanos()));

    /** Their second exhaustion usually follows a few returned prices, and delays nothing. */
    private final BitSet revivedCampaigns = new BitSet();

    RunnerUpDelay(CellWallet wallet, Clock clock, long deadlineNanos) {
        this.wallet = wallet;
        this.clock = clock;
        this.delayNanos = Math.min(MAX_DELAY_NANOS, deadlineNanos * 3 / 10);
        this.marginNanos = delayNanos / 6;
    }

    /** Must precede the {@link CellWallet}'s update, which would hide the campaigns from the bidders. */
    void recordExhaustions(Amounts exhaustionChanges) {
        exhaustionChanges.forEach((campaignIndex, flag) -> {
            CellAccount account = wallet.findAccount(campaignIndex);
            if (flag == 0) {
                revivedCampaigns.set(campaignIndex);
            } else if (account != null && !revivedCampaigns.get(campaignIndex)) {
                account.delaysRunnersUp = true;
                exhaustions.add(new Exhaustion(account, clock.getNanos() + delayNanos));
            }
        });
    }

    /** Holds the stored {@code request} if one of its offers was funded past a campaign that just ran out. */
    boolean tryDelayResponse(PendingRequest request) {
        if (exhaustions.isEmpty()) {
            return false;
        }
        for (Exhaustion exhaustion : exhaustions.reversed()) {
            if (request.offers.stream().anyMatch(pending -> hasSkipped(pending, exhaustion.account()))) {
                long slackNanos = request.cutoffNanos - marginNanos - exhaustion.endNanos();
                responses.add(new DelayedResponse(request, exhaustion.endNanos() + Math.min(0, slackNanos)));
                return true;
            }
        }
        return false;
    }

    private static boolean hasSkipped(PendingOffer pending, CellAccount account) {
        return pending.funding != null
                && pending.offer.candidates().subList(0, pending.funding.candidateIndex()).stream()
                        .anyMatch(candidate -> candidate.campaignIndex() == account.campaignIndex);
    }

    /** Adds each request whose delay has ended to {@code sendQueue}, and returns the time until the next one. */
    long releaseResponses(long nowNanos, Queue<PendingRequest> sendQueue) {
        while (!exhaustions.isEmpty() && exhaustions.getFirst().endNanos() - nowNanos <= 0) {
            CellAccount account = exhaustions.remove().account();
            account.delaysRunnersUp = false;
            wallet.updateVisibility(account);
        }
        while (!responses.isEmpty() && responses.element().endNanos() - nowNanos <= 0) {
            sendQueue.add(responses.remove().request());
        }
        return responses.isEmpty() ? Long.MAX_VALUE : responses.element().endNanos() - nowNanos;
    }
}
