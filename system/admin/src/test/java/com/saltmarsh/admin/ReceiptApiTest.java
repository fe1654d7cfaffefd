package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.TestNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceiptApiTest extends ReceiptApiFixture {
    @Test
    void describesEveryRouteAndItsScopeInOpenApi() {
        var router = new Router();
        new ReceiptApi(wallet, wallet, Timeouts.DEFAULT, backup.node::createClients).addRoutes(router);
        OpenApiDescription.INSTANCE.checkRoutes(router, "receipts");
    }

    @Test
    void omitsVoidAndUnreportedBids() throws IOException {
        gateway.log.appendReceipt(createReceipt(STREAM_ID, 10));
        gateway.log.appendOutcome(STREAM_ID, 10, false);
        gateway.appendBids(STREAM_ID, 11, 15);
        reportRange(11, 0);
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
        assertReconciled(10_000, 0);
    }

    @Test
    void filtersSealedSegmentsByTimeAndCampaign() throws IOException {
        gateway.node.close();
        admin.putCampaign("other", "news.example", 1, 1).expectStatus(201);
        assertThat(exportBids("campaign_id=sale&from=" + getBidTime(3) + "&to=" + getBidTime(5)))
                .isEqualTo(listConfirmedBids(3, 5));
        assertThat(exportBids("from=" + getBidTime(9))).isEqualTo(listConfirmedBids(9, 10));
        assertThat(exportBids("to=" + getBidTime(1))).isEqualTo(listConfirmedBids(0, 1));
        assertThat(exportBids("from=" + getBidTime(10))).isEmpty();
        assertThat(exportBids("campaign_id=other")).isEmpty();
        admin.sendGet("/v1/receipts?campaign_id=absent").expectStatus(404);
        admin.sendGet("/v1/receipts?from=1/2/2027").expectStatus(400);
        admin.sendGet("/v1/receipts?from=2027-01-01&to=2027-01-01").expectStatus(400);
    }

    @Test
    void keepsRequestIdAsTextInCsv() {
        recoverStream(
                List.of(new RecoveredReceipt(Kind.PRESUMED, new Receipt(STREAM_ID, 10, 0, 1000, 0, "=1+1", "@x"))));
        assertThat(admin.sendGet("/v1/receipts?format=csv").getBody())
                .contains(
                        "\"bid-2-10\",\"sale\",\"'=1+1\",\"'@x\",\"0.001\",\"2027-01-15T08:00:00.500Z\",\"presumed\",\"\",\"acme\",\"2027-01-15\"\r\n");
    }

    @Test
    void combinesBackupAndRecoveryReportAfterGatewayIsDestroyed() throws IOException {
        // The backup gets receipt 10, but neither its void outcome nor bid 11.
        long position = gateway.log.appendReceipt(createReceipt(STREAM_ID, 10));
        gateway.log.requestSync();
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.log.appendOutcome(STREAM_ID, 10, false);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 1000);
        gateway.close();

        admin.sendGet("/v1/receipts").expectStatus(503);
        assertThat(exportBids("allow_incomplete=true"))
                .isEqualTo(Stream.concat(listConfirmedBids(0, 10).stream(), Stream.of("bid-2-10 presumed"))
                        .toList());
        assertThat(admin.getJson(RECONCILE)
                        .at("/mismatches/0/ledger_confirmed_micros")
                        .asLong())
                .isEqualTo(11_000);
        sendPost("/v1/receipts:prune?before=" + getBidTime(5), 409);

        recoverStream(List.of(
                new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 9)),
                new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 9)),
                new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 11)),
                new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 12))));
        assertThat(exportBids("from=" + getBidTime(8)))
                .containsExactlyInAnyOrder(
                        "bid-2-8 confirmed", "bid-2-9 confirmed", "bid-2-11 confirmed", "bid-2-12 presumed");
        assertReconciled(12_000, 0);
        backup.close();
        admin.sendGet("/v1/receipts").expectStatus(503);
    }

    @Test
    void reconcilesAfterPrunesAndIgnoresLateCopyOfPrunedBid() throws IOException {
        sendPost("/v1/receipts:prune", 400);
        sendPost("/v1/receipts:prune?before=2099-01-01", 400);
        sendPost("/v1/receipts:prune?dry_run=true&before=" + getBidTime(4), 200);
        assertReconciled(10_000, 0);
        assertThat(sendPrune("before=" + getBidTime(4), 200)
                        .path("pruned_count")
                        .asLong())
                .isEqualTo(4);
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(4, 10));

        // The presumed prices exceed what the cell holds, which adds adjustments.
        recoverStream(Stream.concat(
                        Stream.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 3))),
                        LongStream.range(10, 35)
                                .mapToObj(sequence -> new RecoveredReceipt(
                                        Kind.PRESUMED, new Receipt(STREAM_ID, sequence, 0, 1000, 0, "r", "1"))))
                .toList());
        assertThat(exportBids("")).contains(" adjustment").doesNotContain("bid-2-3 confirmed");
        assertReconciled(26_000, 4000);
        wallet.advanceClock(1);
        sendPrune("before=" + getBidTime(1001), 200);
        assertThat(exportBids("")).isEmpty();
        assertReconciled(0, 30_000);

        gateway.node.close();
        backup.node.startRepair(() -> Optional.of(
                new Ledger(wallet.readLedger(LedgerView::captureSnapshot).join())));
        waitUntil(() -> Stream.of("gateway", "backup")
                .allMatch(name ->
                        root.resolve(name + "/receipts/lease-1").toFile().list().length == 0));
        assertReconciled(0, 30_000);
    }

    @Test
    void neverPrunesNewerBidWhenClockWentBack() throws IOException {
        gateway.log.appendReceipt(new Receipt(STREAM_ID, 10, 0, 1000, 0, "r", "1"));
        gateway.log.appendOutcome(STREAM_ID, 10, true);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 2000);
        List<String> bids = new ArrayList<>(exportBids("to=" + getBidTime(4)));
        sendPrune("before=" + getBidTime(4), 200);
        assertThat(exportBids("allow_incomplete=true")).isEqualTo(listConfirmedBids(4, 12));
        // Bid 10 precedes the cutoff, so it is in the first of the two exports, and only there.
        bids.addAll(exportBids(""));
        assertThat(bids)
                .containsExactlyElementsOf(LongStream.of(0, 1, 2, 3, 10, 4, 5, 6, 7, 8, 9, 11)
                        .mapToObj("bid-2-%d confirmed"::formatted)
                        .toList());
        assertReconciled(8000, 4000);
    }

    @Test
    void chargesBidsSinceBackupBeforeRestoredLedgerOpensLease() throws Exception {
        byte[] bytes = createBackup();
        // After the backup the budget was raised, and the campaign with index 1 was created.
        gateway.appendBids(STREAM_ID, 10, 35);
        gateway.log.appendReceipt(new Receipt(3, 0, 1, 700, 0, "r", "1"));
        gateway.appendBids(3, 1, 2);
        restoreBackup(bytes);

        assertThat(sendPost(FINISH_RESTORE + "?allow_incomplete=true", 409).toString())
                .contains("restart every gateway");
        restartGateway();
        admin.sendGet("/v1/campaigns/sale/spend").expectStatus(503);
        admin.sendGet(RECONCILE).expectStatus(409);
        admin.putCampaign("new", "news.example", 1, 1).expectStatus(409);

        assertThat(sendPost(FINISH_RESTORE, 200).path("confirmed_micros").asLong())
                .isEqualTo(26_000);
        sendPost(FINISH_RESTORE, 409);
        JsonNode spend = admin.getJson("/v1/campaigns/sale/spend");
        assertThat(spend.path("spent_micros").asLong()).isEqualTo(36_000);
        assertThat(spend.path("available_micros").asLong()).isZero();
        assertThat(admin.getJson("/v1/campaigns/lost-campaign-1/spend")
                        .path("presumed_micros")
                        .asLong())
                .isEqualTo(700);
        String placeholder = admin.getJson("/v1/campaigns/lost-campaign-1").toString();
        admin.editCampaign("PUT", "/v1/campaigns/lost-campaign-1", placeholder).expectStatus(200);
        assertReconciled(36_700, 0);
        assertThat(((CommandResult.Opened) openLease()).id()).isGreaterThan(1_000_000);
    }

    @Test
    void refusesToFinishRestoreFromBackupCopyAlone() throws Exception {
        restoreBackup(createBackup());
        gateway.close();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("node=gateway is unreachable");
        Files.move(root.resolve("gateway"), root.resolve("destroyed"));
        restartGateway();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("original log of lease_id=1");
        sendPost(FINISH_RESTORE + "?allow_incomplete=true", 200);
        assertReconciled(10_000, 0);
    }

    @Test
    void refusesDamagedBackup() throws IOException {
        byte[] bytes = createBackup();
        assertThatThrownBy(() -> readBackup(Arrays.copyOf(bytes, bytes.length - 1)))
                .hasMessageContaining("truncated")
                .hasMessageEndingWith(": unexpected end of file");
        bytes[bytes.length / 2] ^= -1;
        assertThatThrownBy(() -> readBackup(bytes)).hasMessageContaining("damaged");
    }

    @Test
    void refusesToExportRangeThatOverlapsPrunedTime() throws IOException {
        sendPrune("before=" + getBidTime(4), 200);
        for (String query : List.of("to=" + getBidTime(4), "from=" + getBidTime(3))) {
            assertThat(admin.sendGet("/v1/receipts?" + query).expectStatus(410).toString())
                    .contains("before " + getBidTime(4) + " were pruned");
        }
        assertThat(exportBids("from=" + getBidTime(4))).isEqualTo(listConfirmedBids(4, 10));
    }

    @Test
    void exportsBidsOfTheFirstReleaseByTheirOriginalIds() throws IOException {
        gateway.log.appendReceipt(new Receipt(STREAM_ID, 10, 0, 1000, 0, "r", "1", false));
        gateway.log.appendOutcome(STREAM_ID, 10, true);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 2000);
        assertThat(exportBids("")).endsWith("2-10 confirmed", "bid-2-11 confirmed");
        assertThat(admin.sendGet("/v1/receipts?format=csv").getBody()).contains("\"2-10\",", "\"bid-2-11\",");
    }

    @Test
    void finishesRestoreAfterGatewayWasDrainedAndRemoved() throws Exception {
        byte[] bytes = createBackup();
        long position = gateway.appendBids(STREAM_ID, 10, 15);
        gateway.log.closeLog();
        waitUntil(() -> gateway.backedUpPosition > position);
        reportRange(15, 5000);
        gateway.close();
        recoverStream(List.of());
        admin.sendRequest("DELETE", "/v1/nodes/gateway", "", "If-Match", "*").expectStatus(200);

        restoreBackup(bytes);
        sendPost(FINISH_RESTORE, 200);
        assertReconciled(15_000, 0);
    }

    @Test
    void refusesToFinishRestoreFromTruncatedLog() throws Exception {
        restoreBackup(createBackup());
        restartWithTruncatedLog();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("original log of lease_id=1");
    }

    @Test
    void doesNotReconcileWithTruncatedLog() throws Exception {
        restartWithTruncatedLog();
        assertThat(admin.getJson(RECONCILE).path("reconciled").asBoolean()).isFalse();
    }

    @Test
    void exportsUnreportedBidsOfWrittenOffLeaseFromEachCopyThatAppears() throws Exception {
        // The backup gets receipt 12, but neither its outcome nor bid 13.
        gateway.appendBids(STREAM_ID, 10, 12);
        long position = gateway.log.appendReceipt(createReceipt(STREAM_ID, 12));
        gateway.log.requestSync();
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.log.appendOutcome(STREAM_ID, 12, true);
        gateway.appendBids(STREAM_ID, 13, 14);
        gateway.close();
        writeOffLease();
        assertThat(exportBids("from=" + getBidTime(10)))
                .filteredOn(bid -> bid.startsWith("bid"))
                .containsExactly("bid-2-10 confirmed", "bid-2-11 confirmed", "bid-2-12 presumed");
        assertWriteOff(18_000, 17_000);

        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        openLease();
        runLateReceiptRound();
        assertThat(exportBids(""))
                .filteredOn(bid -> bid.startsWith("bid"))
                .containsExactlyInAnyOrderElementsOf(listConfirmedBids(0, 14));
        assertWriteOff(16_000, 16_000);

        sendPrune("before=" + getBidTime(1000), 200);
        assertThat(exportBids("")).isEmpty();
        assertReconciled(0, 30_000);
    }

    @Test
    void exportsBidsThatBidderReportsAfterWriteOff() throws IOException {
        gateway.appendBids(STREAM_ID, 10, 11);
        writeOffLease();
        assertWriteOff(19_000, 19_000);
        recoverStream(List.of(
                new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 10)),
                new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 11))));
        assertThat(exportBids(""))
                .filteredOn(bid -> bid.startsWith("bid"))
                .containsExactlyInAnyOrderElementsOf(listConfirmedBids(0, 12));
        assertWriteOff(18_000, 18_000);
    }

    @Test
    void exportsReceiptWhoseOutcomeIsLostAsPresumed() throws IOException {
        long position = gateway.log.appendReceipt(createReceipt(STREAM_ID, 10));
        gateway.log.requestSync();
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.log.appendOutcome(STREAM_ID, 10, true);
        gateway.appendBids(STREAM_ID, 11, 12);
        reportRange(12, 2000);
        gateway.close();
        assertThat(exportBids("allow_incomplete=true&from=" + getBidTime(9)))
                .containsExactly("bid-2-9 confirmed", "bid-2-10 presumed");
    }

    private void assertWriteOff(long presumedMicros, long unattributedMicros) {
        assertReconciled(30_000, 0);
        assertThat(admin.getJson(RECONCILE)
                        .at("/write_offs/0/unattributed_micros")
                        .asLong())
                .isEqualTo(unattributedMicros);
        assertThat(admin.getJson("/v1/campaigns/sale/spend")
                        .path("presumed_micros")
                        .asLong())
                .isEqualTo(presumedMicros);
    }

    /** Leaves the open segment as a crash does, without the end of a block that only the gateway knows of. */
    private void restartWithTruncatedLog() throws Exception {
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 1000);
        File leaseDirectory = root.resolve("gateway/receipts/lease-1").toFile();
        Path openFile = leaseDirectory.listFiles()[0].toPath();
        gateway.close();
        Files.move(leaseDirectory.listFiles()[0].toPath(), openFile);
        Files.write(openFile, Arrays.copyOf(Files.readAllBytes(openFile), 4096));
        gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
        openLease();
    }

    @Test
    void exportsEachBidOnceAroundPrune() throws IOException {
        // Bids 10 and 12 are old, but follow new ones. Bid 12 is charged only after the prune.
        for (long sequence : List.of(10L, 12L)) {
            gateway.log.appendReceipt(new Receipt(STREAM_ID, sequence, 0, 1000, 0, "r", "1"));
            gateway.log.appendOutcome(STREAM_ID, sequence, true);
            gateway.appendBids(STREAM_ID, sequence + 1, sequence + 2);
        }
        reportRange(12, 2000);
        List<String> bids = new ArrayList<>(exportBids("to=" + getBidTime(4)));
        sendPrune("before=" + getBidTime(4), 200);
        reportRange(14, 2000);
        bids.addAll(exportBids(""));
        assertThat(bids).containsExactlyInAnyOrderElementsOf(listConfirmedBids(0, 14));
    }

    @Test
    void namesWriteOffAfterPrunes() {
        gateway.appendBids(STREAM_ID, 10, 11);
        writeOffLease();
        for (long cutoffSequence : List.of(11L, 1000L, 1000L)) {
            sendPrune("before=" + getBidTime(cutoffSequence), 200);
            assertThat(admin.getJson(RECONCILE)
                            .at("/write_offs/0/unattributed_micros")
                            .asLong())
                    .isEqualTo(19_000);
        }
    }

    @Test
    void refusesExportOfPastPeriodUntilItsBidsAreCharged() throws IOException {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        String query = "to=" + getBidTime(900);
        assertThat(admin.sendGet("/v1/receipts?" + query).expectStatus(503).toString())
                .contains("leases [1]");
        assertThat(exportBids(query + "&allow_incomplete=true")).hasSize(10);

        recoverStream(List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 800))));
        assertThat(exportBids(query)).hasSize(11);
    }
}
