package com.saltmarsh.auction;

import com.saltmarsh.auction.Terms.Normalization;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.Impression.Deal;
import com.saltmarsh.openrtb.Impression.Floors;
import com.saltmarsh.openrtb.Spans;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request and its selected impression as terms. Each list is hashed once: by {@link #loadRequest} if it belongs to
 * the request, and otherwise by {@link #selectImpression}. The open auction counts as a deal with an empty id. Reused.
 */
final class Query {
    private static final Deal OPEN_AUCTION = new Deal();

    /** The terms of an {@link Impression.Media}. */
    final class MediaTerms {
        final TermSet mimeTypes = new TermSet(work);
        final TermSet blockedAttributes = new TermSet(work);
        final TermSet apiFrameworks = new TermSet(work);
    }

    final WorkCounter work = new WorkCounter();
    final ExclusionChecker exclusionChecker;

    // The lists of the request.
    final TermSet allowedSeats = new TermSet(work);
    final TermSet blockedSeats = new TermSet(work);
    final TermSet blockedAdvertisers = new TermSet(work);
    final TermSet blockedApps = new TermSet(work);
    final TermSet allowedCategories = new TermSet(work);
    final TermSet blockedCategories = new TermSet(work);
    final TermSet allowedLanguages = new TermSet(work);
    final TermSet allowedLanguageTags = new TermSet(work);

    // The lists of the impression.
    final MediaTerms banner = new MediaTerms();
    final MediaTerms video = new MediaTerms();
    final MediaTerms nativeMedia = new MediaTerms();
    final TermSet blockedBannerTypes = new TermSet(work);
    final TermSet requiredDurations = new TermSet(work);
    final TermSet protocols = new TermSet(work);
    final TermSet deliveryMethods = new TermSet(work);
    final TermSet excludedCreativeIds = new TermSet(work);

    /** The deals that are omitted because no price is valid on them. */
    final TermSet unusableDeals = new TermSet(work);

    // See AdvertiserClass#computeRestrictionFilter and ContentClass#computeRestrictionFilter.
    long advertiserFilter;
    long contentFilter;

    private final Terms terms;
    private final Pods pods;
    private final TermSet[] termsByDimension = new TermSet[Terms.DIMENSION_COUNT];

    /** In the order of the terms of {@link Terms#DEAL}. */
    private final List<Deal> deals = new ArrayList<>();

    // The allow lists of all deals. Each term is increased by the index of its deal.
    private final TermSet dealSeats = new TermSet(work);
    private final TermSet dealAdvertisers = new TermSet(work);

    private @Nullable BidRequest loadedRequest;
    private @Nullable Impression selectedImpression;
    private @Nullable Rule impressionViolation;
    private int impressionIndex;
    private long requestCount;
    private long requestCacheKey;

    /** The result of {@link #getMarkupCacheKey}, or 0 until it is needed. */
    private long markupCacheKey;

    /** Creates a query that finds no shared list. */
    Query(Terms terms) {
        this(terms, _ -> null);
    }

    Query(Terms terms, Function<String, @Nullable ExclusionSet> findList) {
        this.terms = terms;
        exclusionChecker = new ExclusionChecker(this, findList);
        pods = new Pods(terms, work);
        Arrays.setAll(termsByDimension, _ -> new TermSet(work));
    }

    /** Starts a request, which must stay unchanged while the query is in use. */
    void loadRequest(BidRequest request, long stepLimit) {
        work.setRemainingSteps(stepLimit);
        loadedRequest = request;
        renewCacheKey();
        loadAudience(request);
        loadStrings(allowedSeats, request.allowedSeats, Normalization.NONE);
        loadStrings(blockedSeats, request.blockedSeats, Normalization.NONE);
        loadStrings(blockedAdvertisers, request.blockedAdvertisers, Normalization.DOMAIN);
        loadStrings(blockedApps, request.blockedApps, Normalization.APP_ID);
        loadStrings(allowedCategories, request.allowedCategories, Normalization.LOWER_CASE);
        loadStrings(blockedCategories, request.blockedCategories, Normalization.LOWER_CASE);
        loadStrings(allowedLanguages, request.allowedLanguages, Normalization.LOWER_CASE);
        loadStrings(allowedLanguageTags, request.allowedLanguageTags, Normalization.LOWER_CASE);
        advertiserFilter = AdvertiserClass.computeRestrictionFilter(this);
        contentFilter = ContentClass.computeRestrictionFilter(this);
        pods.loadRequest(request);
    }

    /** Invalidates the cached results of filters, whose ids a change to the index can reassign. */
    void renewCacheKey() {
        requestCacheKey = HashCommon.murmurHash3(++requestCount);
    }

    void selectImpression(int index) {
        Impression impression = getRequest().impressions().get(index);
        impressionIndex = index;
        selectedImpression = impression;
        impressionViolation = findViolation(getRequest(), impression);
        markupCacheKey = 0;
        loadFormats(impression);
        // The lists of an absent format are outdated. No creative of that format can bid, whatever its class returns.
        if (!acceptsOnlyVideos()) {
            loadMedia(banner, impression.banner);
            loadCodes(blockedBannerTypes, impression.banner.blockedTypes);
        }
        if (impression.video.isPresent) {
            loadVideo(impression.video);
        }
        if (impression.nativeRequest.getAssetCount() > 0) {
            loadMedia(nativeMedia, impression.nativeRequest);
        }
        loadStrings(excludedCreativeIds, impression.excludedCreativeIds, Normalization.NONE);
        loadDeals(impression);
    }

    BidRequest getRequest() {
        return Objects.requireNonNull(loadedRequest);
    }

    Impression getImpression() {
        return Objects.requireNonNull(selectedImpression);
    }

    TermSet getTerms(int dimension) {
        return termsByDimension[dimension];
    }

    /** Returns a nonzero value that differs for each request. */
    long getRequestCacheKey() {
        return requestCacheKey;
    }

    /** Returns a value that two impressions of a request share only if they take just videos, and the same ones. */
    long getMarkupCacheKey() {
        if (markupCacheKey == 0) {
            markupCacheKey = acceptsOnlyVideos()
                    ? VideoClass.hashRestrictions(this, getRequestCacheKey())
                    : HashCommon.murmurHash3(getRequestCacheKey() + impressionIndex);
        }
        return markupCacheKey;
    }

    boolean acceptsOnlyVideos() {
        return getImpression().video.isPresent && getTerms(Terms.FORMAT).size() == 1;
    }

    /** Returns false if the impression or its pod excludes every video that declares {@code durationSeconds}. */
    boolean allowsDuration(int durationSeconds) {
        return getImpression().video.isInDurationRange(durationSeconds)
                && requiredDurations.allows(terms.encodeCode(durationSeconds))
                && findPodCapacityViolation(durationSeconds) == null;
    }

    int getCategoryTaxonomy() {
        int taxonomy = getRequest().categoryTaxonomy;
        return taxonomy == 0 ? CreativeMetadata.DEFAULT_TAXONOMY : taxonomy;
    }

    /** Returns the rule that excludes every campaign from the impression, which then has no deals, or null. */
    @Nullable
    Rule findImpressionViolation() {
        return impressionViolation;
    }

    private static @Nullable Rule findViolation(BidRequest request, Impression impression) {
        if (!request.allowsUsd) {
            return Rule.CUR;
        }
        if (request.requiresDsaData) {
            return Rule.DSA;
        }
        if (request.restrictsProductsForMinors) {
            return Rule.S22580;
        }
        if (request.hasProductFeed) {
            return Rule.PRODFEED;
        }
        if (impression.hasMultiplier) {
            return Rule.QTY;
        }
        return impression.requiresBillingId ? Rule.BILLING_ID : null;
    }

    int getDealCount() {
        return deals.size();
    }

    String getDealId(int dealIndex) {
        return getRequest().decodeString(deals.get(dealIndex).id);
    }

    long getDealTerm(int dealIndex) {
        return getTerms(Terms.DEAL).get(dealIndex);
    }

    /** Returns whether every bid on the deal has exactly the price {@link #getFloorMicros(int)}. */
    boolean isFixedPrice(int dealIndex) {
        return deals.get(dealIndex).isFixedPrice;
    }

    boolean hasDurationFloors(int dealIndex) {
        return getImpression().video.isPresent && getDurationFloors(dealIndex).dependsOnDuration();
    }

    /** Returns the floor that applies to every creative. */
    long getFloorMicros(int dealIndex) {
        return resolveFloorMicros(deals.get(dealIndex));
    }

    /** Returns the floor of one creative. The duration of a banner is 0. */
    long getFloorMicros(int dealIndex, int durationSeconds) {
        return durationSeconds == 0
                ? getFloorMicros(dealIndex)
                : computeFloorMicros(dealIndex, durationSeconds, durationSeconds);
    }

    /** Returns an upper bound on the floor of every creative. */
    long getMaxFloorMicros(int dealIndex) {
        return computeFloorMicros(dealIndex, 1, Integer.MAX_VALUE);
    }

    boolean hasDealAllowList(int dealIndex) {
        Deal deal = deals.get(dealIndex);
        return deal.allowedSeats != Spans.EMPTY || deal.allowedAdvertisers != Spans.EMPTY;
    }

    @Nullable
    Rule findDealViolation(int dealIndex, AdvertiserClass advertiser) {
        Deal deal = deals.get(dealIndex);
        if (deal.allowedSeats != Spans.EMPTY && !dealSeats.contains(advertiser.seatTerm() + dealIndex)) {
            return Rule.DEAL_WSEAT;
        }
        if (deal.allowedAdvertisers == Spans.EMPTY) {
            return null;
        }
        for (long domainTerm : advertiser.domainTerms().terms) {
            if (dealAdvertisers.contains(domainTerm + dealIndex)) {
                return null;
            }
        }
        return Rule.WADOMAIN;
    }

    /** Returns whether the bids of other impressions can restrict those of the impression at {@code index}. */
    boolean isInPod(int index) {
        return pods.isInPod(index);
    }

    /** Records that a creative may be bid on the selected impression. */
    void reserveCreative(IndexedCampaign campaign, int creativeIndex) {
        pods.reserveCreative(impressionIndex, campaign, creativeIndex);
    }

    @Nullable
    Rule findPodCapacityViolation(int durationSeconds) {
        return pods.findCapacityViolation(impressionIndex, durationSeconds);
    }

    long computeAvailablePodSeconds() {
        return pods.computeAvailableSeconds(impressionIndex);
    }

    boolean isDuplicateInPod(IndexedCampaign campaign, int creativeIndex) {
        return pods.isDuplicate(impressionIndex, campaign, creativeIndex);
    }

    boolean isDuplicateInPod(long podKey) {
        return pods.isDuplicate(impressionIndex, podKey);
    }

    int getPodSettingMask() {
        return pods.getSettingMask(impressionIndex);
    }

    void markIfDuplicate(IndexedCampaign campaign) {
        pods.markIfDuplicate(impressionIndex, campaign);
    }

    /** A mark covers only videos, so it does not apply to an impression that also takes a banner. */
    boolean isMarkedAsDuplicate(int campaignIndex) {
        return pods.isMarkedAsDuplicate(impressionIndex, campaignIndex) && acceptsOnlyVideos();
    }

    private long resolveFloorMicros(Deal deal) {
        return deal.floors.floorMicros == 0 ? getImpression().floors.floorMicros : deal.floors.floorMicros;
    }

    /** A deal that states any floor replaces those of the {@code video} object. */
    private Floors getDurationFloors(int dealIndex) {
        Floors floors = deals.get(dealIndex).floors;
        return floors.floorMicros != 0 || floors.dependsOnDuration() ? floors : getImpression().floors;
    }

    private long computeFloorMicros(int dealIndex, int minSeconds, int maxSeconds) {
        Floors floors = getDurationFloors(dealIndex);
        work.countSteps(Floors.ELEMENTS_PER_RANGE + Spans.getLength(floors.durationRanges) / 2);
        return Math.max(
                getFloorMicros(dealIndex),
                DurationFloors.computeFloorMicros(getRequest(), floors, minSeconds, maxSeconds));
    }

    private void loadAudience(BidRequest request) {
        TermSet domains = getTerms(Terms.DOMAIN);
        domains.clear();
        addString(
                domains,
                request.siteDomain == Spans.EMPTY ? request.sitePage : request.siteDomain,
                Normalization.DOMAIN);
        addString(domains, request.appBundle, Normalization.DOMAIN);
        loadStrings(
                getTerms(Terms.SEGMENT), request.allowsSegments ? request.segments : Spans.EMPTY, Normalization.NONE);
        getTerms(Terms.COUNTRY).clear();
        addString(getTerms(Terms.COUNTRY), request.country, Normalization.COUNTRY);
        getTerms(Terms.DEVICE_TYPE).clear();
        getTerms(Terms.DEVICE_TYPE).add(terms.hashNumber(request.deviceType));
    }

    private void loadFormats(Impression impression) {
        TermSet formats = getTerms(Terms.FORMAT);
        formats.clear();
        long sizes = impression.banner.formats;
        for (int index = Spans.getStart(sizes); index < Spans.getEnd(sizes); index++) {
            formats.add(terms.hashNumber(getRequest().getElement(index)));
        }
        if (impression.banner.width > 0 && impression.banner.height > 0) {
            formats.add(terms.hashBannerSize(impression.banner.width, impression.banner.height));
        }
        if (impression.video.isPresent) {
            formats.add(Terms.VIDEO);
        }
        if (impression.nativeRequest.getAssetCount() > 0) {
            formats.add(Terms.NATIVE);
        }
    }

    private void loadVideo(Impression.Video source) {
        loadMedia(video, source);
        loadCodes(requiredDurations, source.requiredDurationsSeconds);
        loadCodes(deliveryMethods, source.deliveryMethods);
        loadCodes(protocols, source.protocols == Spans.EMPTY ? source.deprecatedProtocols : source.protocols);
    }

    private void loadMedia(MediaTerms target, Impression.Media media) {
        loadStrings(target.mimeTypes, media.mimeTypes, Normalization.LOWER_CASE);
        loadCodes(target.blockedAttributes, media.blockedAttributes);
        loadCodes(target.apiFrameworks, media.apiFrameworks);
    }

    private void loadDeals(Impression impression) {
        deals.clear();
        getTerms(Terms.DEAL).clear();
        unusableDeals.clear();
        dealSeats.clear();
        dealAdvertisers.clear();
        if (findImpressionViolation() != null) {
            return;
        }
        if (!impression.isPrivateAuction) {
            addDeal(OPEN_AUCTION, Terms.OPEN_AUCTION);
        }
        for (int index = Spans.getStart(impression.deals); index < Spans.getEnd(impression.deals); index++) {
            Deal deal = getRequest().getDeal(index);
            addDeal(deal, terms.hashSpan(getRequest().getText(), deal.id, Normalization.NONE));
        }
    }

    /** Of several deals with one id, the first one counts. */
    private void addDeal(Deal deal, long term) {
        long floorMicros = resolveFloorMicros(deal);
        if (floorMicros > CampaignValidator.MAX_PRICE_MICROS || (deal.isFixedPrice && floorMicros == 0)) {
            unusableDeals.add(term);
        } else if (!unusableDeals.contains(term) && getTerms(Terms.DEAL).add(term)) {
            addStrings(dealSeats, deal.allowedSeats, Normalization.NONE, deals.size());
            addStrings(dealAdvertisers, deal.allowedAdvertisers, Normalization.DOMAIN, deals.size());
            deals.add(deal);
        }
    }

    private void loadCodes(TermSet target, long list) {
        target.clear();
        for (int index = Spans.getStart(list); index < Spans.getEnd(list); index++) {
            target.add(terms.encodeCode(getRequest().getElement(index)));
        }
    }

    private void loadStrings(TermSet target, long list, Normalization normalization) {
        target.clear();
        addStrings(target, list, normalization, 0);
    }

    private void addStrings(TermSet target, long list, Normalization normalization, int termOffset) {
        BidRequest request = getRequest();
        for (int index = Spans.getStart(list); index < Spans.getEnd(list); index++) {
            target.add(terms.hashSpan(request.getText(), request.getElement(index), normalization) + termOffset);
        }
    }

    private void addString(TermSet target, long span, Normalization normalization) {
        if (span != Spans.EMPTY) {
            target.add(terms.hashSpan(getRequest().getText(), span, normalization));
        }
    }
}
