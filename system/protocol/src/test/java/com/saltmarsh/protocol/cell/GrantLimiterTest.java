package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Clock;
import org.junit.jupiter.api.Test;

class GrantLimiterTest implements Clock {
    private long nowNanos;
    private final GrantLimiter limiter = new GrantLimiter(this, 10_000_000);

    @Test
    void allowsOneLateBatchPerIntervalAfterTheFirstTen() {
        assertThat(takeAllTokens()).isEqualTo(10);
        nowNanos += 50_000_000;
        assertThat(takeAllTokens()).isEqualTo(1);
    }

    @Test
    void doublesTheTokensWithEachTimelyRoundTripUpToTheCapacity() {
        takeAllTokens();
        nowNanos += 50_000_000;
        for (int expectedCount : new int[] {1, 2, 4, 8, 10, 10}) {
            assertThat(takeAllTokens()).isEqualTo(expectedCount);
            for (int index = 0; index < expectedCount; index++) {
                limiter.refundTokens();
            }
        }
    }

    private int takeAllTokens() {
        int tokenCount = 0;
        for (; limiter.hasToken(); tokenCount++) {
            limiter.takeToken();
        }
        return tokenCount;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }
}
