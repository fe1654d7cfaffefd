package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.MatchTimeoutException;
import com.saltmarsh.auction.WorkLimitException;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Parses requests and lists their best campaigns, on the thread of its matcher. It changes no money. */
public final class Ranker {
    /** Predicts whether a winner's offer needs runners-up, each of which costs about as much as the winner. */
    public interface RunnerUpPolicy {
        /** {@code micros} is the sum of the prices that the campaign has won in this request. */
        boolean needsRunnersUp(int campaignIndex, long micros);
    }

    /** A list ends after this many candidates that the bidder's slices can fund. A concurrent request may spend one of them. */
    private static final int MAX_FUNDED_RUNNER_UP_COUNT = 2;

    private final RequestMatcher matcher;
    private final EventListener listener;

    public Ranker(RequestMatcher matcher, EventListener listener) {
        this.matcher = matcher;
        this.listener = listener;
    }

    /** {@code tmaxListener} learns the request's {@code tmax} before the match, which ends at the matcher's deadline. */
    public Ranking rankRequest(
            ByteRange body,
            List<StoredBid> storedBids,
            RunnerUpPolicy policy,
            int candidateLimit,
            long epochMillis,
            IntConsumer tmaxListener) {
        try {
            BidRequest request = matcher.parseRequest(body);
            if (request.test()) {
                return Ranking.createNoBid(NoBidReason.TEST);
            }
            tmaxListener.accept(request.tmaxMillis());
            return matcher.readSnapshot(() -> matchRequest(request, storedBids, policy, candidateLimit, epochMillis));
        } catch (MatchTimeoutException _) {
            return Ranking.createNoBid(NoBidReason.TIMEOUT);
        } catch (InvalidRequestException | WorkLimitException exception) {
            return Ranking.createRejection(String.valueOf(exception.getMessage()));
        } catch (RuntimeException exception) {
            // The gateway would repeat the request on each bidder that halted.
            listener.onFailure("cannot match a request", exception);
            return Ranking.createNoBid(NoBidReason.UNAVAILABLE);
        }
    }

    private Ranking matchRequest(
            BidRequest request,
            List<StoredBid> storedBids,
            RunnerUpPolicy policy,
            int candidateLimit,
            long epochMillis) {
        if (!matcher.tryReserveBids(request, storedBids)) {
            return Ranking.createNoBid(NoBidReason.UNAVAILABLE);
        }
        int impressionCount = request.impressions().size();
        List<Ranking.Impression> impressions = new ArrayList<>(impressionCount);
        boolean hasExhaustedMatch = false;
        int limit = candidateLimit;
        for (int index = 0; index < impressionCount; index++) {
            matcher.startMatch(request, index, epochMillis);
            if (!storedBids.isEmpty()
                    && StoredBid.findCandidate(
                                    storedBids, request.impressions().get(index).id())
                            != null) {
                continue;
            }
            Candidate winner = matcher.nextCandidate();
            if (winner == null) {
                hasExhaustedMatch = hasExhaustedMatch || matcher.hasExhaustedMatch();
                continue;
            }
            boolean needsRunnersUp =
                    policy.needsRunnersUp(winner.campaignIndex(), sumWinningPrices(impressions, winner));
            // Each unfunded offer can take the last bid of one campaign on the later lists.
            List<Candidate> candidates = needsRunnersUp ? listCandidates(winner, policy, limit++) : List.of(winner);
            impressions.add(
                    new Ranking.Impression(request.impressions().get(index).id(), candidates, needsRunnersUp));
        }
        NoBidReason reason = hasExhaustedMatch ? NoBidReason.BUDGET : NoBidReason.NO_MATCH;
        return impressions.isEmpty()
                ? Ranking.createNoBid(reason)
                : new Ranking(request.id(), request.tmaxMillis(), impressions, reason, null);
    }

    /** Returns the price of {@code winner}, plus those with which its campaign wins {@code earlierImpressions}. */
    static long sumWinningPrices(List<Ranking.Impression> earlierImpressions, Candidate winner) {
        long micros = winner.priceMicros();
        for (int index = 0; index < earlierImpressions.size(); index++) {
            Candidate earlier = earlierImpressions.get(index).candidates().getFirst();
            micros += earlier.campaignIndex() == winner.campaignIndex() ? earlier.priceMicros() : 0;
        }
        return micros;
    }

    private List<Candidate> listCandidates(Candidate winner, RunnerUpPolicy policy, int candidateLimit) {
        List<Candidate> candidates = new ArrayList<>(candidateLimit);
        int fundedCount = 0;
        Candidate candidate = winner;
        while (candidate != null) {
            candidates.add(candidate);
            fundedCount += policy.needsRunnersUp(candidate.campaignIndex(), candidate.priceMicros()) ? 0 : 1;
            candidate = candidates.size() < candidateLimit && fundedCount < MAX_FUNDED_RUNNER_UP_COUNT
                    ? matcher.nextCandidate()
                    : null;
        }
        return candidates;
    }
}
