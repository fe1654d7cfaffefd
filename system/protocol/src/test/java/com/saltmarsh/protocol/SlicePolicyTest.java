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
    @CsvSource({"8000, 8, 3200", "8000, 32, 2000", "8000, 128, 500", "2000, 128, 407", "200, 128, 80"})
    void keepsLessOfALargeBudgetAndMoreOfASmallOneForManyCells(long prices, int cellCount, long expectedPrices) {
        long budget = prices * PRICE;

        assertThat(SlicePolicy.computeWalletPart(budget, SlicePolicy.computeToleratedSlices(budget), cellCount, PRICE)
                        / PRICE)
                .isEqualTo(expectedPrices);
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 0, 0, 600",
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
                        SlicePolicy.computeReserve(
                                remainingPrices * PRICE,
                                0,
                                SlicePolicy.computeGrantReserve(grantDemandPrices * PRICE, 2),
                                2,
                                PRICE),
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
