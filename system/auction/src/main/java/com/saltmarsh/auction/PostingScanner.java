package com.saltmarsh.auction;

import org.jspecify.annotations.Nullable;

/** Skips the postings that cannot bid on the selected impression. The others are candidates for the {@link Evaluator}. */
final class PostingScanner {
    static final int END = Integer.MAX_VALUE;

    /** Most searches drop fewer candidates than this, for which the creative filters would only add cache misses. */
    private static final int UNFILTERED_CANDIDATE_COUNT = 16;

    private static final int POSTING_STEPS = 6;
    private static final int CHUNK_STEPS = 4;

    private final Query query;
    private final Signatures signatures;
    private final TermFilters.Cache termFilters;
    private final CreativeFilterCache creativeFilters;
    private final SlotFilters.Cache slotFilters;
    private final RefusedPrices refusedPrices;
    private final CampaignIndex campaigns;
    private final IndexedCampaign scheduledCampaign;
    private long serialNumber;
    private long epochMillis;
    private long formatBits;
    private long requiredBits;

    /** The candidates of this search that have not become a bid. */
    private long candidateCount;

    private int slotSettingMask;

    PostingScanner(CampaignIndex index, Query query) {
        this.query = query;
        campaigns = index;
        scheduledCampaign = new IndexedCampaign(index.encoder);
        signatures = index.signatures;
        refusedPrices = index.refusedPrices;
        termFilters = index.termFilters.new Cache();
        creativeFilters = new CreativeFilterCache(index.creativeFilters, query);
        slotFilters = index.slotFilters.new Cache(query);
    }

    boolean excludesAllCampaigns(Pricing pricing) {
        return slotFilters.excludesAllCampaigns(pricing);
    }

    /** Starts a search among either the exhausted campaigns or the others. */
    void startSearch(long newEpochMillis, boolean isExhausted) {
        serialNumber++;
        candidateCount = 0;
        slotSettingMask = SlotFilters.computeSettingMask(query);
        epochMillis = newEpochMillis;
        formatBits = signatures.findFormatBits(query);
        requiredBits = signatures.findRequiredBits(query, isExhausted);
    }

    void onCandidateAccepted() {
        candidateCount--;
    }

    /**
     * Returns the position of the first candidate from {@code startPosition}, or {@link #END}. It may instead return an
     * earlier posting whose price is below {@code minPriceMicros}.
     */
    int findCandidate(PostingList list, int startPosition, Pricing pricing, long minPriceMicros) {
        long slots = -1L << PostingList.getSlot(startPosition);
        for (int index = PostingList.getChunkIndex(startPosition); index < list.getChunkCount(); index++) {
            query.work.countSteps(CHUNK_STEPS);
            long[] chunk = list.getChunk(index);
            // Most searches end after a few postings, for which bitmaps would only add cache misses.
            ChunkBitmaps bitmaps = index == 0 ? null : list.getBitmaps(index);
            slots &= bitmaps == null ? getUsedSlots(chunk) : findSlots(bitmaps, pricing);
            slots = slots == 0 ? 0 : skipSlots(chunk, bitmaps, slots, pricing, minPriceMicros);
            if (slots != 0) {
                return index * PostingList.CHUNK_CAPACITY + Long.numberOfTrailingZeros(slots);
            }
            slots = -1;
        }
        return END;
    }

    /** Returns whether {@code position}, which is before the end of the list, has a posting that is a candidate. */
    boolean isCandidate(PostingList list, int position, Pricing pricing) {
        long[] chunk = list.getChunk(PostingList.getChunkIndex(position));
        return skipSlots(chunk, null, getUsedSlots(chunk) & (1L << PostingList.getSlot(position)), pricing, 0) != 0;
    }

    private long findSlots(ChunkBitmaps bitmaps, Pricing pricing) {
        if (bitmaps.getMaxPriceMicros() < pricing.floorMicros) {
            return 0;
        }
        return bitmaps.filterBySchedule(bitmaps.findSlots(formatBits, requiredBits), epochMillis);
    }

