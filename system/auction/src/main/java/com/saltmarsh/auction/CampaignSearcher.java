package com.saltmarsh.auction;

import com.saltmarsh.openrtb.BidRequest;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's query state, caches and tie-breaking for a {@link CampaignIndex}. A thread other than the index's writer
 * must load and match each request inside {@link #readSnapshot}.
 */
public final class CampaignSearcher {
    private final CampaignIndex index;
    private final Query query;
    private final MatchCursor cursor;

    CampaignSearcher(CampaignIndex index, long tieSeed) {
        this.index = index;
        query = new Query(index.terms, index::findList);
        cursor = new MatchCursor(index, query, tieSeed);
    }

    /**
     * Returns the result of {@code matcher} for one instant of the index. It runs again if a write overlaps it, so it
     * must start with {@link #loadRequest}, and must have no side effect.
     */
    public <T> T readSnapshot(Supplier<T> matcher) {
        return index.lock.readSnapshot(matcher, query.work.deadlineCheck);
    }

    /**
     * Starts the auctions of {@code request}, which must stay unchanged until its last {@link #match} has ended. This
     * method, {@link #match} and the cursor throw {@link WorkLimitException} once the request has used all its steps.
     */
    public void loadRequest(BidRequest request, long epochMillis, List<FilledImpression> filledImpressions) {
        cursor.loadRequest(
                request, epochMillis, WorkCounter.computeStepLimit(index.getCampaignCount()), filledImpressions);
    }

    /**
     * Lets each slot of a pod list its candidates whatever the other slots list, and returns what then enforces the
     * pods' rules, or null if no pod has a candidate. A slot first lists the campaign that wins it at the index's prices,
     * even if later ones have higher prices. Must follow {@link #loadRequest} with the same {@code filledImpressions}.
     */
    public @Nullable PodSelection deferPodReservations(List<FilledImpression> filledImpressions) {
        return cursor.deferPodReservations(filledImpressions);
    }

    /** A long match calls {@code deadlineCheck} periodically, and throws {@link MatchTimeoutException} if it is true. */
    public void setDeadlineCheck(BooleanSupplier deadlineCheck) {
        query.work.deadlineCheck = deadlineCheck;
    }

    /** Returns the reused cursor, positioned before the best campaign. A change to the index invalidates it. */
    public MatchCursor match(int impressionIndex) {
        cursor.open(impressionIndex);
        return cursor;
    }
}
