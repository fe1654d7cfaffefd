package com.saltmarsh.protocol.bidder;

import com.saltmarsh.auction.PodSelection;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.EncodedCampaign;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.Spans;
import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.Candidate.Terms;
import com.saltmarsh.pricing.Impression;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.StoredBid;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes a match through, on the thread that changes the campaigns, and records the view of it that a pricer gets. */
final class AuctionRecorder implements RequestMatcher {
    static final int MAX_CANDIDATE_COUNT = 16;

    private static final Comparator<com.saltmarsh.pricing.Candidate> DESCENDING_PRICE =
            Comparator.comparingLong(candidate -> -candidate.getPriceMicros());

    private record CampaignIds(String id, String advertiserId, List<String> creativeIds) {}

    private final RequestMatcher matcher;
    private final Int2ObjectOpenHashMap<CampaignIds> campaignIds = new Int2ObjectOpenHashMap<>();
    private final List<Impression> impressions = new ArrayList<>();
    private final List<com.saltmarsh.pricing.Candidate> candidates = new ArrayList<>();
    private @Nullable BidRequest request;
    private @Nullable PodSelection podSelection;
    private int impressionIndex;

    AuctionRecorder(RequestMatcher matcher) {
        this.matcher = matcher;
    }

    /** The entry omits the parts that its previous revision has too. */
    void putCampaign(CatalogEntry entry) {
        var encoded = new EncodedCampaign(entry.definition().matchingBytes());
        Set<CampaignPart> skippedParts = EnumSet.of(CampaignPart.TARGETING);
        skippedParts.addAll(encoded.findOmittedParts());
        Campaign campaign = encoded.decodeWithout(skippedParts);
        List<String> creativeIds = skippedParts.contains(CampaignPart.CREATIVES)
                ? campaignIds.get(entry.campaignIndex()).creativeIds()
                : campaign.creatives().stream().map(Creative::id).toList();
        campaignIds.put(entry.campaignIndex(), new CampaignIds(campaign.id(), campaign.advertiserId(), creativeIds));
    }

    @Override
    public BidRequest parseRequest(ByteRange body) throws InvalidRequestException {
        impressions.clear();
        candidates.clear();
        request = matcher.parseRequest(body);
        return request;
    }

    @Override
    public boolean tryReserveBids(BidRequest parsed, List<StoredBid> storedBids) {
        return matcher.tryReserveBids(parsed, storedBids);
    }

    @Override
    public void startMatch(BidRequest parsed, int newImpressionIndex, long epochMillis) {
        finishImpression(parsed);
        impressionIndex = newImpressionIndex;
        matcher.startMatch(parsed, newImpressionIndex, epochMillis);
        if (newImpressionIndex == 0) {
            podSelection = matcher.deferPodReservations();
        }
    }

    @Override
    public @Nullable Candidate nextCandidate() {
        Candidate candidate = candidates.size() < MAX_CANDIDATE_COUNT ? matcher.nextCandidate() : null;
        if (candidate != null) {
            CampaignIds ids = campaignIds.get(candidate.campaignIndex());
            PriceLimits limits = getPriceLimits();
            candidates.add(new com.saltmarsh.pricing.Candidate(new Terms(
                    ids.id(),
                    ids.advertiserId(),
                    ids.creativeIds().get(candidate.creativeIndex()),
                    candidate.dealId(),
                    candidate.priceMicros(),
                    Math.max(1, limits.minMicros()),
                    limits.maxMicros())));
        }
        return candidate;
    }

    @Override
    public PriceLimits getPriceLimits() {
        return matcher.getPriceLimits();
    }

    @Override
    public boolean hasExhaustedMatch() {
        return matcher.hasExhaustedMatch();
    }

    /** Returns what enforces the rules of the pods of the request that was matched last, which the match has not. */
    @Nullable
    PodSelection getPodSelection() {
        return podSelection;
    }

    private void finishImpression(BidRequest parsed) {
        if (!candidates.isEmpty()) {
            com.saltmarsh.openrtb.Impression impression = parsed.impressions().get(impressionIndex);
            candidates.sort(DESCENDING_PRICE);
            impressions.add(new Impression(
                    impression.id(),
                    impression.banner.width,
                    impression.banner.height,
                    impression.video.isPresent,
                    List.copyOf(candidates)));
            candidates.clear();
        }
    }

    /** Returns the view of the request that was matched last. It shares no memory with {@code body} or the parser. */
    Auction createView(ByteRange body) {
        BidRequest parsed = Objects.requireNonNull(request);
        finishImpression(parsed);
        long segmentSpan = parsed.allowsSegments ? parsed.segments : Spans.EMPTY;
        List<String> segments = new ArrayList<>(Spans.getLength(segmentSpan));
        for (int index = Spans.getStart(segmentSpan); index < Spans.getEnd(segmentSpan); index++) {
            segments.add(parsed.decodeString(parsed.getElement(index)));
        }
        return new Auction(
                parsed.id(),
                parsed.decodeString(parsed.siteDomain),
                parsed.decodeString(parsed.appBundle),
                parsed.decodeString(parsed.country),
                parsed.deviceType,
                List.copyOf(segments),
                Arrays.copyOfRange(body.array(), body.offset(), body.offset() + body.length()),
                List.copyOf(impressions));
    }
}
