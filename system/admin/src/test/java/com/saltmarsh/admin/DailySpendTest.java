package com.saltmarsh.admin;

import static com.saltmarsh.admin.DailySpendAssertions.assertRowsEqualExport;
import static com.saltmarsh.admin.DailySpendAssertions.fetchRows;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.DailySpendAssertions.Totals;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.TestNode;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DailySpendTest extends ReceiptApiFixture {
    private static final long MIDNIGHT_MILLIS =
            Instant.parse("2027-01-16T00:00:00Z").toEpochMilli();

    private Receipt appendBid(long sequence, long timeMillis, boolean isSent) {
        var receipt = new Receipt(STREAM_ID, sequence, 0, 10 + sequence, timeMillis, "r", "1");
        gateway.log.appendReceipt(receipt);
        long position = gateway.log.appendOutcome(STREAM_ID, sequence, isSent);
        gateway.log.requestSync();
        waitUntil(() -> gateway.syncedPosition == position);
        return receipt;
    }

    private DailySpend getRollup() {
        return wallet.readLedger(LedgerView::getDailySpend).join();
    }

    @Test
    void splitsAtUtcMidnightAndExcludesLastDate() {
        appendBid(10, MIDNIGHT_MILLIS - 1, true);
        appendBid(11, MIDNIGHT_MILLIS, true);
        reportRange(12, 41);
        assertThat(admin.sendGet("/v1/spend/daily?from=2027-01-15&to=2027-01-16&advertiser_id=acme")
                        .getBody())
                .isEqualTo(
                        "{\"date\":\"2027-01-15\",\"advertiser_id\":\"acme\",\"campaign_id\":\"sale\",\"bid_count\":11,\"confirmed_micros\":10020,\"presumed_micros\":0,\"final\":false}\n");
        assertThat(admin.sendGet("/v1/spend/daily?from=2027-01-16&to=2027-02-01&format=csv")
                        .getBody())
                .isEqualTo(
                        "\uFEFFdate,advertiser_id,campaign_id,bid_count,confirmed_micros,presumed_micros,final\r\n\"2027-01-16\",\"acme\",\"sale\",\"1\",\"21\",\"0\",\"false\"\r\n");
    }

    @Test
    void selectsRowsOfOneCampaign() {
        recoverStream(List.of());
        admin.putCampaign("idle", "idle.example", 1_000_000, 2_500).expectStatus(201);
        String target = "/v1/spend/daily?from=2027-01-01&to=2027-02-01&campaign_id=";
        assertThat(admin.sendGet(target + "sale").getBody()).contains("sale");
        assertThat(admin.sendGet(target + "idle").getBody()).isEmpty();
    }

    @Test
    void escapesIdsForSpreadsheetsExceptInRawCsv() {
        recoverStream(List.of());
        setAdvertiser("jan-001");
        long leaseId = wallet.openCell(1000);
        wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
        wallet.applyCommand(new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(
                leaseId + 1,
                1,
                0,
                List.of(new RecoveredReceipt(
                        Kind.CONFIRMED, new Receipt(leaseId + 1, 1, 0, 700, wallet.epochMillis, "=1+1", "1"))))));
        String target = "/v1/spend/daily?from=2027-01-15&to=2027-01-16&advertiser_id=jan-001&format=";
        assertThat(admin.sendGet(target + "csv").getBody()).contains("\"'jan-001\"");
        assertThat(admin.sendGet(target + "raw-csv").getBody())
                .isEqualTo(
                        "date,advertiser_id,campaign_id,bid_count,confirmed_micros,presumed_micros,final\r\n2027-01-15,jan-001,sale,1,700,0,false\r\n");

        assertThat(fetchExport("format=csv")).contains("\"'=1+1\"", "\"'jan-001\"");
        String rawExport = fetchExport("format=raw-csv");
        assertThat(rawExport).startsWith("bid_id,").contains(",=1+1,", ",jan-001,2027-01-15\r\n");
        wallet.advanceClock(1);
        assertThat(sendPrune("before=" + getBidTime(1001), 200, rawExport)
                        .path("pruned_count")
                        .asLong())
                .isEqualTo(11);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            to=2027-01-02,                                    400, from is required
            from=2027-01-01&to=2027-01-02T00:00:00Z,          400, must be a UTC date
            from=2027-01-02&to=2027-01-02,                    400, which is excluded
            from=2027-01-01&to=2027-01-02&advertiser_id=typo, 404, advertiser_id=typo
            from=2027-01-01&to=2027-01-02&campaign_id=typo,   404, id=typo
            """)
    void refusesInvalidQuery(String query, int expectedStatus, String expectedDetail) {
        assertThat(admin.sendGet("/v1/spend/daily?" + query)
                        .expectStatus(expectedStatus)
                        .toString())
                .contains(expectedDetail);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void equalsReceiptsThroughRollupsRecoveryAndPruning(long seed) {
        var random = new Random(seed);
        List<RecoveredReceipt> retainedReceipts = new ArrayList<>();
        long unreportedMicros = 0;
        for (long sequence = 10; sequence < 60; sequence++) {
            wallet.advanceClock(random.nextLong(DailyRow.DAY_MILLIS / 3));
            boolean isSent = random.nextInt(4) > 0;
            // The gateway's clock can be behind, so rows reach days that are stored already.
            Receipt receipt =
                    appendBid(sequence, wallet.epochMillis - random.nextLong(2 * DailyRow.DAY_MILLIS), isSent);
            if (isSent) {
                unreportedMicros += receipt.priceMicros();
                retainedReceipts.add(new RecoveredReceipt(Kind.CONFIRMED, receipt));
            }
            if (sequence < 55 && random.nextBoolean()) {
                reportRange(sequence + 1, unreportedMicros);
                unreportedMicros = 0;
            }
            if (random.nextInt(3) == 0) {
                runRollup();
                assertRowsEqualExport(admin, "");
            }
        }
        retainedReceipts.add(new RecoveredReceipt(
                Kind.PRESUMED, new Receipt(STREAM_ID, 60, 0, 700, wallet.epochMillis - 1, "r", "1")));
        recoverStream(retainedReceipts);
        Map<String, Totals> rows = assertRowsEqualExport(admin, "");

        for (long daysKept : List.of(3L, 1L, 0L)) {
            sendPrune("before=" + Instant.ofEpochMilli(wallet.epochMillis - daysKept * DailyRow.DAY_MILLIS), 200);
            assertThat(fetchRows(admin, "")).isEqualTo(rows);
        }
        assertThat(admin.sendGet("/v1/receipts").getBody()).isEmpty();
        wallet.advanceClock(2 * DailyRow.DAY_MILLIS);
        runRollup();
        assertThat(getRollup().recentRows()).isEmpty();
        gateway.close();
        backup.close();
        assertThat(fetchRows(admin, "")).isEqualTo(rows);
    }

    @Test
    void neverOmitsMissingReceiptsUnlessTheirLossIsAccepted() throws Exception {
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 12);
        reportRange(12, 2000);
        gateway.close();
        assertThat(admin.sendGet("/v1/spend/daily?from=2027-01-01&to=2027-02-01")
                        .expectStatus(503)
                        .toString())
                .contains("missing_micros=2000");
        Map<String, Totals> knownRows = Map.of("2027-01-15 acme sale", new Totals(10, 10_000, 0));
        assertThat(fetchRows(admin, "&allow_incomplete=true")).isEqualTo(knownRows);

        sendPost("/v1/receipts:prune?before=2000-01-01&allow_incomplete=true", 200);
        assertThat(fetchRows(admin, "")).isEqualTo(knownRows);
    }

    @Test
    void keepsStoredDaysThroughBackupAndRestore() throws Exception {
        wallet.advanceClock(2 * DailyRow.DAY_MILLIS);
        sendPrune("before=" + getBidTime(5), 200);
        assertThat(getRollup().segments()).hasSize(1);
        var backupBytes = createBackup();
        gateway.appendBids(STREAM_ID, 10, 12);
        restoreBackup(backupBytes);
        restartGateway();
        sendPost(FINISH_RESTORE, 200);
        assertThat(fetchRows(admin, "")).isEqualTo(Map.of("2027-01-15 acme sale", new Totals(12, 12_000, 0)));
    }

    @Test
    void refusesRollupThatWasComputedBeforeAnother() {
        var outdated = new AdminCommand.CommitRollup(
                getRollup().revision(),
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                ReceiptLoss.NONE,
                List.of(),
                List.of());
        runRollup();
        assertThat(wallet.applyCommand(outdated)).isInstanceOf(CommandResult.Refused.class);
        assertRowsEqualExport(admin, "");
    }

    @Test
    void leavesLogOfLeaseThatIsNewerThanTheScannedLedger() throws Exception {
        long newLeaseId = 3;
        try (var _ = startLogOfUnknownLease(newLeaseId)) {
            sendPrune("before=" + getBidTime(5), 200);
        }
        assertThat(wallet.readLedger(LedgerView::getPrunedReceipts).join().mapPositionsByLease())
                .doesNotContainKey(newLeaseId);
        assertThat(getRollup().logs()).noneMatch(log -> log.leaseId() == newLeaseId);
    }

    private TestNode startLogOfUnknownLease(long leaseId) throws Exception {
        var node = new TestNode(root, "new", NodeInfo.Role.GATEWAY);
        wallet.applyCommand(new AdminCommand.RegisterNode(node.info));
        node.log.openLog(leaseId);
        node.appendBids(leaseId + 1, 0, 3);
        return node;
    }

    @Test
    void answersWithProblemWhenStoredDayIsDamaged() throws Exception {
        wallet.advanceClock(2 * DailyRow.DAY_MILLIS);
        runRollup();
        Files.write(root.resolve("wallet/spend").toFile().listFiles()[0].toPath(), new byte[64]);
        assertThat(admin.sendGet("/v1/spend/daily?from=2027-01-01&to=2027-02-01")
                        .getBody())
                .contains("\"status\":5");
    }
}
