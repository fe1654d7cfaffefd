package com.saltmarsh.auction;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * {@link Postings} in descending bid price, in chunks of up to 64, so that an edit moves few postings and updates the
 * bitmaps of one chunk only. A chunk is an array of its size and its postings.
 *
 * <p>A position is {@code chunkIndex * CHUNK_CAPACITY + slot}, so some positions have no posting.
 */
final class PostingList {
    static final int CHUNK_CAPACITY = Long.SIZE;

    private static final int SIZE_OFFSET = 0;
    /** Never written, because it has no capacity. */
    private static final long[] EMPTY_CHUNK = {0};

    private static final ChunkBitmaps[] NO_BITMAPS = {};

    private long[][] chunks = {EMPTY_CHUNK};

    /** Parallel to {@link #chunks}, or empty while there is one chunk. */
    private ChunkBitmaps[] bitmaps = NO_BITMAPS;

    /** Returns the form in which a table stores this list. Most lists are one chunk, which then stands alone. */
    Object pack() {
        return chunks.length == 1 ? chunks[0] : this;
    }

    /** Reverses {@link #pack}. A single chunk is put into {@code view}, a list with one chunk that is not in use. */
    static PostingList unpack(Object packedList, PostingList view) {
        if (packedList instanceof long[] chunk) {
            view.chunks[0] = chunk;
            return view;
        }
        return (PostingList) packedList;
    }

    /** Loads the first cache line of a result of {@link #pack}. See {@link ListMap#prefetch}. */
    static long prefetch(Object packedList) {
        return packedList instanceof long[] chunk ? chunk[getOffset(0)] : 0;
    }

    static int getSize(long[] chunk) {
        return (int) chunk[SIZE_OFFSET];
    }

    static int getOffset(int slot) {
        return 1 + slot * Postings.WORD_COUNT;
    }

    static int getChunkIndex(int position) {
        return position >>> 6;
    }

    static int getSlot(int position) {
        return position & (CHUNK_CAPACITY - 1);
    }

    /** Empties a list that has one chunk. */
    PostingList clear() {
        chunks[0] = EMPTY_CHUNK;
        return this;
    }

    boolean isEmpty() {
        return getSize(chunks[0]) == 0;
    }

    int getChunkCount() {
        return chunks.length;
    }

    long[] getChunk(int chunkIndex) {
        return chunks[chunkIndex];
    }

    int getEndPosition() {
        return (chunks.length - 1) * CHUNK_CAPACITY + getSize(chunks[chunks.length - 1]);
    }

    long getWord(int position, int wordIndex) {
        return chunks[getChunkIndex(position)][getOffset(getSlot(position)) + wordIndex];
    }

    /** Returns the position of the posting after the one at {@code position}, or {@link PostingScanner#END}. */
    int getNextPosition(int position) {
        int chunkIndex = getChunkIndex(position);
        if (getSlot(position) + 1 < getSize(chunks[chunkIndex])) {
            return position + 1;
        }
        return chunkIndex + 1 < chunks.length ? (chunkIndex + 1) * CHUNK_CAPACITY : PostingScanner.END;
    }

    ChunkBitmaps getBitmaps(int chunkIndex) {
        return bitmaps[chunkIndex];
    }

    /** Returns the position of {@code sortKey}, or else one that separates the lower keys from the higher ones. */
    int findPosition(long sortKey) {
        int chunkIndex = findChunkIndex(sortKey);
        return chunkIndex * CHUNK_CAPACITY + findSlot(chunks[chunkIndex], sortKey);
    }

    void addPosting(long[] posting, ChunkPool pool, IntFunction<IndexedCampaign> campaigns) {
        long sortKey = posting[Postings.SORT_KEY];
        int chunkIndex = findChunkIndex(sortKey);
        if (getSize(chunks[chunkIndex]) == CHUNK_CAPACITY) {
            splitChunk(chunkIndex, pool, campaigns);
            chunkIndex = findChunkIndex(sortKey);
        }
        int size = getSize(chunks[chunkIndex]);
        int slot = findSlot(chunks[chunkIndex], sortKey);
        int offset = getOffset(slot);
        long[] chunk = resizeChunk(chunkIndex, size + 1, pool);
        System.arraycopy(chunk, offset, chunk, offset + Postings.WORD_COUNT, getOffset(size) - offset);
        System.arraycopy(posting, 0, chunk, offset, Postings.WORD_COUNT);
        if (bitmaps.length > 0) {
            bitmaps[chunkIndex].insertSlot(chunk, slot, campaigns);
        }
    }

