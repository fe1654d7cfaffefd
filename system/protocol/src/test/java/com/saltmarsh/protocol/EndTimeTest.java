package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import org.junit.jupiter.api.Test;

class EndTimeTest {
    @Test
    void endTimeDoesNotBindACellThatCanStillReceiveAnAppendedGrant() {
        var wallet = new WalletFixture(10 * PRICE);
        WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.COMMITTED);
        LedgerStream stream = gateway.openStream("bidder");
        wallet.startTerm();
        gateway.sendHello();
        gateway.sendGrantBatch(stream, 1);

        wallet.putCampaign(10 * PRICE, PRICE, /* activeUntilMillis= */ 1);
        assertThat(wallet.replica.getLedger().isDefinitionBound(0)).isFalse();

        wallet.commitAll();
        assertThat(gateway.takeGrants()).hasSize(1);
    }
}
