package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.FilledImpression;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.EncodedCampaign;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.Spans;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Matches with the OpenRTB parser and the campaign index. */
public final class IndexMatcher implements Matcher {
    private final BidRequestParser parser = new BidRequestParser();
    private final CampaignIndex index;
    private final LongColumn revisions = new LongColumn();
    private final List<FilledImpression> filledSlots = new ArrayList<>();
    private @Nullable MatchCursor cursor;
    private boolean hasWinner;

    public IndexMatcher(long tieSeed) {
        index = new CampaignIndex(tieSeed);
    }

    @Override
    public void putCampaign(CatalogEntry entry) {
        try {
            var encoded = new EncodedCampaign(entry.definition().matchingBytes());
            Set<CampaignPart> keptParts = encoded.findOmittedParts();
            index.put(entry.campaignIndex(), encoded.decodeWithout(keptParts), keptParts);
        } catch (RuntimeException exception) {
            // The outdated revision must not bid, and no later edit may keep its parts.
            index.remove(entry.campaignIndex());
            throw exception;
        }
        revisions.set(entry.campaignIndex(), entry.revision());
    }

    /** See {@link CampaignIndex#estimateHeapBytes}. */
    public long estimateHeapBytes() {
        return index.estimateHeapBytes();
    }

    @Override
    public void setRefusedPrice(int campaignIndex, long priceMicros) {
        index.setRefusedPrice(campaignIndex, priceMicros);
    }

    @Override
    public BidRequest parseRequest(ByteRange body) throws InvalidRequestException {
        filledSlots.clear();
        return parser.parse(body.array(), body.offset(), body.length());
    }

    @Override
    public void setDeadlineCheck(BooleanSupplier deadlineCheck) {
        index.setDeadlineCheck(deadlineCheck);
    }

    @Override
    public boolean tryReserveBids(BidRequest request, List<StoredBid> storedBids) {
        for (int impressionIndex = 0; impressionIndex < request.impressions().size(); impressionIndex++) {
            Impression impression = request.impressions().get(impressionIndex);
            Candidate candidate = StoredBid.findCandidate(storedBids, impression.id());
            if (candidate != null && impression.video.podId != Spans.EMPTY) {
                if (revisions.get(candidate.campaignIndex()) != candidate.revision()) {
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
            index.loadRequest(request, epochMillis, filledSlots);
        }
        cursor = index.match(impressionIndex);
        hasWinner = false;
    }

    @Override
    public @Nullable Candidate nextCandidate() {
        if (cursor == null || !(hasWinner ? cursor.nextRunnerUp() : cursor.next())) {
            return null;
        }
        hasWinner = true;
        return new Candidate(
                cursor.campaignIndex(),
                revisions.get(cursor.campaignIndex()),
                cursor.creativeIndex(),
                cursor.priceMicros(),
                cursor.dealId());
    }

    @Override
    public boolean hasExhaustedMatch() {
        return cursor != null && cursor.hasExhaustedMatch();
    }
}
