package com.saltmarsh.admin;

import static com.saltmarsh.admin.DailySpendAssertions.assertRowsEqualExport;
import static com.saltmarsh.admin.DailySpendAssertions.fetchLines;
import static com.saltmarsh.admin.DailySpendAssertions.fetchRows;
import static com.saltmarsh.receipt.TestNode.createReceipt;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.DailySpendAssertions.Totals;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.ReceiptLoss;
import com.saltmarsh.protocol.ledger.RetiredCommand;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture's ten bids are on 2027-01-15. {@link ClosedDayPropertyTest} combines these events at random. */
class ClosedDayTest extends ReceiptApiFixture {
    private static final int FIRST_DAY = (int) LocalDate.parse("2027-01-15").toEpochDay();
    private static final String FIRST_ROW = "2027-01-15 acme sale";
    private static final String SECOND_ROW = "2027-01-16 acme sale";

    private void closeFirstDay() throws Exception {
        wallet.advanceClock(DailyRow.DAY_MILLIS);
        receiptApi.runRollupRound();
        assertThat(getRollup().closedDays().firstOpenDay()).isEqualTo(FIRST_DAY + 1);
    }

    private DailySpend getRollup() {
        return wallet.readLedger(LedgerView::getDailySpend).join();
    }

    private List<Boolean> fetchFinalFlags() {
        return fetchLines(admin, DailySpendAssertions.ALL_DAYS).stream()
                .map(row -> row.required("final").asBoolean())
                .toList();
    }

    @Test
    void invoicesBidOfWrittenOffLeaseOnFirstOpenDay() throws Exception {
        gateway.appendBids(STREAM_ID, 10, 12);
        writeOffLease(LEASE_ID);
        closeFirstDay();
        runLateReceiptRound();

        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(Map.of(FIRST_ROW, new Totals(10, 10_000, 20_000), SECOND_ROW, new Totals(2, 2000, -2000)));
        assertThat(fetchExport(""))
                .containsPattern(
                        "\"bid-2-10\".*\"time\":\"2027-01-15T08:00:00.010Z\".*\"invoice_date\":\"2027-01-16\"");
        assertThat(fetchFinalFlags()).containsExactly(true, false);
    }

