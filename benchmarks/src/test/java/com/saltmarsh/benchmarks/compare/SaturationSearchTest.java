package com.saltmarsh.benchmarks.compare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaturationSearchTest {
    @ParameterizedTest
    @ValueSource(ints = {10_000, 47_000, 90_000, 230_000})
    void findsCapacityOfSystemThatCollapses(int capacity) throws Exception {
        assertThat(SaturationSearch.findRate(48_000, rate -> rate <= capacity ? rate : 0))
                .isBetween(capacity * 9 / 10, capacity);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 47_000, 90_000, 230_000})
    void findsCapacityOfSystemThatShedsLoad(int capacity) throws Exception {
        assertThat(SaturationSearch.findRate(
                        48_000, rate -> rate <= capacity ? rate : capacity * Math.pow((double) capacity / rate, 0.3)))
                .isBetween(capacity * 9 / 10, capacity * 11 / 10);
    }
}
