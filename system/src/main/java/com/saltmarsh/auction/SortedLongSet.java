package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set with access by rank. A small set is one array. A large set is a list of small sets, so that an insertion
 * moves one block and not the whole set.
 */
final class SortedLongSet implements TargetingTrie.Node {
    private static final int MAX_BLOCK_SIZE = 1024;

    private long[] values = LongArrays.EMPTY_ARRAY;
    private int size;
    private @Nullable Directory directory;

    int size() {
        return size;
    }

    long get(int rank) {
        return directory == null ? values[rank] : directory.get(rank);
    }

    /** Returns the number of elements that are less than {@code value}. */
    int findRank(long value) {
        if (directory != null) {
            return directory.findRank(value);
        }
        int index = Arrays.binarySearch(values, 0, size, value);
        return index >= 0 ? index : ~index;
    }

    /** Adds {@code value}, which must be absent. */
    void add(long value) {
        if (directory == null && size == MAX_BLOCK_SIZE) {
            directory = new Directory(copyRange(0, size));
            values = LongArrays.EMPTY_ARRAY;
        }
        if (directory != null) {
            directory.add(value);
        } else {
            int rank = findRank(value);
            if (size == values.length) {
                values = Arrays.copyOf(values, size + size / 2 + 2);
            }
            System.arraycopy(values, rank, values, rank + 1, size - rank);
            values[rank] = value;
        }
        size++;
    }

    /** Removes {@code value}, which must be present. */
    void remove(long value) {
        if (directory != null) {
            directory.remove(value);
        } else {
            int rank = Arrays.binarySearch(values, 0, size, value);
            if (rank < 0) {
                throw new IllegalStateException("value=%d is not in the set".formatted(value));
            }
            System.arraycopy(values, rank + 1, values, rank, size - rank - 1);
        }
        if (--size == 0) {
            directory = null;
        }
    }

    private SortedLongSet copyRange(int startRank, int endRank) {
        var copy = new SortedLongSet();
        copy.values = Arrays.copyOfRange(values, startRank, endRank);
        copy.size = endRank - startRank;
        return copy;
    }

    /** The non-empty blocks of a large set, each with the rank of its first value and a lower bound of its values. */
    private static final class Directory {
        private final List<SortedLongSet> blocks = new ArrayList<>();
        private final IntArrayList startRanks = IntArrayList.of(0);
        private final LongArrayList lowerBounds = LongArrayList.of(Long.MIN_VALUE);

        Directory(SortedLongSet firstBlock) {
            blocks.add(firstBlock);
        }

        long get(int rank) {
            SortedLongSet firstBlock = blocks.getFirst();
            if (rank < firstBlock.size) {
                return firstBlock.values[rank];
            }
            int blockIndex = toFloorIndex(Arrays.binarySearch(startRanks.elements(), 1, blocks.size(), rank));
            return blocks.get(blockIndex).values[rank - startRanks.getInt(blockIndex)];
        }

        int findRank(long value) {
            int blockIndex = findBlock(value);
            return startRanks.getInt(blockIndex) + blocks.get(blockIndex).findRank(value);
        }

        void add(long value) {
            int blockIndex = findBlock(value);
            if (blocks.get(blockIndex).size == MAX_BLOCK_SIZE) {
                splitBlock(blockIndex);
                blockIndex = findBlock(value);
            }
            blocks.get(blockIndex).add(value);
            shiftRanksAfter(blockIndex, 1);
        }

        void remove(long value) {
            int blockIndex = findBlock(value);
            blocks.get(blockIndex).remove(value);
            shiftRanksAfter(blockIndex, -1);
            if (blocks.get(blockIndex).size == 0) {
                blocks.remove(blockIndex);
                startRanks.removeInt(blockIndex);
                lowerBounds.removeLong(blockIndex);
            }
        }

        private void splitBlock(int blockIndex) {
            SortedLongSet lower = blocks.get(blockIndex);
            SortedLongSet upper = lower.copyRange(lower.size / 2, lower.size);
            lower.size /= 2;
            blocks.add(blockIndex + 1, upper);
            startRanks.add(blockIndex + 1, startRanks.getInt(blockIndex) + lower.size);
            lowerBounds.add(blockIndex + 1, upper.values[0]);
        }

        private void shiftRanksAfter(int blockIndex, int delta) {
            int[] ranks = startRanks.elements();
            int blockCount = blocks.size();
            for (int index = blockIndex + 1; index < blockCount; index++) {
                ranks[index] += delta;
            }
        }

        private int findBlock(long value) {
            return toFloorIndex(Arrays.binarySearch(lowerBounds.elements(), 1, blocks.size(), value));
        }

        private static int toFloorIndex(int searchResult) {
            return searchResult >= 0 ? searchResult : ~searchResult - 1;
        }
    }
}
