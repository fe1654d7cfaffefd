package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetDecreaseTest {
    @Test
    void recallsToCapOfNewBudgetWithTheNextReply() {
        var wallet = new WalletFixture(10_000 * PRICE);
        WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.COMMITTED);
        gateway.leaseSlice(400 * PRICE, 1);
        wallet.startTerm();
        gateway.sendHello();
        gateway.connection.takeMessages(BudgetNotice.class);

        wallet.setBudget(100 * PRICE);
        wallet.runFor(Duration.ofMillis(50));
        gateway.sendEmptyReport();
        wallet.commitAll();
        assertThat(gateway.connection.takeMessages(BudgetNotice.class))
                .singleElement()
                .satisfies(notice -> assertThat(notice.recalls()).hasToString("[0=75000]"));
    }
}
