package com.saltmarsh.auction;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.campaign.Targeting;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The part of a campaign that decides its eligibility and price, with short lists in one array to save cache misses. */
final class IndexedCampaign {
    static final int NO_MATCH = -1;

    /** Above the limit on creatives, so the formats are always inline. */
    private static final int MAX_INLINE_TERMS = 128;

    private static final int OFFSET_BITS = Long.SIZE / Terms.DIMENSION_COUNT;
    private static final @Nullable SharedTermList[] NO_SHARED_LISTS = new SharedTermList[Terms.DIMENSION_COUNT];

    final int campaignIndex;
    final long revision;
    final long bidPriceMicros;
    final long maxPriceMicros;
    final long startMillis;
    final long endMillis;
    final IndexedCreative[] creatives;

    /** The sorted terms of each dimension that has no shared list. */
    private final long[] inlineTerms;

    /** The end of each dimension in {@link #inlineTerms}, in {@link #OFFSET_BITS} each. */
    private final long endOffsets;

    private final @Nullable SharedTermList[] sharedLists;

    private IndexedCampaign(
            int campaignIndex,
            long revision,
            Campaign campaign,
            IndexedCreative[] creatives,
            long[] inlineTerms,
            long endOffsets,
            @Nullable SharedTermList[] sharedLists) {
        this.campaignIndex = campaignIndex;
        this.revision = revision;
        bidPriceMicros = campaign.bidPriceMicros();
        maxPriceMicros = campaign.maxBidPriceMicros();
        startMillis = roundUpToMillis(campaign.startTime(), Long.MIN_VALUE);
        endMillis = roundUpToMillis(campaign.endTime(), Long.MAX_VALUE);
        this.creatives = creatives;
        this.inlineTerms = inlineTerms;
        this.endOffsets = endOffsets;
        this.sharedLists = sharedLists;
    }

    static IndexedCampaign of(int campaignIndex, long revision, Campaign campaign, Terms terms) {
        return create(campaignIndex, revision, campaign, indexCreatives(campaign, terms), null, terms);
    }

    /** Returns {@code edit} with the {@code keptParts} of this campaign, at a cost that their size does not raise. */
    IndexedCampaign applyEdit(long newRevision, Campaign edit, Set<CampaignPart> keptParts, Terms terms) {
        IndexedCreative[] newCreatives =
                keptParts.contains(CampaignPart.CREATIVES) ? creatives : indexCreatives(edit, terms);
        boolean keepsTargeting = keptParts.contains(CampaignPart.TARGETING);
        return keepsTargeting && keptParts.contains(CampaignPart.CREATIVES)
                ? new IndexedCampaign(campaignIndex, newRevision, edit, creatives, inlineTerms, endOffsets, sharedLists)
                : create(campaignIndex, newRevision, edit, newCreatives, keepsTargeting ? this : null, terms);
    }

    private static IndexedCampaign create(
            int campaignIndex,
            long revision,
            Campaign campaign,
            IndexedCreative[] creatives,
            @Nullable IndexedCampaign targetingSource,
            Terms terms) {
        var allInlineTerms = new LongArrayList();
        @Nullable SharedTermList[] lists = targetingSource == null ? NO_SHARED_LISTS : targetingSource.sharedLists;
        long offsets = 0;
        for (int dimension = 0; dimension < Terms.DIMENSION_COUNT; dimension++) {
            long[] sortedTerms = targetingSource == null || dimension == Terms.FORMAT
                    ? hashDimension(dimension, campaign.targeting(), creatives, terms)
                    : targetingSource.copyInlineTerms(dimension);
            if (sortedTerms.length <= MAX_INLINE_TERMS) {
                allInlineTerms.addElements(allInlineTerms.size(), sortedTerms);
            } else {
                lists = lists.clone();
                lists[dimension] = terms.internValue(new SharedTermList(sortedTerms));
            }
            offsets |= (long) allInlineTerms.size() << (dimension * OFFSET_BITS);
        }
        return new IndexedCampaign(
                campaignIndex, revision, campaign, creatives, allInlineTerms.toLongArray(), offsets, lists);
    }