    void removePosting(long sortKey, ChunkPool pool, IntFunction<IndexedCampaign> campaigns) {
        int position = getPosition(sortKey);
        int chunkIndex = getChunkIndex(position);
        int offset = getOffset(getSlot(position));
        int size = getSize(chunks[chunkIndex]) - 1;
        long[] chunk = resizeChunk(chunkIndex, size, pool);
        System.arraycopy(chunk, offset + Postings.WORD_COUNT, chunk, offset, getOffset(size) - offset);
        if (bitmaps.length > 0) {
            bitmaps[chunkIndex].removeSlot(chunk, getSlot(position));
        }
        mergeSmallChunks(chunkIndex, pool, campaigns);
        mergeSmallChunks(chunkIndex - 1, pool, campaigns);
    }

    void flipSignatureBits(long sortKey, long bits) {
        int position = getPosition(sortKey);
        int chunkIndex = getChunkIndex(position);
        chunks[chunkIndex][getOffset(getSlot(position)) + Postings.SIGNATURE] ^= bits;
        if (bitmaps.length > 0) {
            bitmaps[chunkIndex].flipSignatureBits(getSlot(position), bits);
        }
    }

    private int getPosition(long sortKey) {
        int position = findPosition(sortKey);
        if (position == getEndPosition() || getWord(position, Postings.SORT_KEY) != sortKey) {
            throw new IllegalStateException("campaignIndex=%d has no posting at bidPriceMicros=%d"
                    .formatted(Postings.getCampaignIndex(sortKey), Postings.getBidPriceMicros(sortKey)));
        }
        return position;
    }

    /** Returns the last chunk that starts at or before {@code sortKey}, or else the first. */
    private int findChunkIndex(long sortKey) {
        int low = 0;
        int high = chunks.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks[middle][getOffset(0) + Postings.SORT_KEY] <= sortKey) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static int findSlot(long[] chunk, long sortKey) {
        int low = 0;
        int high = getSize(chunk);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (chunk[getOffset(middle) + Postings.SORT_KEY] < sortKey) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Sets the size of a chunk whose postings are about to change, and returns the chunk. */
    private long[] resizeChunk(int chunkIndex, int size, ChunkPool pool) {
        if (chunks[chunkIndex].length < getOffset(size)) {
            int capacity = Math.min(CHUNK_CAPACITY, size + size / 3);
            chunks[chunkIndex] = pool.growChunk(chunks[chunkIndex], capacity);
        }
        chunks[chunkIndex][SIZE_OFFSET] = size;
        return chunks[chunkIndex];
    }

    private void splitChunk(int chunkIndex, ChunkPool pool, IntFunction<IndexedCampaign> campaigns) {
        int movedCount = chunks.length - chunkIndex;
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        System.arraycopy(chunks, chunkIndex, chunks, chunkIndex + 1, movedCount);
        bitmaps = Arrays.copyOf(bitmaps, chunks.length);
        System.arraycopy(bitmaps, chunkIndex, bitmaps, chunkIndex + 1, movedCount);
        int halfSize = CHUNK_CAPACITY / 2;
        chunks[chunkIndex + 1] = EMPTY_CHUNK;
        long[] first = resizeChunk(chunkIndex, halfSize, pool);
        long[] second = resizeChunk(chunkIndex + 1, halfSize, pool);
        System.arraycopy(first, getOffset(halfSize), second, getOffset(0), halfSize * Postings.WORD_COUNT);
        bitmaps[chunkIndex] = new ChunkBitmaps(first, campaigns);
        bitmaps[chunkIndex + 1] = new ChunkBitmaps(second, campaigns);
    }

    /** Merges a chunk with the next if either is empty, or if together they fill at most half a chunk. */
    private void mergeSmallChunks(int chunkIndex, ChunkPool pool, IntFunction<IndexedCampaign> campaigns) {
        if (chunkIndex < 0 || chunkIndex + 1 >= chunks.length) {
            return;
        }
        long[] second = chunks[chunkIndex + 1];
        int firstSize = getSize(chunks[chunkIndex]);
        int secondSize = getSize(second);
        if (firstSize > 0 && secondSize > 0 && firstSize + secondSize > CHUNK_CAPACITY / 2) {
            return;
        }
        long[] first = resizeChunk(chunkIndex, firstSize + secondSize, pool);
        System.arraycopy(second, getOffset(0), first, getOffset(firstSize), secondSize * Postings.WORD_COUNT);
        int movedCount = chunks.length - chunkIndex - 2;
        System.arraycopy(chunks, chunkIndex + 2, chunks, chunkIndex + 1, movedCount);
        chunks = Arrays.copyOf(chunks, chunks.length - 1);
        bitmaps[chunkIndex] = new ChunkBitmaps(first, campaigns);
        System.arraycopy(bitmaps, chunkIndex + 2, bitmaps, chunkIndex + 1, movedCount);
        bitmaps = chunks.length == 1 ? NO_BITMAPS : Arrays.copyOf(bitmaps, chunks.length);
    }
}
