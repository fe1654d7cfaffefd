package com.saltmarsh.auction;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SortedLongSetTest {
    @Property(tries = 10, seed = "1")
    void agreesWithSortedListWhileBlocksSplitAndEmpty(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var set = new SortedLongSet();
        List<Long> expected = new ArrayList<>();
        for (int targetSize : new int[] {6000, 1500, 5000, 0, 2000}) {
            int removalRank = random.nextBoolean() ? 0 : random.nextInt(3000);
            while (expected.size() != targetSize) {
                long value = random.nextLong();
                int rank = ~Collections.binarySearch(expected, value);
                assertEquals(rank, set.findRank(value));
                if (rank < expected.size()) {
                    assertEquals(expected.get(rank), set.get(rank));
                }
                if (expected.size() < targetSize) {
                    expected.add(rank, value);
                    set.add(value);
                } else {
                    set.remove(expected.remove(Math.min(removalRank, expected.size() - 1)));
                }
                assertEquals(expected.size(), set.size());
            }
        }
    }
}
