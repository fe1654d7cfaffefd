package com.saltmarsh.auction;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A Fisher-Yates shuffle of {@code [0, size)} whose cost follows the number of values drawn, not the size. */
final class LazyShuffle {
    private final SplittableRandom random;
    private int[] permutation = new int[0];
    private int size;
    private int drawnCount;

    LazyShuffle(long seed) {
        random = new SplittableRandom(seed);
    }

    void reset(int newSize) {
        // An element past the drawn prefix differs from its index only if that index was drawn.
        for (int index = 0; index < drawnCount; index++) {
            int value = permutation[index];
            permutation[index] = index;
            if (value >= drawnCount) {
                permutation[value] = value;
            }
        }
        if (newSize > permutation.length) {
            permutation = IntStream.range(0, newSize + newSize / 2).toArray();
        }
        size = newSize;
        drawnCount = 0;
    }

    boolean hasNext() {
        return drawnCount < size;
    }

    int drawNext() {
        int index = drawnCount + 1 == size ? drawnCount : random.nextInt(drawnCount, size);
        int value = permutation[index];
        permutation[index] = permutation[drawnCount];
        permutation[drawnCount++] = value;
        return value;
    }
}
