package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.waitUntil;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.TestNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Two admitted gateways, whose first lease is closed with its whole log on both. */
abstract class RestoreFixture extends ReceiptApiFixture {
    @BeforeEach
    void closeFirstLease() {
        long position = gateway.syncedPosition;
        gateway.log.closeLog();
        waitUntil(() -> gateway.backedUpPosition > position);
        recoverStream(List.of());
        publishMembership();
    }

    /** Logs one sent bid of 1000 micros under a new lease, which is then closed. */
    void sendBid(TestNode node, int campaignIndex) {
        long leaseId = ((CommandResult.Opened) openLease(node.info)).id();
        wallet.applyCommand(new LeaderCommand.OpenStream(
                leaseId, new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", "")));
        publishMembership();
        node.log.openLog(leaseId);
        node.log.appendReceipt(new Receipt(leaseId + 1, 0, campaignIndex, 1000, wallet.epochMillis, "r", "1"));
        long position = node.log.appendOutcome(leaseId + 1, 0, true);
        node.log.closeLog();
        waitUntil(() -> node.syncedPosition == position + 1);
        wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
        wallet.applyCommand(
                new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(leaseId + 1, 1, position, List.of())));
    }

    /** Creates a campaign of which no gateway learns. */
    void createUnrecordedCampaign(String id) throws Exception {
        runWithoutGateways(
                () -> admin.putCampaign(id, "news.example", 5000, 1000).expectStatus(503));
    }

    /** Runs {@code write} while both gateways are stopped. */
    void runWithoutGateways(Runnable write) throws Exception {
        gateway.close();
        backup.close();
        write.run();
        gateway = startNode("gateway");
        backup = startNode("backup");
    }

    void removeNode(String name) {
        admin.sendRequest("DELETE", "/v1/nodes/" + name, "", "If-Match", "*").expectStatus(200);
    }

    void restartFromBackup(byte[] bytes) throws Exception {
        restoreBackup(bytes);
        restartGateway();
        if (copyLedger().findNode("backup") != null) {
            wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        }
    }

    Ledger copyLedger() {
        return new Ledger(wallet.readLedger(LedgerView::captureSnapshot).join());
    }

    long getSpentMicros(String campaignId) {
        return admin.getJson("/v1/campaigns/" + campaignId + "/spend?allow_stale=true")
                .required("spent_micros")
                .asLong();
    }
}
