package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway and a bidder across a restore of the wallet, a disk failure and a restart. */
class NodeRestartTest {
    private static final long BUDGET = 1_000_000_000;
    private final InMemoryCluster cluster = new InMemoryCluster();

    @Test
    void nodesThatOutliveARestoreBidOnlyAfterTheirRestart() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.putCampaign("base", 1000, BUDGET);
        LedgerSnapshot backup = cluster.wallet.getLedger().captureSnapshot();
        cluster.putCampaign("lost", 50_000, BUDGET);
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(2000);
        assertThat(cluster.sendRequest("lost")).isEqualTo("lost at 50000");

        cluster.startWallet(PendingRestore.prepareSnapshot(backup, 1, 7));
        cluster.electWallet();
        cluster.applyCommand(new AdminCommand.FinishRestore(
                1_000_000,
                new PutCampaigns(0, 0, List.of(), "test", 0),
                List.of(),
                new Amounts(),
                List.of(),
                List.of(),
                ClusterHistory.EMPTY,
                List.of(),
                List.of()));
        // It gets the index and the revision of the lost campaign.
        cluster.putCampaign("new", 1000, BUDGET);
        cluster.connectGateway();
        cluster.runMillis(10);
        assertThat(cluster.sendRequest("lost")).isEqualTo("unavailable");

        cluster.startGateway();
        cluster.connectBidder();
        cluster.runMillis(5000);
        assertThat(cluster.sendRequest("lost")).isEqualTo("unavailable");
        assertThat(cluster.events).filteredOn(Event.WALLET_REGRESSED::equals).hasSize(2);

        cluster.startBidder();
        cluster.runMillis(2000);
        assertThat(cluster.sendRequest("lost")).isEqualTo("no-match");
        assertThat(cluster.sendRequest("new")).isEqualTo("new at 1000");
    }

    @Test
    void diskThatRecoversDuringALeaseRequestCausesNoSecondLease() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.putCampaign("base", 1000, BUDGET);
        cluster.startGateway();
        cluster.runNextTask();
        cluster.runNextTask();
        cluster.cell.onLogFailed();
        cluster.cell.poll();
        cluster.startBidder();
        cluster.runMillis(2000);

        assertThat(cluster.events).doesNotContain(Event.LEASE_FENCED, Event.INVALID_REPORT);
        assertThat(cluster.sendRequest("base")).isEqualTo("base at 1000");
    }

    @Test
    void logOfOver32MibSettlesItsLeaseInBoundedMessagesAndEntries() {
        int receiptCount = 130_000;
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.putCampaign("base", 1000, BUDGET);
        cluster.applyCommand(new AdminCommand.RegisterNode(cluster.createNode(NodeInfo.Role.WALLET, "wallet")));
        cluster.applyCommand(new LeaderCommand.OpenLease(cluster.createLeaseTerms(), 1));
        NodeInfo bidder = cluster.createNode(NodeInfo.Role.BIDDER, "bidder");
        cluster.applyCommand(new LeaderCommand.OpenStream(1, bidder));
        var none = new Amounts();
        var report = new CellReport(
                1, new CellProgress(1, 0, 1, 1, 1, 1, 0), CellPhase.SERVING, List.of(), none, none, none, 0, List.of());
        cluster.applyCommand(new LeaderCommand.ApplyReport(report, WalletFixture.createAmounts(BUDGET)));
        String requestId = "x".repeat(256);
        cluster.earlierLog = new LogReport(
                1,
                LogOrigin.ORIGINAL,
                2L * receiptCount + 1,
                1,
                IntStream.range(0, receiptCount)
                        .mapToObj(sequence -> new RecoveredReceipt(
                                RecoveredReceipt.Kind.CONFIRMED, new Receipt(2, sequence, 0, 1000, 0, requestId, "1")))
                        .toList());

        cluster.electWallet();
        cluster.wallet.onMessage(
                new RecordingConnection(), new BidderMessage.CrashedBidders(List.of(bidder.incarnation())));
        cluster.startGateway();
        cluster.runMillis(1500);

        assertThat(cluster.wallet.getLedger().getLeaseTable().findLease(1)).isNull();
        assertThat(cluster.wallet.getLedger().getSpendReport(0, 0).spentMicros())
                .isEqualTo(receiptCount * 1000L);
    }
}
