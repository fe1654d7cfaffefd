package com.saltmarsh.auction;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Bitmaps over the slots of one chunk of a {@link PostingList}, with which a match skips up to 64 postings at once. */
final class ChunkBitmaps {
    private final long[] chunk;
    private final long[] slotsBySignatureBit = new long[Long.SIZE];
    private final long maxPriceMicros;

    /** For each kind of creative filter and each slot, the slots with the same filter, or 0 until that is needed. */
    private long @Nullable [] slotsWithSameFilter;

    // No campaign of the chunk starts or ends inside this interval, which is empty at first.
    private long intervalStartMillis;
    private long intervalEndMillis;
    private long scheduledSlots;

    ChunkBitmaps(long[] chunk) {
        this.chunk = chunk;
        long highestMicros = 0;
        for (int slot = 0; slot < PostingList.getSize(chunk); slot++) {
            flipSignatureBits(slot, getWord(slot, Postings.SIGNATURE));
            highestMicros = Math.max(highestMicros, Postings.getMaxPriceMicros(getWord(slot, Postings.LIMITS)));
        }
        maxPriceMicros = highestMicros;
    }

    long getMaxPriceMicros() {
        return maxPriceMicros;
    }

    void flipSignatureBits(int slot, long signatureBits) {
        for (long bits = signatureBits; bits != 0; bits &= bits - 1) {
            slotsBySignatureBit[Long.numberOfTrailingZeros(bits)] ^= 1L << slot;
        }
    }

    /** Returns the slots whose signature has any of {@code formatBits} and all of {@code requiredBits}. */
    long findSlots(long formatBits, long requiredBits) {
        long slots = 0;
        for (long bits = formatBits; bits != 0; bits &= bits - 1) {
            slots |= slotsBySignatureBit[Long.numberOfTrailingZeros(bits)];
        }
        for (long bits = requiredBits; bits != 0; bits &= bits - 1) {
            slots &= slotsBySignatureBit[Long.numberOfTrailingZeros(bits)];
        }
        return slots;
    }

    long findScheduledSlots(long epochMillis, IntFunction<IndexedCampaign> campaigns) {
        if (epochMillis < intervalStartMillis || epochMillis >= intervalEndMillis) {
            updateSchedule(epochMillis, campaigns);
        }
        return scheduledSlots;
    }

    /** Returns the slots that have the same creative filter of {@code kind} as {@code slot}. */
    long findSlotsWithSameFilter(int kind, int slot) {
        if (slotsWithSameFilter == null) {
            slotsWithSameFilter = new long[CreativeFilters.KIND_COUNT * PostingList.CHUNK_CAPACITY];
        }
        int index = kind * PostingList.CHUNK_CAPACITY + slot;
        if (slotsWithSameFilter[index] == 0) {
            slotsWithSameFilter[index] = findSlotsWithFilter(kind, getFilterId(kind, slot));
        }
        return slotsWithSameFilter[index];
    }

    private long findSlotsWithFilter(int kind, int filterId) {
        long slots = 0;
        for (int slot = 0; slot < PostingList.getSize(chunk); slot++) {
            slots |= getFilterId(kind, slot) == filterId ? 1L << slot : 0;
        }
        return slots;
    }

    private void updateSchedule(long epochMillis, IntFunction<IndexedCampaign> campaigns) {
        intervalStartMillis = Long.MIN_VALUE;
        intervalEndMillis = Long.MAX_VALUE;
        scheduledSlots = -1;
        for (long slots = findSlots(Signatures.HAS_SCHEDULE, 0); slots != 0; slots &= slots - 1) {
            int slot = Long.numberOfTrailingZeros(slots);
            IndexedCampaign campaign = campaigns.apply(Postings.getCampaignIndex(getWord(slot, Postings.SORT_KEY)));
            narrowInterval(campaign.startMillis, epochMillis);
            narrowInterval(campaign.endMillis, epochMillis);
            scheduledSlots ^= campaign.isScheduledAt(epochMillis) ? 0 : 1L << slot;
        }
    }

    private void narrowInterval(long boundaryMillis, long epochMillis) {
        if (boundaryMillis <= epochMillis) {
            intervalStartMillis = Math.max(intervalStartMillis, boundaryMillis);
        } else {
            intervalEndMillis = Math.min(intervalEndMillis, boundaryMillis);
        }
    }

    private int getFilterId(int kind, int slot) {
        return CreativeFilters.getFilterId(getWord(slot, Postings.CREATIVE_FILTERS), kind);
    }

    private long getWord(int slot, int wordIndex) {
        return chunk[PostingList.getOffset(slot) + wordIndex];
    }
}
