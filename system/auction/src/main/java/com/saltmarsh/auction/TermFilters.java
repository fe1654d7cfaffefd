package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Bloom filters of the targeting lists that neither a campaign's keys nor its signature decide, such as 5,000 domains.
 * Campaigns with equal lists share a filter, so an edit that keeps the lists does not touch it.
 *
 * <p>The filters are bit-sliced: a block holds 64 filters of one size, each as one bit of every row, so a few reads
 * test a term against all 64. A filter takes 2 to 4 bytes per term, and passes at most 0.5% of the terms that it lacks.
 */
final class TermFilters {
    /** The id of the filter that passes every query. */
    static final int UNRESTRICTED = 0;

    private static final int FIRST_ID = 1;
    private static final int MIN_ROWS_PER_TERM = 16;
    private static final int PROBE_COUNT = 3;
    private static final int PROBE_BITS = Long.SIZE / PROBE_COUNT;

    private static final class Block {
        final long[] fingerprints = new long[Long.SIZE];
        final int[] referenceCounts = new int[Long.SIZE];
        final int[] termCounts = new int[Long.SIZE];
        final long[] columnsByDimension = new long[Terms.DIMENSION_COUNT];
        long[] rows = {};
        long usedColumns;

        void addTerm(long term, long columnBit) {
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                rows[selectRow(term, probe)] |= columnBit;
            }
        }

        void removeColumn(long columnBit) {
            usedColumns &= ~columnBit;
            if (usedColumns == 0) {
                rows = new long[0];
            }
            clearBit(rows, columnBit);
            clearBit(columnsByDimension, columnBit);
        }

        long matchColumns(Query query) {
            long columns = usedColumns;
            for (int dimension = 0; dimension < Terms.DIMENSION_COUNT; dimension++) {
                TermSet terms = query.getTerms(dimension);
                long unmatchedColumns = columns & columnsByDimension[dimension];
                for (int index = 0; unmatchedColumns != 0 && index < terms.size(); index++) {
                    unmatchedColumns &= ~findColumns(terms.get(index));
                }
                columns &= ~unmatchedColumns;
            }
            return columns;
        }

        private long findColumns(long term) {
            long columns = -1;
            for (int probe = 0; probe < PROBE_COUNT; probe++) {
                columns &= rows[selectRow(term, probe)];
            }
            return columns;
        }

        private int selectRow(long term, int probe) {
            return (int) (term >>> (probe * PROBE_BITS)) & (rows.length - 1);
        }

        private static void clearBit(long[] words, long bit) {
            for (int index = 0; index < words.length; index++) {
                words[index] &= ~bit;
            }
        }
    }

    private final Long2IntOpenHashMap idsByFingerprint = new Long2IntOpenHashMap();
    private Block[] blocks = {};
    private long totalTermCount;

    long getTermCount() {
        return totalTermCount;
    }

    /** Returns the id of a filter of the campaign's lists in {@code dimensionMask}, valid until its release. */
    int acquireFilter(IndexedCampaign campaign, int dimensionMask) {
        long fingerprint = 0;
        int termCount = 0;
        for (int mask = dimensionMask; mask != 0; mask &= mask - 1) {
            int dimension = Integer.numberOfTrailingZeros(mask);
            fingerprint = HashCommon.murmurHash3(fingerprint + dimension + campaign.computeFingerprint(dimension));
            termCount += campaign.getTermCount(dimension);
        }
        if (termCount == 0) {
            return UNRESTRICTED;
        }
        int id = idsByFingerprint.getOrDefault(fingerprint, UNRESTRICTED);
        if (id == UNRESTRICTED) {
            id = allocateFilter(HashCommon.nextPowerOfTwo(MIN_ROWS_PER_TERM * termCount));
            addTerms(id, campaign, dimensionMask);
            getBlock(id).fingerprints[getColumn(id)] = fingerprint;
            getBlock(id).termCounts[getColumn(id)] = termCount;
            totalTermCount += termCount;
            idsByFingerprint.put(fingerprint, id);
        }
        getBlock(id).referenceCounts[getColumn(id)]++;
        return id;
    }

    void releaseFilter(int id) {
        if (id != UNRESTRICTED && --getBlock(id).referenceCounts[getColumn(id)] == 0) {
            totalTermCount -= getBlock(id).termCounts[getColumn(id)];
            idsByFingerprint.remove(getBlock(id).fingerprints[getColumn(id)]);
            getBlock(id).removeColumn(1L << getColumn(id));
        }
    }

    /** Tests the filters for one searcher. */
    final class Cache {
        /** For each block, the serial number of its last test and the columns that passed it. */
        private long[] results = {};

        /** Tests a filter. Results are cached until {@code serialNumber}, which is positive, changes. */
        boolean mayMatch(int id, Query query, long serialNumber) {
            if (id == UNRESTRICTED) {
                return true;
            }
            int offset = 2 * getBlockIndex(id);
            if (offset >= results.length) {
                results = Arrays.copyOf(results, 4 * blocks.length);
            }
            if (results[offset] != serialNumber) {
                results[offset + 1] = getBlock(id).matchColumns(query);
                results[offset] = serialNumber;
            }
            return (results[offset + 1] & (1L << getColumn(id))) != 0;
        }
    }

    private void addTerms(int id, IndexedCampaign campaign, int dimensionMask) {
        Block block = getBlock(id);
        long columnBit = 1L << getColumn(id);
        for (int mask = dimensionMask; mask != 0; mask &= mask - 1) {
            int dimension = Integer.numberOfTrailingZeros(mask);
            int termCount = campaign.getTermCount(dimension);
            block.columnsByDimension[dimension] |= termCount > 0 ? columnBit : 0;
            for (int index = 0; index < termCount; index++) {
                block.addTerm(campaign.getTerm(dimension, index), columnBit);
            }
        }
    }

    private int allocateFilter(int rowCount) {
        int blockIndex = findBlockIndex(rowCount);
        if (blockIndex == blocks.length) {
            blocks = Arrays.copyOf(blocks, blockIndex + 1);
            blocks[blockIndex] = new Block();
        }
        Block block = blocks[blockIndex];
        if (block.usedColumns == 0) {
            block.rows = new long[rowCount];
        }
        int column = Long.numberOfTrailingZeros(~block.usedColumns);
        block.usedColumns |= 1L << column;
        return FIRST_ID + blockIndex * Long.SIZE + column;
    }

    /** Returns a block of {@code rowCount} rows with a free column, or else an empty block, or else the block count. */
    private int findBlockIndex(int rowCount) {
        int emptyIndex = blocks.length;
        for (int index = blocks.length - 1; index >= 0; index--) {
            if (blocks[index].usedColumns == 0) {
                emptyIndex = index;
            } else if (blocks[index].usedColumns != -1 && blocks[index].rows.length == rowCount) {
                return index;
            }
        }
        return emptyIndex;
    }

    private Block getBlock(int id) {
        return blocks[getBlockIndex(id)];
    }

    private static int getBlockIndex(int id) {
        return (id - FIRST_ID) >>> 6;
    }

    private static int getColumn(int id) {
        return (id - FIRST_ID) & (Long.SIZE - 1);
    }
}
