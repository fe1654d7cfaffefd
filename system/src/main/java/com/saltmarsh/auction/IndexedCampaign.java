package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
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

    final int campaignIndex;
    final long bidPriceMicros;
    final long maxPriceMicros;
    final long startMillis;
    final long endMillis;
    final IndexedCreative[] creatives;

    /** The offset of each dimension and of the end, followed by each dimension's sorted terms. */
    private final long[] data;

    private final int indexedDimensionMask;

    IndexedCampaign(int campaignIndex, Campaign campaign, Terms terms) {
        this.campaignIndex = campaignIndex;
        bidPriceMicros = campaign.bidPriceMicros();
        maxPriceMicros = campaign.maxBidPriceMicros();
        startMillis = roundUpToMillis(campaign.startTime(), Long.MIN_VALUE);
        endMillis = roundUpToMillis(campaign.endTime(), Long.MAX_VALUE);
        creatives = new IndexedCreative[campaign.creatives().size()];
        Arrays.setAll(creatives, index -> IndexedCreative.of(campaign, index, terms));
        data = encodeData(campaign.targeting(), creatives, terms);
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

    /** Returns whether the campaign targets everything in {@code dimension}, or one of {@code queryTerms}. */
    boolean matchesDimension(int dimension, TermSet queryTerms) {
        int termCount = getTermCount(dimension);
        if (termCount > queryTerms.size()) {
            return findFirstTerm(dimension, queryTerms) != NO_MATCH;
        }
        for (int index = 0; index < termCount; index++) {
            if (queryTerms.contains(getTerm(dimension, index))) {
                return true;
            }
        }
        return termCount == 0;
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

    private static long[] encodeData(Targeting targeting, IndexedCreative[] creatives, Terms terms) {
        var data = new LongArrayList(64);
        data.size(Terms.DIMENSION_COUNT + 1);
        if (targeting.dealIds().isEmpty()) {
            appendTerms(data, Terms.DEAL, List.of(Terms.OPEN_AUCTION), Long::longValue);
        } else {
            appendTerms(data, Terms.DEAL, targeting.dealIds(), terms::hashId);
        }
        appendTerms(data, Terms.DOMAIN, targeting.domains(), terms::hashDomain);
        appendTerms(data, Terms.SEGMENT, targeting.segments(), terms::hashId);
        appendTerms(data, Terms.FORMAT, Arrays.asList(creatives), IndexedCreative::formatTerm);
        appendTerms(data, Terms.COUNTRY, targeting.countries(), terms::hashCountry);
        appendTerms(data, Terms.DEVICE_TYPE, targeting.deviceTypes(), type -> terms.hashNumber(type));
        data.set(Terms.DIMENSION_COUNT, data.size());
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

    private static long roundUpToMillis(@Nullable Instant time, long defaultMillis) {
        return time == null ? defaultMillis : time.plusNanos(999_999).toEpochMilli();
    }
}
