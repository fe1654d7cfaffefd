package com.saltmarsh.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuctionWarmUpTest {
    private final WarmUpTraffic traffic = WarmUpTraffic.generate();

    @Test
    void findsEnoughWinnersForTheOptimizingCompiler() {
        assertThat(AuctionWarmUp.runAuctions(traffic, () -> false)).isGreaterThan(5_000);
    }

    @Test
    void runsNoAuctionOnceCancelled() {
        assertThat(AuctionWarmUp.runAuctions(traffic, () -> true)).isZero();
    }
}