    @Test
    void invoicesConfirmationOfPresumedBidOnFirstOpenDay() throws Exception {
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 10))));
        closeFirstDay();
        runLateReceiptRound();
        receiptApi.runRollupRound();

        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(Map.of(FIRST_ROW, new Totals(10, 10_000, 1000), SECOND_ROW, new Totals(1, 1000, -1000)));
    }

    @Test
    void closesReadableBidsOfAcceptedLossAndInvoicesReturningOneOnFirstOpenDay() throws Exception {
        long position = gateway.appendBids(STREAM_ID, 11, 12);
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 11);
        reportRange(12, 2000);
        gateway.close();
        sendPrune("allow_incomplete=true&before=2000-01-01", 200);
        closeFirstDay();
        assertThat(fetchRows(admin, "")).isEqualTo(Map.of(FIRST_ROW, new Totals(11, 11_000, 0)));

        gateway = startNode("gateway");
        var expected = Map.of(FIRST_ROW, new Totals(11, 11_000, 0), SECOND_ROW, new Totals(1, 1000, 0));
        assertThat(assertRowsEqualExport(admin, "")).isEqualTo(expected);
        wallet.advanceClock(DailyRow.DAY_MILLIS);
        receiptApi.runRollupRound();
        assertThat(assertRowsEqualExport(admin, "")).isEqualTo(expected);
    }

    @Test
    void showsDayAsFinalOnlyOnceGatewayHasItAndRestoresIt() throws Exception {
        byte[] backupBytes = createBackup();
        runRollup();
        gateway.close();
        backup.close();
        closeFirstDay();
        assertThat(fetchFinalFlags()).containsExactly(false);

        gateway = startNode("gateway");
        backup = startNode("backup");
        assertThat(fetchFinalFlags()).containsExactly(true);

        // The restored wallet's time is in the closed day.
        restoreBackup(backupBytes);
        restartGateway();
        wallet.applyCommand(new AdminCommand.RegisterNode(backup.info));
        sendPost(FINISH_RESTORE, 200);
        assertThat(fetchFinalFlags()).containsExactly(true);
        assertThat(assertRowsEqualExport(admin, "")).isEqualTo(Map.of(FIRST_ROW, new Totals(10, 10_000, 0)));
    }

    @Test
    void invoicesBidThatOnlyRestoreFindsOnFirstOpenDay() throws Exception {
        byte[] backupBytes = createBackup();
        closeFirstDay();
        gateway.appendBids(STREAM_ID, 10, 11);
        restoreBackup(backupBytes);
        restartGateway();
        sendPost(FINISH_RESTORE, 200);

        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(Map.of(FIRST_ROW, new Totals(10, 10_000, 0), SECOND_ROW, new Totals(1, 1000, 0)));
    }

    /** The first restored ledger closes the day, and the second is lost before it has copied anything but its membership. */
    @Test
    void restoresDayThatLedgerOfEarlierRestoreHasClosed() throws Exception {
        byte[] backupBytes = createBackup();
        for (int restoreCount = 1; restoreCount <= 3; restoreCount++) {
            restoreBackup(backupBytes);
            restartGateway();
            sendPost(FINISH_RESTORE, 200);
            publishMembership();
            if (restoreCount == 1) {
                closeFirstDay();
            }
            assertThat(getRollup().closedDays().finalBeforeDay()).isEqualTo(FIRST_DAY + 1);
        }
    }

    @Test
    void keepsDayOpenUntilEveryLeaseHasPassedIt() throws Exception {
        wallet.answersBarriers = false;
        wallet.advanceClock(DailyRow.DAY_MILLIS);
        receiptApi.runRollupRound();
        assertThat(getRollup().closedDays().firstOpenDay()).isLessThanOrEqualTo(FIRST_DAY);
    }

    @Test
    void closesTrailingDaysWithoutSpendOnlyOnRequest() throws Exception {
        wallet.advanceClock(400 * DailyRow.DAY_MILLIS);
        receiptApi.runRollupRound();
        assertThat(getRollup().closedDays().firstOpenDay()).isEqualTo(FIRST_DAY + 1);
        assertThat(admin.sendGet("/v1/spend/daily?from=2027-01-01&to=2027-02-01")
                        .getHeader("X-Final-Before"))
                .isEqualTo("2027-02-01");
    }

    @Test
    void refusesToCloseUnstoredRowsAndToAddToClosedDay() throws Exception {
        runRollup();
        assertThat(wallet.applyCommand(new AdminCommand.CloseDay(FIRST_DAY))).isInstanceOf(CommandResult.Refused.class);
        closeFirstDay();
        assertThat(commitRollup(List.of(new DailyRow(FIRST_DAY, 0, 0, 1, 1, 0)), List.of()))
                .isInstanceOf(CommandResult.Refused.class);
        assertThat(commitRollup(List.of(), List.of(new DailySpend.DaySegment(FIRST_DAY, 1))))
                .isInstanceOf(CommandResult.Refused.class);
    }

    private CommandResult commitRollup(List<DailyRow> rows, List<DailySpend.DaySegment> segments) {
        return wallet.applyCommand(new AdminCommand.CommitRollup(
                getRollup().revision(),
                0,
                List.of(),
                List.of(),
                rows,
                segments,
                ReceiptLoss.NONE,
                List.of(),
                List.of()));
    }

    /** The late receipt precedes the first rollup, and ledger time is still in the day that release 0.3.0 ended. */
    @Test
    void keepsDayThatPreviousReleaseShowedAsFinal() throws Exception {
        gateway.appendBids(STREAM_ID, 10, 11);
        recoverStream(List.of(new RecoveredReceipt(Kind.PRESUMED, createReceipt(STREAM_ID, 10))));
        wallet.readLedger(ledger -> ((Ledger) ledger)
                        .applyCommand(
                                ledger.getAppliedIndex() + 1, 1, 3, new RetiredCommand.SetLeaderDay(FIRST_DAY + 1)))
                .join();
        runLateReceiptRound();

        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(Map.of(FIRST_ROW, new Totals(10, 10_000, 1000), SECOND_ROW, new Totals(1, 1000, -1000)));
        assertThat(fetchFinalFlags()).containsExactly(true, false);
    }

    /** Bids 10 and 11 precede the change and are unreported, and bid 2000 follows it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSpendOfTodayWithFormerAdvertiser(boolean hasRollup) {
        if (hasRollup) {
            runRollup();
        }
        gateway.appendBids(STREAM_ID, 10, 12);
        setAdvertiser("globex");
        gateway.appendBids(STREAM_ID, 2000, 2001);
        wallet.advanceClock(2000);
        reportRange(2001, 3000);
        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(
                        Map.of(FIRST_ROW, new Totals(12, 12_000, 0), "2027-01-15 globex sale", new Totals(1, 1000, 0)));

        setAdvertiser("acme");
        gateway.appendBids(STREAM_ID, 4000, 4001);
        reportRange(4001, 1000);
        assertThat(fetchRows(admin, "&advertiser_id=acme")).isEqualTo(Map.of(FIRST_ROW, new Totals(13, 13_000, 0)));
    }

    /** The operator's edit is applied before the restore finds the change to globex. */
    @Test
    void keepsRecordedAdvertisersBeforeEditDuringRestore() throws Exception {
        byte[] backupBytes = createBackup();
        setAdvertiser("globex");
        gateway.appendBids(STREAM_ID, 2000, 2001);
        restoreBackup(backupBytes);
        gateway.close();
        backup.close();
        String path = "/v1/campaigns/sale";
        admin.editCampaign("PUT", path, admin.getJson(path).toString().replace("acme", "initech"))
                .expectStatus(503);
        backup = startNode("backup");
        restartGateway();
        sendPost(FINISH_RESTORE, 200);

        assertThat(admin.getJson(path).path("advertiser_id").asText()).isEqualTo("initech");
        assertThat(assertRowsEqualExport(admin, ""))
                .isEqualTo(
                        Map.of(FIRST_ROW, new Totals(10, 10_000, 0), "2027-01-15 globex sale", new Totals(1, 1000, 0)));
    }
}
