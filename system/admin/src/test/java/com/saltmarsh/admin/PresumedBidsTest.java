package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log of a lost gateway confirms the presumed bids that it shows as sent. */
class PresumedBidsTest extends ReceiptApiFixture {
    private static final int OTHER_CAMPAIGN = 1;

    @Test
    void confirmsSentBidsOnceFromBackupAndThenFromReturnedGateway() throws Exception {
        long position = gateway.appendBids(STREAM_ID, 10, 11);
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        // Bid 11 was sent, 12 was void, 13 has no outcome, and 14 has no receipt.
        gateway.log.appendReceipt(createReceipt(STREAM_ID, 12));
        gateway.log.appendOutcome(STREAM_ID, 12, false);
        gateway.log.appendReceipt(createReceipt(STREAM_ID, 13));
        gateway.appendBids(STREAM_ID, 11, 12);
        gateway.close();
        recoverStream(createPresumedBids(10, 11, 12, 13, 14));
        assertSpend("sale", 15_000, 5000);

        runLateReceiptRound();
        assertSpend("sale", 15_000, 4000);

        gateway = startNode("gateway");
        for (int round = 0; round < 3; round++) {
            runLateReceiptRound();
            assertSpend("sale", 15_000, 3000);
        }
        assertThat(exportBids("from=" + getBidTime(10)))
                .filteredOn(bid -> bid.startsWith("bid"))
                .containsExactlyInAnyOrder(
                        "bid-2-10 confirmed",
                        "bid-2-11 confirmed",
                        "bid-2-12 presumed",
                        "bid-2-13 presumed",
                        "bid-2-14 presumed");
        assertThat(DailySpendAssertions.assertRowsEqualExport(admin, "").values().stream()
                        .mapToLong(row -> row.bidCount())
                        .sum())
                .isEqualTo(12);
        assertReconciled(15_000, 0);
    }

    @Test
    void confirmsOnlyTheFundedCandidate() throws IOException {
        admin.putCampaign("other", "other.example", 5000, 700).expectStatus(201);
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(createOtherCandidate(10), createPresumedBids(10).getFirst()));
        JsonNode otherSpend = admin.getJson("/v1/campaigns/other/spend");

        runLateReceiptRound();

        assertSpend("sale", 11_000, 0);
        assertSpend(
                "other",
                otherSpend.path("spent_micros").asLong(),
                otherSpend.path("presumed_micros").asLong());
        assertThat(fetchExport("").lines().filter(line -> line.contains("bid-2-10")))
                .singleElement()
                .asString()
                .contains("confirmed", "\"sale\"");
        assertReconciled(11_000, 0);
    }

    @Test
    void ignoresSentBidWhoseChargeWasNeverPresumed() {
        gateway.appendBids(STREAM_ID, 10, 12);
        recoverStream(createPresumedBids(11, 12));
        runLateReceiptRound();
        assertSpend("sale", 12_000, 1000);
        assertReconciled(12_000, 0);
    }

    @Test
    void replaysLateReportOfFormatVersion3WithoutConfirming() {
        recoverStream(createPresumedBids(10));
        var command = new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(
                STREAM_ID, 1, 1, List.of(new RecoveredReceipt(Kind.CONFIRMED, createReceipt(STREAM_ID, 10)))));
        var ledger = new Ledger(wallet.readLedger(LedgerView::captureSnapshot).join());

        var _ = ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, 3, command);
        assertThat(ledger.getRecoveredReceipts())
                .extracting(RecoveredReceipt::kind)
                .containsExactly(Kind.PRESUMED);
        var _ = ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, 4, command);
        assertThat(ledger.getRecoveredReceipts())
                .extracting(RecoveredReceipt::kind)
                .contains(Kind.CONFIRMED)
                .doesNotContain(Kind.PRESUMED);
    }

    @Test
    void pruneKeepsWhatAStoppedGatewayCanStillConfirm() throws Exception {
        long position = gateway.log.appendReceipt(createReceipt(STREAM_ID, 600));
        gateway.log.requestSync();
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        long lastPosition = gateway.log.appendOutcome(STREAM_ID, 600, true);
        gateway.log.requestSync();
        waitUntil(() -> gateway.syncedPosition == lastPosition);
        gateway.close();
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.RecoverStream(
                new BidderMessage.RecoveryReport(STREAM_ID, 1, position, createPresumedBids(600))));

        assertThat(sendPost(PRUNE + "?dry_run=true&before=" + getBidTime(1000), 409)
                        .toString())
                .contains("could still confirm 1 presumed");
        sendPrune("before=" + getBidTime(100), 200);
        assertThat(wallet.readLedger(LedgerView::getPrunedReceipts)
                        .join()
                        .mapPositionsByLease()
                        .get(LEASE_ID))
                .isLessThan(position);
        gateway = startNode("gateway");
        runLateReceiptRound();
        assertSpend("sale", 11_000, 0);
    }

    /** The backup has the presumed bid of a closed stream, and its lease is still open for another stream. */
    @Test
    void restoresConfirmationThatFollowsBackupOnce() throws Exception {
        admin.putCampaign("other", "other.example", 5000, 700).expectStatus(201);
        long openStreamId = STREAM_ID + 1;
        wallet.applyCommand(new LeaderCommand.OpenStream(
                LEASE_ID, new NodeInfo(NodeInfo.Role.BIDDER, "second", 2, "host", "", "", "")));
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(createOtherCandidate(10), createPresumedBids(10).getFirst()));
        byte[] bytes = createBackup();
        runLateReceiptRound();
        wallet.applyCommand(
                new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(openStreamId, 2, 1, List.of())));
        receiptApi.getRestoreRecorder().recordLeases();

        restoreBackup(bytes);
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        runLateReceiptRound();

        assertSpend("sale", 11_000, 0);
        assertSpend("other", 0, 0);
        assertReconciled(11_000, 0);
    }

    private static List<RecoveredReceipt> createPresumedBids(long... sequences) {
        return Arrays.stream(sequences)
                .mapToObj(sequence -> new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, sequence)))
                .toList();
    }

    private static RecoveredReceipt createOtherCandidate(long sequence) {
        return new RecoveredReceipt(
                Kind.PRESUMED,
                new Receipt(
                        STREAM_ID,
                        sequence,
                        OTHER_CAMPAIGN,
                        700,
                        getBidTime(sequence).toEpochMilli(),
                        "request-" + sequence,
                        "1"));
    }

    private void assertSpend(String campaignId, long spentMicros, long presumedMicros) {
        JsonNode spend = admin.getJson("/v1/campaigns/" + campaignId + "/spend?allow_stale=true");
        assertThat(List.of(
                        spend.path("spent_micros").asLong(),
                        spend.path("presumed_micros").asLong()))
                .containsExactly(spentMicros, presumedMicros);
    }
}
