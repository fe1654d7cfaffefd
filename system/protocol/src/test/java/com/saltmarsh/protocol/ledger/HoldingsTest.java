package com.saltmarsh.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.model.LongColumn;
import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HoldingsTest {
    private final Holdings holdings = new Holdings(new LongColumn());

    @Test
    void totalEqualsSaturatedSumAfterEveryChange() {
        var random = new SplittableRandom(1);
        BigInteger sum = BigInteger.ZERO;
        int saturatedCount = 0;
        for (int step = 0; step < 10_000; step++) {
            int campaignIndex = 1000 * random.nextInt(8);
            long deltaMicros =
                    (random.nextLong(Long.MAX_VALUE) >> (random.nextInt(4) * 10)) - holdings.getMicros(campaignIndex);
            holdings.addMicros(campaignIndex, deltaMicros);
            sum = sum.add(BigInteger.valueOf(deltaMicros));
            long expectedMicros = sum.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
            assertThat(holdings.getTotalMicros()).isEqualTo(expectedMicros);
            saturatedCount += expectedMicros == Long.MAX_VALUE ? 1 : 0;
        }
        assertThat(saturatedCount).isBetween(1, 9_999);
        assertThat(new Holdings(holdings.copyColumn()).getTotalMicros()).isEqualTo(holdings.getTotalMicros());
    }

    @Test
    void copyOfTotalRefusesToReadOneCampaign() {
        holdings.addMicros(3, 5);
        Holdings copy = holdings.copyTotal();
        holdings.addMicros(3, 1);

        assertThat(copy.getTotalMicros()).isEqualTo(5);
        assertThatThrownBy(() -> copy.getMicros(3)).hasMessageContaining("only the total");
    }
}
