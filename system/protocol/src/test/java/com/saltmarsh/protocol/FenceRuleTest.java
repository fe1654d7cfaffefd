package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.WalletFixture.Gateway;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three cells with one bidder each. The bidders keep their streams, and reach the leader. */
class FenceRuleTest {
    private final WalletFixture wallet = new WalletFixture(1_000_000);
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<LedgerStream> streams = new ArrayList<>();
    private final List<RecordingConnection> bidderConnections = new ArrayList<>();

    @BeforeEach
    void startCells() {
        for (int index = 0; index < 3; index++) {
            gateways.add(wallet.openLease("gateway-" + index, GrantMode.COMMITTED));
            streams.add(gateways.getLast().openStream("bidder-" + index));
        }
        wallet.startTerm();
        gateways.forEach(Gateway::sendHello);
        streams.forEach(this::connectBidder);
        runReporting(3, 500);
    }

    private void connectBidder(LedgerStream stream) {
        bidderConnections.add(new RecordingConnection());
        wallet.replica.onMessage(
                bidderConnections.getLast(),
                new BidderStatus(stream.getBidder(), BidderPhase.READY, stream.getId(), 0, List.of(), List.of()));
    }

    @Test
    void fencesOneSilentCellWithinASecond() {
        runReporting(2, 1000);

        assertThat(countOpenLeases()).isEqualTo(2);
    }

    @Test
    void fencesOneOfTwoCellsWithinASecond() {
        runReporting(2, 3000);
        assertThat(countOpenLeases()).isEqualTo(2);

        runReporting(1, 1000);
        assertThat(countOpenLeases()).isOne();
    }

    @Test
    void waitsForAGatewayToReconnectAfterAnOutageOfTheWallet() {
        runReporting(0, 3000);
        runReporting(2, 1500);
        assertThat(countOpenLeases()).isEqualTo(3);

        runReporting(2, 1000);
        assertThat(countOpenLeases()).isEqualTo(2);
    }

    @Test
    void fencesMostCellsIfTheirBiddersAndAnotherCellReachTheLeader() {
        runReporting(1, 3000);

        assertThat(countOpenLeases()).isEqualTo(1);
    }

    @Test
    void keepsMostCellsIfTheirBiddersAreCutOffToo() {
        bidderConnections.subList(1, 3).forEach(wallet.replica::onClosed);
        runReporting(1, 9000);

        assertThat(countOpenLeases()).isEqualTo(3);
    }

    @Test
    void waitsForTheOnlyGatewayIfItsBiddersReconnectFirst() {
        runReporting(1, 3000);
        wallet.replica.onClosed(bidderConnections.getFirst());
        runReporting(0, 4000);

        connectBidder(streams.getFirst());
        runReporting(0, 1500);
        assertThat(countOpenLeases()).isEqualTo(1);

        runReporting(0, 1000);
        assertThat(countOpenLeases()).isZero();
    }

    private void runReporting(int gatewayCount, int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 50) {
            gateways.subList(0, gatewayCount).forEach(Gateway::sendEmptyReport);
            wallet.commitAll();
            wallet.runFor(Duration.ofMillis(50));
        }
        wallet.commitAll();
    }

    private long countOpenLeases() {
        return gateways.stream().filter(gateway -> gateway.lease.isOpen()).count();
    }
}
