package com.saltmarsh.benchmarks.compare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(ints = {10_000, 47_000, 90_000, 230_000})
    void convergesOnTheCapacityFromEitherSide(int capacity) {
        var search = new RateSearch(48_000, 1.7);
        for (int window = 0; window < 7; window++) {
            int rate = search.chooseNextRate(RateSearch.STRICT_SHARE);
            search.addResult(rate, rate <= capacity ? 1 : 0.995);
        }

        assertThat(search.findHighestRate(RateSearch.STRICT_SHARE)).isBetween(capacity * 9 / 10, capacity);
    }
}
