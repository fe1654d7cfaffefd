package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two cells hold 160 of 400 prices each, which is above the cap, and only one has demand. */
class UrgentRecallTest {
    private static final Duration TICK = Duration.ofNanos(Timeouts.TICK_NANOS);
    private final WalletFixture wallet = new WalletFixture(400 * PRICE);
    private final WalletFixture.Gateway idle = wallet.openLease("idle", GrantMode.MEMORY);
    private final WalletFixture.Gateway busy = wallet.openLease("busy", GrantMode.MEMORY);
    private final LedgerStream stream = busy.openStream("bidder");

    @BeforeEach
    void leaseSlices() {
        idle.leaseSlice(160 * PRICE, 1);
        busy.leaseSlice(160 * PRICE, 1);
        wallet.startTerm();
        idle.sendHello();
        busy.sendHello();
        idle.connection.takeMessages(BudgetNotice.class);
        busy.connection.takeMessages(BudgetNotice.class);
    }

    @Test
    void recallWaitsForAReplyWhileTheWalletCanFundItsGrants() {
        busy.sendGrantBatch(stream, 2);
        wallet.runFor(TICK);

        assertThat(idle.connection.takeMessages(BudgetNotice.class)).isEmpty();
    }

    @Test
    void sendsARecallToTheIdleCellAtOnceAndLeavesTheToleratedSlices() {
        busy.sendGrantBatch(stream, 70);
        wallet.runFor(TICK);

        assertThat(idle.connection.takeMessages(BudgetNotice.class))
                .singleElement()
                .satisfies(notice -> {
                    assertThat(notice.urgent()).isTrue();
                    assertThat(notice.recalls()).hasToString("[0=5000]");
                });
        assertThat(busy.connection.takeMessages(BudgetNotice.class)).isEmpty();
    }
}
