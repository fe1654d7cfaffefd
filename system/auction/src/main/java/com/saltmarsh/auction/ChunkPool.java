package com.saltmarsh.auction;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Passes the array that one {@link PostingList} has outgrown to the next that needs its capacity. Such arrays are in the
 * old generation, where they would stay as garbage until a full collection. See journal/start.md.
 */
final class ChunkPool {
    private static final int MAX_CHUNKS_PER_CAPACITY = 32;

    private final List<ArrayDeque<long[]>> chunksByCapacity = Stream.generate(ArrayDeque<long[]>::new)
            .limit(PostingList.CHUNK_CAPACITY + 1)
            .toList();

    /** Returns a copy of {@code chunk} with the larger {@code capacity}, and keeps {@code chunk} for reuse. */
    long[] growChunk(long[] chunk, int capacity) {
        long[] pooledChunk = chunksByCapacity.get(capacity).pollLast();
        long[] grownChunk = pooledChunk == null ? new long[PostingList.getOffset(capacity)] : pooledChunk;
        System.arraycopy(chunk, 0, grownChunk, 0, chunk.length);
        ArrayDeque<long[]> freeChunks = chunksByCapacity.get(chunk.length / Postings.WORD_COUNT);
        if (chunk.length > Postings.WORD_COUNT && freeChunks.size() < MAX_CHUNKS_PER_CAPACITY) {
            freeChunks.add(chunk);
        }
        return grownChunk;
    }
}
