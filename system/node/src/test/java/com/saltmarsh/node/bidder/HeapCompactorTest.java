package com.saltmarsh.node.bidder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapCompactorTest {
    private final List<Long> collectedSizes = new ArrayList<>();
    private long liveBytes;
    private long garbageBytes;
    private final HeapCompactor compactor =
            new HeapCompactor(() -> liveBytes + garbageBytes, () -> liveBytes / 10 * 9, this::collect, 100);

    @Test
    void collectsASmallCatalogOnlyAtTheMinimumLimit() {
        addGarbage(/* newLiveBytes= */ 40, /* stepCount= */ 14);
        assertThat(collectedSizes).containsExactly(110L, 110L);
    }

    @Test
    void collectsALargeCatalogWhenItHasGrownByHalf() {
        addGarbage(/* newLiveBytes= */ 200, /* stepCount= */ 23);
        assertThat(collectedSizes).containsExactly(320L, 310L);
    }

    @Test
    void doesNotCollectForTheGrowthOfTheIndex() {
        for (long newLiveBytes = 40; newLiveBytes <= 640; newLiveBytes *= 2) {
            addGarbage(newLiveBytes, /* stepCount= */ 1);
        }
        assertThat(collectedSizes).isEmpty();
        addGarbage(/* newLiveBytes= */ 640, /* stepCount= */ 27);
        assertThat(collectedSizes).containsExactly(890L);
    }

    private void addGarbage(long newLiveBytes, int stepCount) {
        liveBytes = newLiveBytes;
        for (int step = 0; step < stepCount; step++) {
            garbageBytes += 10;
            compactor.checkUsage();
        }
    }

    private void collect() {
        collectedSizes.add(liveBytes + garbageBytes);
        garbageBytes = 0;
    }
}
