package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The part of a campaign that decides its eligibility and price, with all terms in one array to save cache misses. */
final class IndexedCampaign {
    static final int NO_MATCH = -1;

    /** A campaign may be in this many leaves for each of its terms, so the index grows linearly with its input. */
    private static final int MAX_LEAVES_PER_TERM = 16;

    // Offsets within a creative's record. Its advertiser and category terms run from BLOCKABLE_TERMS to its end.
    private static final int RECORD_END = 0;
    private static final int FORMAT_TERM = 1;
    private static final int DURATION_SECONDS = 2;
    private static final int MIME_TERM = 3;
    private static final int BLOCKABLE_TERMS = 4;

    final int campaignIndex;
    final long bidPriceMicros;
    final long maxPriceMicros;
    final long startMillis;
    final long endMillis;

    /** The offsets of each dimension and of the creatives, each dimension's sorted terms, and the creative records. */
    private final long[] data;

    private final int indexedDimensionMask;

    IndexedCampaign(int campaignIndex, Campaign campaign, Terms terms) {
        this.campaignIndex = campaignIndex;
        bidPriceMicros = campaign.bidPriceMicros();
        maxPriceMicros = campaign.maxBidPriceMicros();
        startMillis = roundUpToMillis(campaign.startTime(), Long.MIN_VALUE);
        endMillis = roundUpToMillis(campaign.endTime(), Long.MAX_VALUE);
        data = encodeData(campaign, terms);
        indexedDimensionMask = selectIndexedDimensions();
    }

    boolean isScheduledAt(long epochMillis) {
        return epochMillis >= startMillis && epochMillis < endMillis;
    }

    /** Returns whether the index stores the campaign under its terms in {@code dimension}, or under the wildcard. */
    boolean isIndexedBy(int dimension) {
        return (indexedDimensionMask & (1 << dimension)) != 0;
    }

    int getTermCount(int dimension) {
        return (int) (data[dimension + 1] - data[dimension]);
    }

    long getTerm(int dimension, int termIndex) {
        return data[(int) data[dimension] + termIndex];
    }

    boolean hasTerm(int dimension, long term) {
        int startOffset = (int) data[dimension];
        int endOffset = (int) data[dimension + 1];
        return endOffset - startOffset <= TermSet.MAX_LINEAR_SIZE
                ? TermSet.containsLinear(data, startOffset, endOffset, term)
                : Arrays.binarySearch(data, startOffset, endOffset, term) >= 0;
    }

    /** Returns the index of the first of {@code queryTerms} that the campaign targets, or {@link #NO_MATCH}. */
    int findFirstTerm(int dimension, TermSet queryTerms) {
        for (int index = 0; index < queryTerms.size(); index++) {
            if (hasTerm(dimension, queryTerms.get(index))) {
                return index;
            }
        }
        return NO_MATCH;
    }

    /** Returns the index of the first creative that fits and is not blocked, or {@link #NO_MATCH}. */
    int findCreative(Query query) {
        int offset = (int) data[Terms.DIMENSION_COUNT];
        for (int creativeIndex = 0; offset < data.length; creativeIndex++) {
            int endOffset = (int) data[offset + RECORD_END];
            long format = data[offset + FORMAT_TERM];
            boolean isAllowed = format == Terms.VIDEO
                    ? query.allowsVideo((int) data[offset + DURATION_SECONDS], data[offset + MIME_TERM])
                    : query.getTerms(Terms.FORMAT).contains(format);
            for (int index = offset + BLOCKABLE_TERMS; isAllowed && index < endOffset; index++) {
                isAllowed = !query.isBlocked(data[index]);
            }
            if (isAllowed) {
                return creativeIndex;
            }
            offset = endOffset;
        }
        return NO_MATCH;
    }

    /** Selects each targeted dimension for which the cross product of terms stays within its limit. */
    private int selectIndexedDimensions() {
        long maxLeafCount = MAX_LEAVES_PER_TERM * (data[Terms.DIMENSION_COUNT] - data[0]);
        long leafCount = 1;
        int mask = 0;
        for (int dimension = 0; dimension < Terms.DIMENSION_COUNT; dimension++) {
            int termCount = getTermCount(dimension);
            if (termCount > 0 && leafCount * termCount <= maxLeafCount) {
                leafCount *= termCount;
                mask |= 1 << dimension;
            }
        }
        return mask;
    }

    private static long[] encodeData(Campaign campaign, Terms terms) {
        Targeting targeting = campaign.targeting();
        var data = new LongArrayList(64);
        data.size(Terms.DIMENSION_COUNT + 1);
        if (targeting.dealIds().isEmpty()) {
            appendTerms(data, Terms.DEAL, List.of(Terms.OPEN_AUCTION), Long::longValue);
        } else {
            appendTerms(data, Terms.DEAL, targeting.dealIds(), terms::hashId);
        }
        appendTerms(data, Terms.DOMAIN, targeting.domains(), terms::hashIgnoringCase);
        appendTerms(data, Terms.SEGMENT, targeting.segments(), terms::hashId);
        appendTerms(data, Terms.FORMAT, campaign.creatives(), creative -> hashFormat(creative, terms));
        appendTerms(data, Terms.COUNTRY, targeting.countries(), terms::hashCountry);
        appendTerms(data, Terms.DEVICE_TYPE, targeting.deviceTypes(), type -> terms.hashNumber(type));
        data.set(Terms.DIMENSION_COUNT, data.size());
        campaign.creatives().forEach(creative -> appendCreative(data, creative, terms));
        return data.toLongArray();
    }

    private static <T> void appendTerms(LongArrayList data, int dimension, List<T> values, ToLongFunction<T> hasher) {
        long[] sortedTerms = new long[values.size()];
        Arrays.setAll(sortedTerms, index -> hasher.applyAsLong(values.get(index)));
        Arrays.sort(sortedTerms);
        data.set(dimension, data.size());
        for (int index = 0; index < sortedTerms.length; index++) {
            if (index == 0 || sortedTerms[index] != sortedTerms[index - 1]) {
                data.add(sortedTerms[index]);
            }
        }
    }

    private static void appendCreative(LongArrayList data, Creative creative, Terms terms) {
        int offset = data.size();
        data.size(offset + BLOCKABLE_TERMS);
        data.set(offset + FORMAT_TERM, hashFormat(creative, terms));
        data.set(offset + DURATION_SECONDS, creative.durationSeconds());
        data.set(offset + MIME_TERM, terms.hashIgnoringCase(creative.mimeType()));
        data.add(terms.hashAdvertiser(creative.advertiserDomain()));
        for (String category : creative.categories()) {
            // IAB7-39 is also stored as IAB7, because a blocked category blocks its subcategories.
            for (int end = category.length(); end > 0; end = category.lastIndexOf('-', end - 1)) {
                data.add(terms.hashCategory(category.substring(0, end)));
            }
        }
        data.set(offset + RECORD_END, data.size());
    }

    private static long hashFormat(Creative creative, Terms terms) {
        return creative.format() == Creative.Format.VIDEO
                ? Terms.VIDEO
                : terms.hashBannerSize(creative.width(), creative.height());
    }

    private static long roundUpToMillis(@Nullable Instant time, long defaultMillis) {
        return time == null ? defaultMillis : time.plusNanos(999_999).toEpochMilli();
    }
}
