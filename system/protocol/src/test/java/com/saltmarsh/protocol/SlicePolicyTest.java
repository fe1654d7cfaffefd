package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicePolicyTest {
    private static final long PRICE = 1000;

    @ParameterizedTest
    @CsvSource({
        "1000, 0, 0, 750",
        "1000, 100, 0, 400",
        "1000, 200, 0, 0",
        "1000, 200, 0.5, 500",
        "1000, 0, 1, 999",
        "1, 0, 0, 0",
        "1, 0, 1, 1",
        "-5, 9, 0, 0"
    })
    void leasesLessAsGrantsDrainTheWalletAndMoreAsTheyGetLate(
            long remainingPrices, long grantDemandPrices, double lateShare, long expectedPrices) {
        assertThat(SlicePolicy.computeCap(
                        remainingPrices * PRICE,
                        0,
                        SlicePolicy.computeGrantReserve(grantDemandPrices * PRICE, 2),
                        lateShare,
                        PRICE,
                        PRICE))
                .isEqualTo(expectedPrices * PRICE);
    }

    @Test
    void limitsOfAllCellsSumToTheCap() {
        var random = new SplittableRandom(1);
        for (int count = 0; count < 1000; count++) {
            long cap = random.nextLong(1000) * PRICE;
            int cellCount = random.nextInt(1, 129);
            assertThat(IntStream.range(0, cellCount)
                            .mapToLong(rank -> SlicePolicy.computeCellLimit(cap, rank, cellCount, PRICE))
                            .sum())
                    .isEqualTo(cap);
        }
    }
}
