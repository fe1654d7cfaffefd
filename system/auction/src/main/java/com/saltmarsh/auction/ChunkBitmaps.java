package com.saltmarsh.auction;

import static com.saltmarsh.auction.CreativeFilters.KIND_COUNT;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Bitmaps over the slots of one chunk of a {@link PostingList}, with which a match skips up to 64 postings at once. The
 * writer keeps them current, because searchers may write nothing that they share.
 */
final class ChunkBitmaps {
    private static final long[] NO_SCHEDULES = {};

    private final long[] slotsBySignatureBit = new long[Long.SIZE];

    /** For each slot and each kind of creative filter, the slots with the same filter. */
    private final long[] slotsWithSameFilter = new long[PostingList.CHUNK_CAPACITY * KIND_COUNT];

    private long[] chunk;
    private long maxPriceMicros;

    /** For each distinct schedule: its start, its end, and its slots. */
    private long[] schedules = NO_SCHEDULES;

    ChunkBitmaps(long[] chunk, IntFunction<IndexedCampaign> campaigns) {
        this.chunk = chunk;
        for (int slot = 0; slot < PostingList.getSize(chunk); slot++) {
            flipSignatureBits(slot, getWord(slot, Postings.SIGNATURE));
            addFilters(slot, /* slotCount= */ slot + 1);
            addLimits(slot, campaigns);
        }
    }

    /** Follows the insertion of a posting at {@code slot} of {@code newChunk}. */
    void insertSlot(long[] newChunk, int slot, IntFunction<IndexedCampaign> campaigns) {
        chunk = newChunk;
        long signature = getWord(slot, Postings.SIGNATURE);
        long higherSlots = -1L << slot;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            long slots = slotsBySignatureBit[bit];
            slotsBySignatureBit[bit] = slots + (slots & higherSlots) + (((signature >>> bit) & 1) << slot);
        }
        for (int offset = 2; offset < schedules.length; offset += 3) {
            schedules[offset] += schedules[offset] & higherSlots;
        }
        int size = PostingList.getSize(chunk);
        System.arraycopy(
                slotsWithSameFilter,
                slot * KIND_COUNT,
                slotsWithSameFilter,
                (slot + 1) * KIND_COUNT,
                (size - 1 - slot) * KIND_COUNT);
        for (int index = 0; index < size * KIND_COUNT; index++) {
            slotsWithSameFilter[index] += slotsWithSameFilter[index] & higherSlots;
        }
        addFilters(slot, size);
        addLimits(slot, campaigns);
    }

    /** Follows the removal of the posting at {@code slot} of {@code newChunk}. */
    void removeSlot(long[] newChunk, int slot) {
        chunk = newChunk;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            slotsBySignatureBit[bit] = removeBit(slotsBySignatureBit[bit], slot);
        }
        int size = PostingList.getSize(chunk);
        System.arraycopy(
                slotsWithSameFilter,
                (slot + 1) * KIND_COUNT,
                slotsWithSameFilter,
                slot * KIND_COUNT,
                (size - slot) * KIND_COUNT);
        for (int index = 0; index < size * KIND_COUNT; index++) {
            slotsWithSameFilter[index] = removeBit(slotsWithSameFilter[index], slot);
        }
        int keptLength = 0;
        for (int offset = 0; offset < schedules.length; offset += 3) {
            schedules[offset + 2] = removeBit(schedules[offset + 2], slot);
            if (schedules[offset + 2] != 0) {
                System.arraycopy(schedules, offset, schedules, keptLength, 3);
                keptLength += 3;
            }
        }
        schedules = keptLength == schedules.length ? schedules : Arrays.copyOf(schedules, keptLength);
        maxPriceMicros = 0;
        for (int index = 0; index < size; index++) {
            maxPriceMicros = Math.max(maxPriceMicros, Postings.getMaxPriceMicros(getWord(index, Postings.LIMITS)));
        }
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

    /** Returns those of {@code slots} whose campaigns are scheduled at {@code epochMillis}. */
    long filterBySchedule(long slots, long epochMillis) {
        long scheduledSlots = slots;
        for (int offset = 0; scheduledSlots != 0 && offset < schedules.length; offset += 3) {
            boolean isScheduled = epochMillis >= schedules[offset] && epochMillis < schedules[offset + 1];
            scheduledSlots &= isScheduled ? -1 : ~schedules[offset + 2];
        }
        return scheduledSlots;
    }

    /** Returns the slots that have the same creative filter of {@code kind} as {@code slot}. */
    long findSlotsWithSameFilter(int kind, int slot) {
        return slotsWithSameFilter[slot * KIND_COUNT + kind];
    }

    private void addFilters(int slot, int slotCount) {
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            int filterId = getFilterId(kind, slot);
            long sameSlots = 0;
            for (int other = 0; other < slotCount; other++) {
                if (getFilterId(kind, other) == filterId) {
                    sameSlots |= 1L << other;
                    slotsWithSameFilter[other * KIND_COUNT + kind] |= 1L << slot;
                }
            }
            slotsWithSameFilter[slot * KIND_COUNT + kind] = sameSlots;
        }
    }

    private int getFilterId(int kind, int slot) {
        return CreativeFilters.getFilterId(getWord(slot, Postings.CREATIVE_FILTERS), kind);
    }

    private void addLimits(int slot, IntFunction<IndexedCampaign> campaigns) {
        maxPriceMicros = Math.max(maxPriceMicros, Postings.getMaxPriceMicros(getWord(slot, Postings.LIMITS)));
        if ((getWord(slot, Postings.SIGNATURE) & Signatures.HAS_SCHEDULE) == 0) {
            return;
        }
        IndexedCampaign campaign = campaigns.apply(Postings.getCampaignIndex(getWord(slot, Postings.SORT_KEY)));
        int offset = 0;
        while (offset < schedules.length
                && (schedules[offset] != campaign.getStartMillis()
                        || schedules[offset + 1] != campaign.getEndMillis())) {
            offset += 3;
        }
        if (offset == schedules.length) {
            schedules = Arrays.copyOf(schedules, offset + 3);
            schedules[offset] = campaign.getStartMillis();
            schedules[offset + 1] = campaign.getEndMillis();
        }
        schedules[offset + 2] |= 1L << slot;
    }

    private static long removeBit(long slots, int slot) {
        long higherSlots = -1L << slot;
        return (slots & ~higherSlots) | ((slots >>> 1) & higherSlots);
    }

    private long getWord(int slot, int wordIndex) {
        return chunk[PostingList.getOffset(slot) + wordIndex];
    }
}
