package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.Extent;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExtentTest {
    private static List<Extent> createExtents(Random random) {
        return Stream.generate(() -> {
                    long firstPosition = random.nextLong(1, 30);
                    return new Extent(random.nextLong(3), firstPosition, firstPosition + random.nextLong(8));
                })
                .limit(random.nextInt(8))
                .toList();
    }

    private static List<Long> listRecords(List<Extent> extents) {
        return extents.stream()
                .flatMap(extent -> LongStream.rangeClosed(extent.firstPosition(), extent.lastPosition())
                        .mapToObj(position -> extent.leaseId() * 100 + position))
                .toList();
    }

    @Test
    void agreesWithSetsOfRecords() {
        var random = new Random(1);
        for (int iteration = 0; iteration < 1000; iteration++) {
            List<Extent> first = createExtents(random);
            List<Extent> second = createExtents(random);
            Set<Long> expected = new TreeSet<>(listRecords(first));
            expected.addAll(listRecords(second));
            assertThat(listRecords(Extent.mergeExtents(first, second))).isEqualTo(List.copyOf(expected));
            assertThat(Extent.mergeExtents(first, second)).hasSize((int) expected.stream()
                    .filter(value -> !expected.contains(value - 1))
                    .count());
            listRecords(second).forEach(expected::remove);
            assertThat(listRecords(Extent.subtractExtents(first, second))).isEqualTo(List.copyOf(expected));
        }
    }
}
