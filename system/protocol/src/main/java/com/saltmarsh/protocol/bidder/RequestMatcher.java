package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.PodSelection;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses requests and ranks campaigns on one thread. */
public interface RequestMatcher {
    /** The result is valid until the next call. */
    BidRequest parseRequest(ByteRange body) throws InvalidRequestException;

    /** See {@link IndexReader#readSnapshot}. A matcher that no other thread changes runs {@code matcher} once. */
    default <T> T readSnapshot(Supplier<T> matcher) {
        return matcher.get();
    }

    /** A matcher whose work can be long throws {@code MatchTimeoutException} once {@code deadlineCheck} is true. */
    default void setDeadlineCheck(BooleanSupplier deadlineCheck) {}

    /**
     * Makes the candidates of the parsed {@code request} compatible with {@code storedBids} under the rules of pods.
     * Returns false if it cannot. A matcher without such rules has nothing to do.
     */
    default boolean tryReserveBids(BidRequest request, List<StoredBid> storedBids) {
        return true;
    }

    /** Starts the iteration of {@link #nextCandidate} for one impression. Impressions are matched in order, from 0. */
    void startMatch(BidRequest request, int impressionIndex, long epochMillis);

    /**
     * See {@link com.saltmarsh.auction.CampaignSearcher#deferPodReservations}. Must directly follow the {@link #startMatch}
     * of impression 0.
     */
    default @Nullable PodSelection deferPodReservations() {
        return null;
    }

    /** Returns the next eligible campaign that can pay its price, in descending price. */
    @Nullable
    Candidate nextCandidate();

    /** Returns the limits of the candidate that {@link #nextCandidate} has just returned. */
    PriceLimits getPriceLimits();

    /** Returns whether a campaign that lacks the money is eligible for an impression that has no candidate. */
    boolean hasExhaustedMatch();
}
