package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An export waits for the bids before its start. The lease has reported up to the time of bid 500, and each test sends its further reports. */
class ExportBarrierTest extends ReceiptApiFixture {
    private static final String PERIOD = "to=" + getBidTime(1000);

    @BeforeEach
    void stopReports() {
        wallet.answersBarriers = false;
    }

    /** The first reports follow the export's start, but state a barrier that precedes it. */
    @ParameterizedTest
    @CsvSource({"'', 0", "allow_incomplete=true, 0", "campaign_id=sale, 0", "'', -60000", "'', 60000"})
    void includesBidThatLeaseReportsDuringExport(String query, long replicaOffsetMillis) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.stampTime();
        wallet.stampsTime = false;
        long startMillis = wallet.epochMillis;
        wallet.advanceClock(replicaOffsetMillis);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            if (readCount.incrementAndGet() == 12) {
                reportRange(601, 1000);
            }
            wallet.applyEmptyReport(LEASE_ID, /* passesBarrier= */ readCount.get() >= 12, startMillis);
        };
        assertThat(exportBids(query)).contains("bid-2-600 confirmed");
    }

    /** A cell whose syncs take 800 ms needs several of them for each barrier. */
    @Test
    void waitsForOpenLeaseThatNeedsSecondsForBarrier() throws Exception {
        wallet.clockStep = Duration.ZERO;
        long barrierMillis = wallet.epochMillis + 6000;
        wallet.ledgerListener = _ -> {
            wallet.advanceClock(400);
            wallet.applyEmptyReport(LEASE_ID, wallet.epochMillis >= barrierMillis, wallet.epochMillis);
        };
        assertThat(exportBids("to=" + getBidTime(30_000))).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/receipts?format=ndjson",
                "/v1/receipts?to=2027-01-15T08:00:00.100Z",
                "/v1/receipts?to=2027-01-15T08:00:06Z",
                "/v1/receipts?to=2027-01-15T08:02:00Z",
                "/v1/receipts?to=2100-01-01",
                "/v1/spend/daily?from=2027-01-15&to=2027-01-16"
            })
    void refusesExportOfOpenDayWhileLeaseIsSilentOrInDoubt(String target) {
        assertThat(admin.sendGet(target).expectStatus(503).toString()).contains("leases [1]");
        markLeaseInDoubt();
        assertThat(admin.sendGet(target).expectStatus(503).toString()).contains("leases [1]");
        admin.sendGet(target + "&allow_incomplete=true").expectStatus(200);

        recoverStream(List.of());
        admin.sendGet(target).expectStatus(200);
    }

    @Test
    void exportsClosedDayWhileLeaseIsInDoubt() throws Exception {
        wallet.advanceClock(DailyRow.DAY_MILLIS);
        reportRange(10, 0);
        receiptApi.runRollupRound();
        markLeaseInDoubt();

        assertThat(exportBids("to=2027-01-16")).hasSize(10);
        admin.sendGet("/v1/spend/daily?from=2027-01-15&to=2027-01-16").expectStatus(200);
        admin.sendGet("/v1/receipts?to=2027-01-16T00:00:00.001Z").expectStatus(503);
    }

    /** The lease passes every barrier, because the offer is not sent yet. */
    @Test
    void refusesExportWhileOfferOfItsPeriodIsInFlight() throws Exception {
        wallet.ledgerListener = _ -> wallet.applyEmptyReport(
                LEASE_ID, /* passesBarrier= */ true, getBidTime(900).toEpochMilli());
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
        assertThat(exportBids("to=" + getBidTime(900))).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForEndOfPeriodWhileNoStreamIsOpen(boolean hasLease) throws Exception {
        recoverStream(List.of());
        if (hasLease) {
            openLease();
        }
        wallet.clockStep = Duration.ZERO;
        wallet.ledgerListener = _ -> wallet.advanceClock(100);
        assertThat(exportBids("to=" + getBidTime(2900))).hasSize(10);
        assertThat(wallet.readLedger(LedgerView::getTimeMillis).join())
                .isGreaterThanOrEqualTo(getBidTime(2900).toEpochMilli());
    }

    private void markLeaseInDoubt() {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(LEASE_ID));
    }
}
