package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.io.File;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After the backup, bids 10 to 14 reach the other gateway, and bid 15 only the disk of the one that crashes. */
class RestoreSettlementsTest extends ReceiptApiFixture {
    private byte[] backupBytes;

    @BeforeEach
    void sendBidsAfterBackup() throws Exception {
        backupBytes = createBackup();
        long position = gateway.appendBids(STREAM_ID, 10, 15);
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 15, 16);
        reportRange(16, 6000);
        openLease(backup.info);
    }

    @Test
    void restoresAfterCrashedGatewayWasRemoved() throws Exception {
        removeCrashedGateway();
        List<String> expectedBids = exportBids("");

        restoreBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertSpend(18_000, 1000);
        assertThat(exportBids("")).containsExactlyInAnyOrderElementsOf(expectedBids);

        openLease(backup.info);
        receiptApi.getRestoreRecorder().recordLeases();
        restoreBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertSpend(18_000, 1000);
    }

    @Test
    void refusesRestoreIfCopyOfRemovedGatewayIsMissing() throws Exception {
        removeCrashedGateway();
        for (File file : root.resolve("backup/receipts/lease-1").toFile().listFiles()) {
            Files.delete(file.toPath());
        }
        restoreBackup(backupBytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("lease_id=1");
    }

    @Test
    void keepsPresumedSpendAndItsCap() throws Exception {
        recoverStream(LongStream.range(16, 40)
                .mapToObj(sequence -> recoverReceipt(Kind.PRESUMED, sequence))
                .toList());
        receiptApi.getRestoreRecorder().recordLeases();
        finishRestoreWithBothGateways();
        assertSpend(30_000, 14_000);
    }

    @Test
    void keepsWriteOffAndConfirmsItsBidsFromLog() throws Exception {
        gateway.appendBids(STREAM_ID, 16, 18);
        writeOffLease();
        finishRestoreWithBothGateways();
        runLateReceiptRound();
        assertSpend(30_000, 12_000);
    }

    /** A gateway logs a bid before it sends it, so an offer that the log lacks was never sent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesUncopiedPresumedOfferOnlyIfLogHasIt(boolean isLogged) throws Exception {
        if (isLogged) {
            gateway.appendBids(STREAM_ID, 16, 17);
        }
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));
        finishRestoreWithBothGateways();
        assertSpend(isLogged ? 17_000 : 16_000, 0);
    }

    @Test
    void keepsPresumedSpendThatReportHasShown() throws Exception {
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));
        assertSpend(17_000, 1000);
        finishRestoreWithBothGateways();
        assertSpend(17_000, 1000);
    }

    @Test
    void marksReportStaleWhileNoGatewayHasItsPresumedSpend() throws Exception {
        gateway.close();
        backup.close();
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));
        assertThat(admin.sendGet("/v1/spend").getBody()).isEqualTo("{\"campaign_id\":\"sale\",\"stale\":true}\n");
        assertThat(admin.sendGet("/v1/campaigns/sale/spend").expectStatus(503).toString())
                .contains("presumed_micros=1000");

        backup = startNode("backup");
        waitUntil(() -> admin.sendGet("/v1/campaigns/sale/spend").getStatus() == 200);
        restoreBackup(backupBytes);
        restartGateway();
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        sendPost(FINISH_RESTORE, 200);
        assertSpend(17_000, 1000);
    }

    @Test
    void keepsReportCurrentAfterLastGatewayIsFenced() throws Exception {
        gateway.close();
        backup.close();
        wallet.applyCommand(new LeaderCommand.FenceLease(
                wallet.readLedger(ledger -> ledger.getLeaseTable().getLastId()).join()));
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));

        assertThat(admin.getJson("/v1/campaigns/sale/spend")
                        .path("spent_micros")
                        .asLong())
                .isEqualTo(17_000);
        assertThat(admin.sendGet("/v1/spend").getBody()).contains("\"presumed_micros\":1000");
    }

    @Test
    void keepsPresumedSpendThatWasPrunedAfterBackup() throws Exception {
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));
        sendPrune("before=" + getBidTime(1000), 200);
        receiptApi.getRestoreRecorder().recordLeases();
        finishRestoreWithBothGateways();
        assertSpend(17_000, 1000);

        receiptApi.getRestoreRecorder().recordLeases();
        finishRestoreWithBothGateways();
        assertSpend(17_000, 1000);
        wallet.advanceClock(1);
        sendPrune("before=" + getBidTime(60_001), 200);
        assertReconciled(0, 17_000);
    }

    @Test
    void chargesPresumedBidOnceIfLogConfirmsIt() throws Exception {
        gateway.appendBids(STREAM_ID, 16, 17);
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16), recoverReceipt(Kind.PRESUMED, 17)));
        assertSpend(18_000, 2000);
        finishRestoreWithBothGateways();
        runLateReceiptRound();
        assertSpend(18_000, 1000);
    }

    @Test
    void keepsPresumedSpendBesideBidsThatFollowItsCopy() throws Exception {
        long leaseId =
                wallet.readLedger(ledger -> ledger.getLeaseTable().getLastId()).join();
        wallet.applyCommand(new LeaderCommand.OpenStream(
                leaseId, new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 2, "host", "", "", "")));
        recoverStream(List.of(recoverReceipt(Kind.PRESUMED, 16)));
        assertSpend(17_000, 1000);
        backup.log.openLog(leaseId);
        backup.appendBids(leaseId + 1, 0, 2);
        backup.appendBids(leaseId + 2, 0, 3);
        backup.close();
        restoreBackup(backupBytes);
        restartGateway();
        backup = startNode("backup");
        sendPost(FINISH_RESTORE, 200);
        assertSpend(22_000, 1000);
    }

    @Test
    void keepsBudgetOfWriteOffThatWasPrunedAfterBackup() throws Exception {
        gateway.appendBids(STREAM_ID, 16, 18);
        gateway.close();
        writeOffLease();
        wallet.advanceClock(1000);
        sendPrune("allow_incomplete=true&before=" + getBidTime(2000), 200);
        receiptApi.getRestoreRecorder().recordLeases();
        finishRestoreWithBothGateways();
        assertSpend(30_000, 12_000);
    }

    @Test
    void keepsPresumedSpendIfRecoveredReceiptsExceedCopyLimit() throws Exception {
        recoverStream(LongStream.range(16, 1016)
                .mapToObj(sequence -> new RecoveredReceipt(
                        Kind.PRESUMED,
                        new Receipt(STREAM_ID, sequence, 0, 1, getBidTime(16).toEpochMilli(), "r".repeat(17_000), "1")))
                .toList());
        receiptApi.getRestoreRecorder().recordLeases();
        finishRestoreWithBothGateways();
        assertSpend(17_000, 1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRestoreThatLacksChargedBid(boolean isLossAccepted) throws Exception {
        gateway.close();
        recoverStream(List.of());
        admin.sendRequest("DELETE", "/v1/nodes/gateway", "", "If-Match", "*").expectStatus(200);
        if (isLossAccepted) {
            sendPost("/v1/receipts:prune?allow_incomplete=true&before=2000-01-01", 200);
            receiptApi.getRestoreRecorder().recordLeases();
        }
        restoreBackup(backupBytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("missing_micros=1000");
        assertThat(sendPost(FINISH_RESTORE + "?allow_incomplete=true", 200).required("problems"))
                .hasSize(1);
    }

    @Test
    void refusesRestoreThatLacksChargedBidAlthoughItFindsLateReceipts() throws Exception {
        gateway.appendBids(STREAM_ID, 16, 18);
        gateway.close();
        writeOffLease();
        admin.putCampaign("sale", "news.example", 40_000, 1000).expectStatus(200);
        backupBytes = createBackup();
        long leaseId = wallet.openCell(5000);
        wallet.applyReport(1000, 0, 0);
        backup.log.openLog(leaseId);
        backup.log.closeLog();
        receiptApi.getRestoreRecorder().recordLeases();
        backup.close();

        restoreBackup(backupBytes);
        restartGateway();
        backup = startNode("backup");
        assertThat(sendPost(FINISH_RESTORE + "?allow_incomplete=true", 200)
                        .required("problems")
                        .toString())
                .contains("missing_micros=1000");
    }

    @Test
    void keepsReceiptsOfBidderThatReturnsAfterWriteOffAndBackup() throws Exception {
        gateway.close();
        writeOffLease();
        backupBytes = createBackup();
        removeCrashedGateway();
        List<String> expectedBids = exportBids("");

        restoreBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(exportBids(""))
                .containsExactlyInAnyOrderElementsOf(expectedBids)
                .contains("bid-2-15 confirmed", "bid-2-16 confirmed");
        assertSpend(30_000, 13_000);
    }

    @Test
    void restoresSettlementThatWasCopiedWhileTwoHostsWereUnreachable() throws Exception {
        startNode("second").close();
        startNode("third").close();
        removeCrashedGateway();
        restoreBackup(backupBytes);
        try (var _ = startNode("second");
                var _ = startNode("third")) {
            sendPost(FINISH_RESTORE + "?confirm_gateways=backup,second,third", 200);
            assertSpend(18_000, 1000);
        }
    }

    private void removeCrashedGateway() {
        gateway.close();
        recoverStream(List.of(
                recoverReceipt(Kind.CONFIRMED, 14),
                recoverReceipt(Kind.CONFIRMED, 15),
                recoverReceipt(Kind.CONFIRMED, 16),
                recoverReceipt(Kind.PRESUMED, 17)));
        admin.sendRequest("DELETE", "/v1/nodes/gateway", "", "If-Match", "*").expectStatus(200);
    }

    private void finishRestoreWithBothGateways() throws Exception {
        restoreBackup(backupBytes);
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
    }

    private static RecoveredReceipt recoverReceipt(Kind kind, long sequence) {
        return new RecoveredReceipt(kind, createReceipt(STREAM_ID, sequence));
    }

    private void assertSpend(long spentMicros, long presumedMicros) {
        assertReconciled(spentMicros, 0);
        JsonNode report = admin.getJson("/v1/campaigns/sale/spend?allow_stale=true");
        assertThat(report.path("spent_micros").asLong()).isEqualTo(spentMicros);
        assertThat(report.path("presumed_micros").asLong()).isEqualTo(presumedMicros);
    }
}
