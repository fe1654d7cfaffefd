package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.OfferId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wallet's handling of grants that a bidder has requested. */
class BidderGrantWalletTest {
    private final WalletFixture wallet = new WalletFixture(100 * PRICE);
    private final WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.MEMORY);
    private final LedgerStream stream = gateway.openStream("bidder");
    private final LedgerStream foreignStream =
            wallet.openLease("other", GrantMode.MEMORY).openStream("other-bidder");
    private final RecordingConnection bidder = new RecordingConnection();

    @BeforeEach
    void commitAllowance() {
        wallet.startTerm();
        gateway.sendSwitchReport(List.of());
        wallet.runFor(Duration.ofNanos(Timeouts.TICK_NANOS));
        wallet.commitAll();
    }

    @Test
    void answersTheGatewayBeforeTheCommit() {
        requestGrant(stream, 0);

        assertThat(gateway.takeGrants()).containsExactly(new Grant(stream.getId(), 0, 0, PRICE));
        assertThat(bidder.takeMessages(GrantReply.class)).isEmpty();
    }

    @Test
    void refusesAReportedOfferAndAnotherCellsStream() {
        reportVoidOffers(1, /* isClosed= */ false);
        requestGrant(stream, 0);
        requestGrant(foreignStream, 0);

        assertThat(gateway.connection.takeMessages(GrantReply.class))
                .flatExtracting(GrantReply::refusals)
                .containsExactly(new OfferId(stream.getId(), 0), new OfferId(foreignStream.getId(), 0));
    }

    @Test
    void closingAStreamReleasesTheGrantOfAnOfferThatNeverArrived() {
        requestGrant(stream, 0);
        reportVoidOffers(0, /* isClosed= */ false);
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(PRICE);

        reportVoidOffers(0, /* isClosed= */ true);
        assertThat(wallet.getSpend().availableMicros()).isEqualTo(100 * PRICE);
    }

    private void requestGrant(LedgerStream target, long sequence) {
        var request = new GrantRequest(target.getId(), sequence, WalletFixture.createAmounts(PRICE));
        wallet.replica.onMessage(bidder, new GrantBatch(gateway.lease.getId(), 10_000_000, List.of(request)));
    }

    private void reportVoidOffers(long offerCount, boolean isClosed) {
        var range = new StreamRange(stream.getId(), 0, offerCount, new Amounts(), new Amounts(), List.of(), isClosed);
        wallet.replica.onMessage(
                gateway.connection, gateway.createReport(1, gateway.lease.getGrantTerm(), List.of(range), List.of()));
        wallet.commitAll();
    }
}
