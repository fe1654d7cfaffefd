package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.CampaignSearcher;
import com.saltmarsh.auction.FilledImpression;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.auction.PodSelection;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.Spans;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's parser, query state and tie-breaking for the campaigns of an {@link IndexMatcher}. A thread other than the
 * one that changes the campaigns must call every method that reads them inside {@link #readSnapshot}.
 */
public sealed class IndexReader implements RequestMatcher permits IndexMatcher {
    final CampaignIndex index;

    private final BidRequestParser parser = new BidRequestParser();
    private final CampaignSearcher searcher;
    private final List<FilledImpression> filledSlots = new ArrayList<>();
    private @Nullable MatchCursor cursor;
    private boolean hasWinner;

    IndexReader(CampaignIndex index, CampaignSearcher searcher) {
        this.index = index;
        this.searcher = searcher;
    }

    /**
     * Returns the result of {@code matcher} for one instant of the campaigns. It runs again if a change overlaps it, so
     * it must match the parsed request from its first impression, and must have no side effect.
     */
    @Override
    public <T> T readSnapshot(Supplier<T> matcher) {
        return searcher.readSnapshot(matcher);
    }

    @Override
    public BidRequest parseRequest(ByteRange body) throws InvalidRequestException {
        filledSlots.clear();
        return parser.parse(body.array(), body.offset(), body.length());
    }

    @Override
    public void setDeadlineCheck(BooleanSupplier deadlineCheck) {
        searcher.setDeadlineCheck(deadlineCheck);
    }

    @Override
    public boolean tryReserveBids(BidRequest request, List<StoredBid> storedBids) {
        filledSlots.clear();
        for (int impressionIndex = 0;
                !storedBids.isEmpty() && impressionIndex < request.impressions().size();
                impressionIndex++) {
            Impression impression = request.impressions().get(impressionIndex);
            Candidate candidate = StoredBid.findCandidate(storedBids, impression.id());
            if (candidate != null && impression.video.podId != Spans.EMPTY) {
                if (!index.hasRevision(candidate.campaignIndex(), candidate.revision())) {
                    return false; // Another revision may have other creatives.
                }
                filledSlots.add(
                        new FilledImpression(impressionIndex, candidate.campaignIndex(), candidate.creativeIndex()));
            }
        }
        return true;
    }

    @Override
    public void startMatch(BidRequest request, int impressionIndex, long epochMillis) {
        if (impressionIndex == 0) {
            searcher.loadRequest(request, epochMillis, filledSlots);
        }
        cursor = searcher.match(impressionIndex);
        hasWinner = false;
    }

    @Override
    public @Nullable PodSelection deferPodReservations() {
        PodSelection selection = searcher.deferPodReservations(filledSlots);
        if (selection != null) {
            cursor = searcher.match(0);
        }
        return selection;
    }

    @Override
    public @Nullable Candidate nextCandidate() {
        if (cursor == null || !(hasWinner ? cursor.nextRunnerUp() : cursor.next())) {
            return null;
        }
        hasWinner = true;
        return new Candidate(
                cursor.campaignIndex(),
                cursor.revision(),
                cursor.creativeIndex(),
                cursor.priceMicros(),
                cursor.dealId());
    }

    @Override
    public PriceLimits getPriceLimits() {
        MatchCursor current = Objects.requireNonNull(cursor);
        return new PriceLimits(current.findFloorMicros(), current.findMaxPriceMicros());
    }

    @Override
    public boolean hasExhaustedMatch() {
        return cursor != null && cursor.hasExhaustedMatch();
    }
}
