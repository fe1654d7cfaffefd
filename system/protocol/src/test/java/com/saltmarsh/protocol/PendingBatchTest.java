package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.PendingAccepted;
import com.saltmarsh.protocol.message.CellMessage.PendingBatch;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.Receipt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingBatchTest {
    @ParameterizedTest
    @CsvSource({"10, 0", "250, 1"})
    void commitLagDropsOnlyABatchWithAShorterTimeout(long timeoutMillis, int expectedAcceptedCount) {
        var wallet = new WalletFixture(10 * PRICE);
        WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.COMMITTED);
        var receipt = new Receipt(gateway.openStream("bidder").getId(), 0, 0, PRICE, 0, "request", "1");
        wallet.startTerm();
        gateway.sendHello();
        gateway.sendEmptyReport();
        wallet.runFor(Duration.ofMillis(150));

        wallet.replica.onMessage(
                gateway.connection,
                new PendingBatch(gateway.lease.getId(), 1, timeoutMillis * 1_000_000, List.of(receipt)));
        wallet.commitAll();

        assertThat(gateway.connection.takeMessages(PendingAccepted.class)).hasSize(expectedAcceptedCount);
    }
}
