package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.Opened;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.RetiredCommand;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No receipt gets a day that a spend report's time has passed. */
class FinalDayTest {
    private static final long MIDNIGHT_MILLIS = DailyRow.DAY_MILLIS;

    private final InMemoryCluster cluster = new InMemoryCluster();

    private void runClusterUntil(long epochMillis) {
        cluster.clock.advanceTime(Duration.ofMillis(epochMillis - 2000 - cluster.clock.getEpochMillis()));
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.putCampaign("sale", 1000, 1_000_000_000);
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(2000);
    }

    private long getAsOfMillis() {
        return cluster.wallet
                .getLedger()
                .getSpendReport(0, cluster.clock.getEpochMillis())
                .asOfMillis();
    }

    @Test
    void datesBidOfLaggingGatewayAfterTheLastReport() {
        cluster.gatewayClockOffsetMillis = -1000;
        runClusterUntil(MIDNIGHT_MILLIS + 500);
        long asOfMillis = getAsOfMillis();
        assertThat(asOfMillis).isGreaterThan(MIDNIGHT_MILLIS);

        assertThat(cluster.sendRequest("sale")).isEqualTo("sale at 1000");
        assertThat(cluster.loggedReceipts.getFirst().timeMillis()).isGreaterThanOrEqualTo(asOfMillis);
    }

    @Test
    void keepsDayOpenUntilItsLastOfferIsDecided() {
        cluster.deadline = Duration.ofSeconds(2);
        runClusterUntil(MIDNIGHT_MILLIS - 10);
        cluster.isDiskStalled = true;
        cluster.startRequest("sale");
        cluster.runMillis(1700);
        assertThat(cluster.answers).isEmpty();
        assertThat(getAsOfMillis()).isEqualTo(MIDNIGHT_MILLIS - 1);

        cluster.runMillis(700);
        assertThat(cluster.answers).containsExactly("timeout");
        assertThat(getAsOfMillis()).isGreaterThan(MIDNIGHT_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({
        "4, 0, 1",
        "4, 200000000, 200000000",
        "3, 0, 1",
        "3, 500, 500",
        "3, 200000000, 1",
        "2, 200000000, 200000000"
    })
    void datesPresumedReceiptAsItsFormatVersionDid(int formatVersion, long bidderMillis, long expectedMillis) {
        var wallet = new WalletFixture(100 * WalletFixture.PRICE);
        WalletFixture.Gateway gateway = wallet.openLease("gateway", LeaseTerms.GrantMode.MEMORY);
        LedgerStream stream = gateway.openStream("bidder");
        wallet.applyCommand(new LeaderCommand.FenceLease(gateway.lease.getId()));
        var presumed = new RecoveredReceipt(
                RecoveredReceipt.Kind.PRESUMED,
                new Receipt(stream.getId(), 0, 0, WalletFixture.PRICE, bidderMillis, "r", "1"));
        var report = new BidderMessage.RecoveryReport(
                stream.getId(), stream.getBidder().incarnation(), 0, List.of(presumed));

        Ledger ledger = wallet.replica.getLedger();
        ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, formatVersion, new LeaderCommand.RecoverStream(report));
        assertThat(ledger.getRecoveredReceipts().getFirst().receipt().timeMillis())
                .isEqualTo(expectedMillis);
    }

    /** The earlier leader had reached midnight. Without holdings, the presumed receipt gets an adjustment too. */
    @ParameterizedTest
    @CsvSource({"true, 20000, 0", "false, 20000, 0", "true, 3600000, 3600000", "false, 3600000, 3600000"})
    void replaysPresumedTimesOfFormatVersion3(boolean isNewLease, long offsetMillis, long expectedAgeMillis) {
        var ledger = new Ledger(
                new WalletFixture(100 * WalletFixture.PRICE).replica.getLedger().captureSnapshot());
        LeaseTerms terms = cluster.createLeaseTerms();
        long nowMillis = MIDNIGHT_MILLIS - offsetMillis;
        long leaseId = ((Opened) applyVersion3(ledger, new LeaderCommand.OpenLease(terms, MIDNIGHT_MILLIS))).id();
        if (isNewLease) {
            leaseId = ((Opened) applyVersion3(ledger, new LeaderCommand.OpenLease(terms, nowMillis))).id();
        } else {
            applyVersion3(ledger, new RetiredCommand.LowerAsOf(leaseId, nowMillis));
        }
        var bidder = new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "");
        long streamId = ((Opened) applyVersion3(ledger, new LeaderCommand.OpenStream(leaseId, bidder))).id();
        applyVersion3(ledger, new LeaderCommand.FenceLease(leaseId));
        var presumed = new RecoveredReceipt(
                RecoveredReceipt.Kind.PRESUMED, new Receipt(streamId, 0, 0, WalletFixture.PRICE, nowMillis, "r", "1"));

        var restarted = new Ledger(ledger.captureSnapshot());
        applyVersion3(
                restarted,
                new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(streamId, 1, 0, List.of(presumed))));