    private static IndexedCreative[] indexCreatives(Campaign campaign, Terms terms) {
        var creatives = new IndexedCreative[campaign.creatives().size()];
        Arrays.setAll(creatives, index -> IndexedCreative.of(campaign, index, terms));
        return creatives;
    }

    private long[] copyInlineTerms(int dimension) {
        return Arrays.copyOfRange(inlineTerms, getStartOffset(dimension), getEndOffset(dimension));
    }

    boolean hasSchedule() {
        return startMillis != Long.MIN_VALUE || endMillis != Long.MAX_VALUE;
    }

    boolean isScheduledAt(long epochMillis) {
        return epochMillis >= startMillis && epochMillis < endMillis;
    }

    int getTermCount(int dimension) {
        SharedTermList list = sharedLists[dimension];
        return list == null ? getEndOffset(dimension) - getStartOffset(dimension) : list.sortedTerms.length;
    }

    long getTerm(int dimension, int termIndex) {
        SharedTermList list = sharedLists[dimension];
        return list == null ? inlineTerms[getStartOffset(dimension) + termIndex] : list.sortedTerms[termIndex];
    }

    boolean hasTerm(int dimension, long term) {
        SharedTermList list = sharedLists[dimension];
        if (list != null) {
            return Arrays.binarySearch(list.sortedTerms, term) >= 0;
        }
        int startOffset = getStartOffset(dimension);
        int endOffset = getEndOffset(dimension);
        return endOffset - startOffset <= TermSet.MAX_LINEAR_SIZE
                ? TermSet.containsLinear(inlineTerms, startOffset, endOffset, term)
                : Arrays.binarySearch(inlineTerms, startOffset, endOffset, term) >= 0;
    }

    /** Returns a 64-bit hash of a dimension's terms. Their sum is one, because each term is a seeded hash. */
    long computeFingerprint(int dimension) {
        long fingerprint = 0;
        for (int index = getTermCount(dimension) - 1; index >= 0; index--) {
            fingerprint += getTerm(dimension, index);
        }
        return fingerprint;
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

    private int getStartOffset(int dimension) {
        return extractOffset(endOffsets << OFFSET_BITS, dimension);
    }

    private int getEndOffset(int dimension) {
        return extractOffset(endOffsets, dimension);
    }

    private static int extractOffset(long offsets, int dimension) {
        return (int) (offsets >>> (dimension * OFFSET_BITS)) & ((1 << OFFSET_BITS) - 1);
    }

    private static long[] hashDimension(int dimension, Targeting targeting, IndexedCreative[] creatives, Terms terms) {
        return switch (dimension) {
            case Terms.DEAL ->
                targeting.dealIds().isEmpty()
                        ? new long[] {Terms.OPEN_AUCTION}
                        : hashValues(targeting.dealIds(), terms::hashId);
            case Terms.DOMAIN -> hashValues(targeting.domains(), terms::hashTargetedDomain);
            case Terms.SEGMENT -> hashValues(targeting.segments(), terms::hashId);
            case Terms.FORMAT -> hashValues(Arrays.asList(creatives), IndexedCreative::formatTerm);
            case Terms.COUNTRY -> hashValues(targeting.countries(), terms::hashCountry);
            case Terms.DEVICE_TYPE -> hashValues(targeting.deviceTypes(), type -> terms.hashNumber(type));
            default -> throw new IllegalArgumentException("dimension=%d does not exist".formatted(dimension));
        };
    }

    /** Returns the distinct terms of {@code values} in ascending order. */
    private static <T> long[] hashValues(List<T> values, ToLongFunction<T> hasher) {
        long[] sortedTerms = new long[values.size()];
        Arrays.setAll(sortedTerms, index -> hasher.applyAsLong(values.get(index)));
        LongArrays.radixSort(sortedTerms);
        int distinctCount = 0;
        for (long term : sortedTerms) {
            if (distinctCount == 0 || term != sortedTerms[distinctCount - 1]) {
                sortedTerms[distinctCount++] = term;
            }
        }
        return distinctCount == sortedTerms.length ? sortedTerms : Arrays.copyOf(sortedTerms, distinctCount);
    }

    private static long roundUpToMillis(@Nullable Instant time, long defaultMillis) {
        return time == null ? defaultMillis : time.plusNanos(999_999).toEpochMilli();
    }
}
