package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetDecreaseTest {
    @Test
    void recallsToHalfOfNewBudgetWithoutExhaustingCampaign() {
        var wallet = new WalletFixture(10_000 * PRICE);
        WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.COMMITTED);
        gateway.leaseSlice(400 * PRICE, 1);
        wallet.startTerm();
        gateway.sendHello();
        gateway.connection.takeMessages(BudgetNotice.class);

        wallet.setBudget(100 * PRICE);
        wallet.runFor(Duration.ofMillis(50));
        assertThat(gateway.connection.takeMessages(BudgetNotice.class))
                .isNotEmpty()
                .allSatisfy(notice -> {
                    assertThat(notice.exhaustionChanges()).hasToString("[]");
                    assertThat(notice.recalls()).hasToString("[0=50000]");
                });
    }
}