    /** Clears bits of {@code initialSlots} until the lowest is a candidate or is below {@code minPriceMicros}. */
    private long skipSlots(
            long[] chunk, @Nullable ChunkBitmaps bitmaps, long initialSlots, Pricing pricing, long minPriceMicros) {
        long slots = initialSlots;
        while (slots != 0) {
            query.work.countSteps(POSTING_STEPS);
            int slot = Long.numberOfTrailingZeros(slots);
            int offset = PostingList.getOffset(slot);
            long sortKey = chunk[offset + Postings.SORT_KEY];
            if (pricing.getPriceMicros(sortKey) < minPriceMicros) {
                break;
            }
            long signature = chunk[offset + Postings.SIGNATURE];
            long excludedSlots = 1L << slot;
            if (matchesSignature(signature)
                    && matchesBudget(signature, sortKey, pricing)
                    && !query.isMarkedAsDuplicate(Postings.getCampaignIndex(sortKey))
                    && matchesLimits(chunk[offset + Postings.LIMITS], pricing)) {
                boolean isFiltered = candidateCount++ >= UNFILTERED_CANDIDATE_COUNT;
                boolean isExcluded = isFiltered
                        && slotFilters.excludesCampaign(Postings.getCampaignIndex(sortKey), slotSettingMask, pricing);
                // A shared filter of an excluded posting can exclude others of the chunk too.
                int kind = isFiltered
                        ? creativeFilters.findExcludingKind(
                                chunk[offset + Postings.CREATIVE_FILTERS], pricing, /* readsOnlyShared= */ isExcluded)
                        : CreativeFilterCache.NO_KIND;
                if (!isExcluded && kind == CreativeFilterCache.NO_KIND && isScheduled(signature, sortKey)) {
                    break;
                }
                if (kind != CreativeFilterCache.NO_KIND && bitmaps != null) {
                    excludedSlots = bitmaps.findSlotsWithSameFilter(kind, slot);
                }
            }
            slots &= ~excludedSlots;
        }
        return slots;
    }

    private boolean matchesSignature(long signature) {
        return (signature & requiredBits) == requiredBits && (signature & formatBits) != 0;
    }

    /** Reads the price only if it is at most the campaign's maximum. A search among the exhausted campaigns ignores it. */
    long getRefusedPriceMicros(int campaignIndex, long signature) {
        return (signature & Signatures.EXHAUSTED) == 0 || (requiredBits & Signatures.FUNDED) == 0
                ? RefusedPrices.NONE
                : refusedPrices.get(campaignIndex);
    }

    private boolean matchesBudget(long signature, long sortKey, Pricing pricing) {
        if ((requiredBits & Signatures.FUNDED) == 0) {
            return RefusedPrices.isExhausted(refusedPrices.get(Postings.getCampaignIndex(sortKey)));
        }
        return RefusedPrices.canPay(
                getRefusedPriceMicros(Postings.getCampaignIndex(sortKey), signature), pricing.getPriceMicros(sortKey));
    }

    private boolean matchesLimits(long limits, Pricing pricing) {
        return Postings.getMaxPriceMicros(limits) >= pricing.floorMicros
                && termFilters.mayMatch(Postings.getTermFilterId(limits), query, serialNumber);
    }

    private boolean isScheduled(long signature, long sortKey) {
        return (signature & Signatures.HAS_SCHEDULE) == 0
                || scheduledCampaign
                        .wrap(campaigns.getWords(Postings.getCampaignIndex(sortKey)))
                        .isScheduledAt(epochMillis);
    }

    /** No chunk of a list in the table is empty. */
    private static long getUsedSlots(long[] chunk) {
        return -1L >>> (Long.SIZE - PostingList.getSize(chunk));
    }
}
