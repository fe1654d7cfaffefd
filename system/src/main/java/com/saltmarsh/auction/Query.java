package com.saltmarsh.auction;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Impression;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One impression and its request as terms. The open auction counts as a deal with an empty id. Reused. */
final class Query {
    private final Terms terms;
    private final TermSet[] termsByDimension = new TermSet[Terms.DIMENSION_COUNT];
    private final TermSet blockedTerms = new TermSet();
    private final TermSet mimeTerms = new TermSet();
    private final List<String> dealIds = new ArrayList<>();
    private final LongArrayList dealTerms = new LongArrayList();
    private final LongArrayList dealFloorsMicros = new LongArrayList();
    private Impression.@Nullable Video video;

    Query(Terms terms) {
        this.terms = terms;
        Arrays.setAll(termsByDimension, _ -> new TermSet());
    }

    void load(BidRequest request, Impression impression) {
        for (TermSet termSet : termsByDimension) {
            termSet.clear();
        }
        loadAudience(request);
        loadBlocks(request);
        loadFormats(impression);
        loadDeals(request, impression);
    }

    /** Returns the terms of any dimension except {@link Terms#DEAL}. */
    TermSet getTerms(int dimension) {
        return termsByDimension[dimension];
    }

    int getDealCount() {
        return dealIds.size();
    }

    String getDealId(int dealIndex) {
        return dealIds.get(dealIndex);
    }

    long getDealTerm(int dealIndex) {
        return dealTerms.getLong(dealIndex);
    }

    long getFloorMicros(int dealIndex) {
        return dealFloorsMicros.getLong(dealIndex);
    }

    /** Returns the first of the deals on which {@code campaign} has its highest price, or {@code NO_MATCH}. */
    int findBestDeal(IndexedCampaign campaign) {
        int bestIndex = IndexedCampaign.NO_MATCH;
        long bestPriceMicros = 0;
        for (int index = 0; index < getDealCount(); index++) {
            long priceMicros = Math.max(campaign.bidPriceMicros, getFloorMicros(index));
            if (priceMicros > bestPriceMicros
                    && priceMicros <= campaign.maxPriceMicros
                    && campaign.hasTerm(Terms.DEAL, getDealTerm(index))) {
                bestIndex = index;
                bestPriceMicros = priceMicros;
            }
        }
        return bestIndex;
    }

    boolean isBlocked(long term) {
        return blockedTerms.contains(term);
    }

    boolean allowsVideo(int durationSeconds, long mimeTerm) {
        return video != null
                && video.allowsDuration(durationSeconds)
                && (mimeTerms.size() == 0 || mimeTerms.contains(mimeTerm));
    }

    private void loadAudience(BidRequest request) {
        for (String domain : request.domains()) {
            getTerms(Terms.DOMAIN).add(terms.hashIgnoringCase(domain));
        }
        for (String segment : request.segments()) {
            getTerms(Terms.SEGMENT).add(terms.hashId(segment));
        }
        getTerms(Terms.COUNTRY).add(terms.hashCountry(request.country()));
        getTerms(Terms.DEVICE_TYPE).add(terms.hashNumber(request.deviceType()));
    }

    private void loadBlocks(BidRequest request) {
        blockedTerms.clear();
        for (String category : request.blockedCategories()) {
            blockedTerms.add(terms.hashCategory(category));
        }
        for (String domain : request.blockedAdvertisers()) {
            blockedTerms.add(terms.hashAdvertiser(domain));
        }
    }

    private void loadFormats(Impression impression) {
        for (Impression.Size size : impression.bannerSizes()) {
            getTerms(Terms.FORMAT).add(terms.hashBannerSize(size.width(), size.height()));
        }
        mimeTerms.clear();
        video = impression.video();
        if (video != null) {
            getTerms(Terms.FORMAT).add(Terms.VIDEO);
            for (String mimeType : video.mimeTypes()) {
                mimeTerms.add(terms.hashIgnoringCase(mimeType));
            }
        }
    }

    private void loadDeals(BidRequest request, Impression impression) {
        dealIds.clear();
        dealTerms.clear();
        dealFloorsMicros.clear();
        if (!request.allowsUsd()) {
            return;
        }
        if (!impression.privateAuction()) {
            addDeal("", Terms.OPEN_AUCTION, impression.floorMicros());
        }
        for (Impression.Deal deal : impression.deals()) {
            addDeal(deal.id(), terms.hashId(deal.id()), deal.floorMicros());
        }
    }

    private void addDeal(String dealId, long term, long floorMicros) {
        if (floorMicros <= Postings.MAX_PRICE_MICROS) {
            dealIds.add(dealId);
            dealTerms.add(term);
            dealFloorsMicros.add(floorMicros);
        }
    }
}
