package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report's staleness does not depend on ledger time, which is wrong if most replicas' clocks are. */
class ReportAgeTest extends AdminApiFixture {
    private static final long SKEW_MILLIS = 6_000;
    private static final String REPORT_PATH = "/v1/campaigns/sale/spend";
    private String allowStale = "true";

    @BeforeEach
    void openCell() {
        wallet.clockStep = Duration.ZERO;
        var _ = wallet.openCell(40_000);
    }

    @Test
    void refusesReportWhenReaderReachesTimestampOfSilentCell() {
        startWithoutPeriodicSamples();
        wallet.ledgerListener = _ -> applyReport(SKEW_MILLIS);
        admin.sendGet(REPORT_PATH).expectStatus(503);
        wallet.ledgerListener = _ -> {};

        wallet.advanceClock(SKEW_MILLIS);
        assertStale();
    }

    @Test
    void refusesReportOfSilentCellAfterReplayOfLog() {
        applyReport(SKEW_MILLIS);
        wallet.advanceClock(SKEW_MILLIS);
        startWithoutPeriodicSamples();
        assertStale();
    }

    @Test
    void refusesReportAfterOneDelayedCommit() {
        startWithoutPeriodicSamples();
        admin.sendGet(REPORT_PATH).expectStatus(503);
        wallet.advanceClock(SKEW_MILLIS);
        admin.sendGet(REPORT_PATH).expectStatus(503);

        // The cell may have received this timestamp before it was cut off.
        applyReport(0);
        assertStale();
    }

    @Test
    void refusesReportOfLeaseFromBeforeCorrection() {
        wallet.applyCommand(new LeaderCommand.AdvanceTime(new LedgerTime(0, wallet.epochMillis + SKEW_MILLIS)));
        applyReport(SKEW_MILLIS);
        startWithoutPeriodicSamples();
        assertRefused();

        wallet.applyCommand(new AdminCommand.CorrectTime(0, wallet.epochMillis));
        // The cell resends reports that it made on the earlier time.
        for (int reportCount = 0; reportCount < 3; reportCount++) {
            applyReport(0);
            assertStale();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 600_000})
    void refusesReportOfPendingRestoreWhateverItsTimestamp(long skewMillis) {
        applyReport(skewMillis);
        long backupMillis = wallet.epochMillis;
        LedgerSnapshot backup = wallet.readLedger(LedgerView::captureSnapshot).join();
        wallet.restoreSnapshot(PendingRestore.prepareSnapshot(backup, backupMillis + skewMillis, 1));
        wallet.advanceClock(1_000);

        admin.sendGet(REPORT_PATH + "?allow_stale=true").expectStatus(503);
        allowStale = "local";
        assertStale();
        assertThat(getStaleAsOfMillis()).isLessThanOrEqualTo(backupMillis);
    }

    @Test
    void limitsAsOfToLastReportOfOverdueLease() {
        startWithoutPeriodicSamples();
        long firstReportMillis = wallet.epochMillis;
        for (int reportCount = 0; reportCount < 3; reportCount++) {
            applyReport(SKEW_MILLIS);
            // The request takes a sample.
            admin.sendGet(REPORT_PATH + "?allow_stale=" + allowStale).expectStatus(200);
        }
        long lastReportMillis = wallet.epochMillis;
        wallet.advanceClock(SKEW_MILLIS);
        assertThat(getStaleAsOfMillis()).isBetween(firstReportMillis, lastReportMillis);
        wallet.advanceClock(SKEW_MILLIS);
        assertThat(getStaleAsOfMillis()).isBetween(firstReportMillis, lastReportMillis);
    }

    @Test
    void limitsAsOfWithoutSampleOfAnyReport() {
        applyReport(SKEW_MILLIS);
        long lastReportMillis = wallet.epochMillis;
        wallet.advanceClock(SKEW_MILLIS);
        startWithoutPeriodicSamples();
        assertThat(getStaleAsOfMillis()).isLessThanOrEqualTo(lastReportMillis);
    }

    @Test
    void awaitsReportsOfLiveCellAfterStart() {
        wallet.ledgerListener = _ -> applyReport(0);
        startWithoutPeriodicSamples();
        assertThat(admin.getJson(REPORT_PATH).required("stale").asBoolean()).isFalse();
    }

    /** Takes only the first sample of a replica. A concurrent one would make the test's changes of the clock racy. */
    private void startWithoutPeriodicSamples() {
        api.startMonitoringReportAges().accept(wallet.getNanos());
    }

    private void applyReport(long skewMillis) {
        synchronized (wallet) {
            wallet.advanceClock(1 + skewMillis);
            wallet.applyReport(0, 0, 0);
            wallet.advanceClock(-skewMillis);
        }
    }

    private long getStaleAsOfMillis() {
        return Instant.parse(admin.getJson(REPORT_PATH + "?allow_stale=" + allowStale)
                        .required("as_of")
                        .asText())
                .toEpochMilli();
    }

    /** The request also takes a sample. */
    private void assertRefused() {
        admin.sendGet(REPORT_PATH).expectStatus(503);
    }

    private void assertStale() {
        assertRefused();
        assertThat(admin.sendGet("/v1/spend").getBody()).isEqualTo("{\"campaign_id\":\"sale\",\"stale\":true}\n");
        assertThat(admin.getJson(REPORT_PATH + "?allow_stale=" + allowStale)
                        .required("stale")
                        .asBoolean())
                .isTrue();
        assertThat(admin.getJson("/v1/campaigns/sale/explain").required("stale").asBoolean())
                .isTrue();
        assertThat(admin.getJson("/v1/campaigns").at("/delivery/sale/stale").asBoolean())
                .isTrue();
    }
}