        assertThat(restarted.getRecoveredReceipts())
                .extracting(recovered -> MIDNIGHT_MILLIS - recovered.receipt().timeMillis())
                .containsExactly(expectedAgeMillis, expectedAgeMillis);
    }

    private static CommandResult applyVersion3(Ledger ledger, Command command) {
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, 3, command);
    }

    @Test
    void keepsExportTimeAtReceiptOfOfferThatReportTimeHasPassed() {
        cluster.deadline = Duration.ofSeconds(2);
        runClusterUntil(MIDNIGHT_MILLIS / 2);
        cluster.isDiskStalled = true;
        cluster.startRequest("sale");
        cluster.runMillis(1700);
        long receiptMillis = cluster.loggedReceipts.getFirst().timeMillis();
        CellLease lease = cluster.wallet
                .getLedger()
                .getLeaseTable()
                .getLeases()
                .iterator()
                .next();
        assertThat(getAsOfMillis()).isGreaterThan(receiptMillis);
        assertThat(lease.getReceiptsUntilMillis()).isEqualTo(receiptMillis);

        cluster.runMillis(700);
        assertThat(lease.getReceiptsUntilMillis()).isGreaterThan(receiptMillis + 2000);
    }

    @Test
    void keepsExportTimeAtReceiptOfOfferInFlightIfGatewayClockIsAhead() {
        cluster.deadline = Duration.ofSeconds(2);
        cluster.gatewayClockOffsetMillis = 5000;
        runClusterUntil(MIDNIGHT_MILLIS / 2);
        cluster.isDiskStalled = true;
        cluster.startRequest("sale");
        cluster.runMillis(1700);
        assertThat(getReceiptsUntilMillis())
                .isEqualTo(cluster.loggedReceipts.getFirst().timeMillis());
    }

    @Test
    void advancesExportTimeWhileSlowOffersOverlap() {
        cluster.deadline = Duration.ofSeconds(2);
        runClusterUntil(MIDNIGHT_MILLIS / 2);
        cluster.isDiskStalled = true;
        for (int index = 0; index < 16; index++) {
            // A sync of the opening record ends the stall, so the gateway accepts the request, and decides no offer.
            cluster.cell.onLogSynced(getLease().getId(), 1);
            cluster.startRequest("sale");
            cluster.runMillis(500);
        }
        assertThat(cluster.loggedReceipts).hasSize(16);
        assertThat(cluster.clock.getEpochMillis() - getReceiptsUntilMillis()).isBetween(1500L, 5000L);
    }

    private long getReceiptsUntilMillis() {
        return getLease().getReceiptsUntilMillis();
    }

    private CellLease getLease() {
        return cluster.wallet.getLedger().getLeaseTable().getLeases().iterator().next();
    }

    @Test
    void keepsReportTimeAtReceiptOfOfferInFlight() {
        cluster.deadline = Duration.ofSeconds(1);
        runClusterUntil(MIDNIGHT_MILLIS / 2);
        cluster.isDiskStalled = true;
        cluster.startRequest("sale");
        cluster.runMillis(700);
        assertThat(getAsOfMillis()).isEqualTo(cluster.loggedReceipts.getFirst().timeMillis());
    }
}
