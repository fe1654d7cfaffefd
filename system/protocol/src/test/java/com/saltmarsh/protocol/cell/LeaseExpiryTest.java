package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import org.junit.jupiter.api.Test;

/** A cell with money, whose lease is not renewed. */
class LeaseExpiryTest extends PipelineFixture {
    @Test
    void bidsUntilTheLeaseExpiresAndNotForAnOfferThatIsSyncedLater() {
        wallet.creditAccount(wallet.getAccount(WINNER), 3 * PRICE);
        clock.advanceTime(Timeouts.DEFAULT.leaseTtl().minusMillis(2));
        receiveOffer();
        finishSync();
        receiveOffer();

        advanceMillis(2);
        finishSync();
        pipeline.onRequest(new byte[0], clock.getNanos(), this);

        assertThat(answers).containsExactly("bid " + WINNER, "unavailable", "unavailable");
    }
}
