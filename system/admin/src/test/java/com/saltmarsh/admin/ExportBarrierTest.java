package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An export waits for the bids before its start. The lease has reported up to the time of bid 500. */
class ExportBarrierTest extends ReceiptApiFixture {
    private static final String PERIOD = "to=" + getBidTime(1000);
    private static final String INCOMPLETE_PERIOD = PERIOD + "&allow_incomplete=true";

    @ParameterizedTest
    @ValueSource(strings = {"", "allow_incomplete=true", "campaign_id=sale"})
    void includesBidThatLeaseReportsDuringExport(String query) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            if (readCount.incrementAndGet() == 5) {
                wallet.advanceClock(1000);
                reportRange(601, 1000);
            } else if (readCount.get() == 6 || readCount.get() == 7) {
                wallet.advanceClock(100);
                reportRange(reportedSequence + 1, 0);
            }
        };
        assertThat(exportBids(query)).contains("bid-2-600 confirmed");
    }

    /** The replica is a minute behind, and the cell takes each timestamp one report before it sends it. */
    @Test
    void waitsForBidThatPrecedesExportIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-60_000);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            if (count == 3 || count == 6) {
                long offsetMillis = count == 3 ? 60_050 : 60_500;
                wallet.advanceClock(offsetMillis);
                reportRange(count == 3 ? 550 : 601, count == 3 ? 0 : 1000);
                wallet.advanceClock(-offsetMillis);
            } else if (count == 9) {
                wallet.advanceClock(60_600);
                reportRange(602, 0);
                wallet.advanceClock(-60_600);
            }
        };
        assertThat(exportBids("")).contains("bid-2-600 confirmed");
    }

    /** The offer of bid 600 is undecided at the first two timestamps. */
    @Test
    void waitsForOfferInFlightAtExportStartIfReplicaClockIsBehind() throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-60_000);
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            if (count == 3 || count == 6 || count == 20) {
                long offsetMillis = count == 20 ? 60_500 : 60_050 + count;
                wallet.advanceClock(offsetMillis);
                reportRange(count == 20 ? 601 : 550 + count, count == 20 ? 1000 : 0);
                wallet.advanceClock(-offsetMillis);
            }
        };
        assertThat(exportBids("")).contains("bid-2-600 confirmed");
    }

    /** The second increase covers only the offers before the first, which precedes the end of the period. */
    @Test
    void refusesExportOfTimeThatSlowGatewayPassedBetweenTwoIncreases() {
        gatewayClockOffsetMillis = -3_600_000;
        reportRange(11, 0);
        long gatewayMillis = wallet.epochMillis + gatewayClockOffsetMillis;
        wallet.clockStep = Duration.ZERO;
        var readCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            int count = readCount.incrementAndGet();
            wallet.advanceClock(100);
            gatewayClockOffsetMillis = gatewayMillis + (count < 3 ? 0 : count < 15 ? 1 : 2) - wallet.epochMillis;
            reportRange(reportedSequence + 1, 0);
        };
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesExportThatEndsSecondsAfterSilentLeaseAndSlowReplica(boolean isInDoubt) throws Exception {
        if (isInDoubt) {
            markLeaseInDoubt();
        }
        String period = "to=" + getBidTime(6000);
        admin.sendGet("/v1/receipts?" + period).expectStatus(503);
        assertThat(exportBids(period + "&allow_incomplete=true")).hasSize(10);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-past-export-on-slow-replica.md", withExceptions = AssertionError.class)
    void refusesExportThatEndsMinutesAfterSilentLeaseAndSlowReplica() {
        admin.sendGet("/v1/receipts?to=" + getBidTime(120_000)).expectStatus(503);
    }

    @Test
    void refusesExportOfTimeThatSilentLeaseReportedOnlyByLeaderThatWasAhead() throws Exception {
        reportWithLeaderAhead(11);
        wallet.advanceClock(30_000);
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
        assertThat(exportBids("to=" + getBidTime(500))).hasSize(10);
    }

    @Test
    void exportsTimeThatReportingGatewayWithSlowClockHasNotReached() throws Exception {
        gatewayClockOffsetMillis = -3_600_000;
        wallet.advanceClock(1000);
        reportRange(11, 0);
        wallet.clockStep = Duration.ZERO;
        wallet.ledgerListener = _ -> {
            wallet.advanceClock(100);
            reportRange(reportedSequence + 1, 0);
        };
        assertThat(exportBids(PERIOD)).hasSize(10);
    }

    /** The gateway's time decreases to that of the offer's receipt, and stays there while the lease reports. */
    @Test
    void refusesExportWhileOfferOfItsPeriodIsInFlight() {
        wallet.ledgerListener = _ -> {
            wallet.advanceClock(300);
            gatewayClockOffsetMillis = getBidTime(900).toEpochMilli() - wallet.epochMillis;
            reportRange(reportedSequence + 1, 0);
        };
        wallet.clockStep = Duration.ZERO;
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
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
        assertThat(wallet.epochMillis).isGreaterThanOrEqualTo(getBidTime(2900).toEpochMilli());
    }

    @Test
    void datesWriteOffByLeaseAfterItsTimeBecameUnproven() throws Exception {
        reportWithLeaderAhead(11);
        wallet.applyCommand(
                new LeaderCommand.LowerAsOf(LEASE_ID, getBidTime(5000).toEpochMilli()));
        wallet.applyCommand(new LeaderCommand.MarkAsOfUnproven(LEASE_ID));
        writeOffLease();
        assertThat(wallet.readLedger(Ledger::getRecoveredReceipts).join())
                .extracting(recovered -> recovered.receipt().timeMillis())
                .containsExactly(getBidTime(15_500).toEpochMilli());
    }

    private void reportWithLeaderAhead(long toSequence) {
        gatewayClockOffsetMillis = -15_000;
        wallet.advanceClock(15_000);
        reportRange(toSequence, 0);
        wallet.advanceClock(-15_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 60_000})
    void refusesExportOfUnreportedTimeIfReplicaClockIsBehind(long offsetMillis) throws Exception {
        gateway.appendBids(STREAM_ID, 600, 601);
        wallet.advanceClock(-offsetMillis);
        admin.sendGet("/v1/receipts?" + PERIOD).expectStatus(503);
        assertThat(exportBids(INCOMPLETE_PERIOD)).hasSize(10);
        wallet.advanceClock(offsetMillis + 1000);
        reportRange(601, 1000);
        assertThat(exportBids(PERIOD)).contains("bid-2-600 confirmed");
    }

    private void markLeaseInDoubt() {
        wallet.applyCommand(new LeaderCommand.FenceLease(LEASE_ID));
        wallet.applyCommand(new LeaderCommand.MarkInDoubt(LEASE_ID));
    }
}
