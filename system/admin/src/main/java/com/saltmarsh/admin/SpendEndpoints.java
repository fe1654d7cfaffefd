package com.saltmarsh.admin;

import com.alibaba.fastjson2.JSON;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.saltmarsh.http.CallerAuthorization;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.SpendReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spend reports. A read barrier keeps a report from being below an earlier one of any replica. Without a quorum a
 * replica has only its own committed figures, which it marks as stale whatever their age.
 */
final class SpendEndpoints {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("").build();
    /** A longer barrier could only produce a stale report. */
    private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(SpendReport.MAX_AGE_MILLIS);

    /** The values of {@code allow_stale}. */
    private enum AllowStale {
        FALSE,
        /** Allows stale figures only behind a read barrier and outside a restore, so that they never decrease. */
        TRUE,
        /** Also allows this replica's own figures without a quorum. */
        LOCAL
    }

    /**
     * The outcome of a read barrier.
     *
     * @param completeUntilMillis the local ledger has every entry that was committed before this time
     * @param failure null if a quorum answered
     */
    private record Barrier(
            long completeUntilMillis,
            Map<Long, Long> overdueLeases,
            @Nullable HttpProblem failure) {
        SpendReport readReport(LedgerView ledger, int campaignIndex) {
            return ledger.getSpendReport(campaignIndex, completeUntilMillis, overdueLeases);
        }

        boolean isStale(SpendReport report, long nowMillis) {
            return failure != null || report.isStale(nowMillis);
        }

        void requireQuorum() {
            if (failure != null) {
                throw failure;
            }
        }
    }

    private final WalletAccess wallet;
    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final RestoreRecorder recorder;
    private final ReportAgeMonitor reportAges;

    SpendEndpoints(WalletAccess wallet, Clock clock, RestoreRecorder recorder, ReportAgeMonitor reportAges) {
        this.reportAges = reportAges;
        this.wallet = wallet;
        this.ledgerClient = new LedgerClient(wallet);
        this.clock = clock;
        this.recorder = recorder;
    }

    void getReport(HttpExchange exchange) throws IOException {
        AllowStale allowStale = parseAllowStale(exchange);
        String campaignId = exchange.getPathParameter("id");
        Barrier barrier = awaitBarrier(allowStale);
        if (allowStale == AllowStale.FALSE
                || ledgerClient.readLocalLedger(ledger -> ledger.getCampaigns().findIndex(campaignId)) < 0) {
            barrier.requireQuorum();
        }
        int index = ledgerClient.requireLocalCampaignIndex(campaignId);
        SpendReport report = ledgerClient.readLocalLedger(ledger -> barrier.readReport(ledger, index));
        boolean isUnrecorded = recorder.recordPresumedSpend().contains(index);
        if (isUnrecorded && allowStale == AllowStale.FALSE) {
            throw new HttpProblem(
                    503,
                    "the report is stale: no gateway has stored presumed_micros=%d of campaign %s, so a restore would lose it; start a gateway, or set allow_stale=true"
                            .formatted(report.presumedMicros(), report.campaignId()));
        }
        boolean isStale = isUnrecorded || barrier.isStale(report, clock.getEpochMillis());
        String asOf = formatTime(report.asOfMillis());
        if (isStale && allowStale == AllowStale.FALSE) {
            throw new HttpProblem(
                    503,
                    "the report is stale: a cell that may hold money of campaign %s has not reported since %s; allow_stale=true returns the last known figures"
                            .formatted(report.campaignId(), asOf));
        }
        var body = new ByteArrayOutputStream();
        try (JsonGenerator output = JSON.createGenerator(body)) {
            writeReport(report, asOf, isStale, allowStale, output);
        }
        exchange.sendResponse(200, "application/json", body.toByteArray());
    }

    void listReports(HttpExchange exchange) throws IOException {
        AllowStale allowStale = parseAllowStale(exchange);
        Barrier barrier = awaitBarrier(allowStale);
        var ledger = new Ledger(ledgerClient.readLocalLedger(LedgerView::captureQuerySnapshot));
        if (ledger.getCampaigns().getCatalog().getCampaignCount() == 0) {
            // An empty list has no line to mark as stale.
            barrier.requireQuorum();
        }
        Set<Integer> unrecordedIndexes = recorder.recordPresumedSpend();
        long nowMillis = clock.getEpochMillis();
        Map<Long, String> formattedTimes = new HashMap<>();
        try (JsonGenerator output = JSON.createGenerator(exchange.openResponseStream(200, Exchanges.NDJSON))) {
            for (int index = 0; index < ledger.getCampaigns().size(); index++) {
                if (ledger.getCampaigns().getDefinition(index).isList()) {
                    continue;
                }
                SpendReport report = barrier.readReport(ledger, index);
                String asOf = formattedTimes.computeIfAbsent(report.asOfMillis(), SpendEndpoints::formatTime);
                writeReport(
                        report,
                        asOf,
                        unrecordedIndexes.contains(index) || barrier.isStale(report, nowMillis),
                        allowStale,
                        output);
            }
        }
    }

    private static AllowStale parseAllowStale(HttpExchange exchange) {
        return AllowStale.valueOf(Exchanges.getChoice(exchange, "allow_stale", "false", "true", "false", "local")
                .toUpperCase(Locale.ROOT));
    }

    private Barrier awaitBarrier(AllowStale allowStale) {
        Barrier barrier = requestBarrier(allowStale);
        if (allowStale == AllowStale.TRUE
                && ledgerClient.readLocalLedger(
                        ledger -> ledger.getPendingRestore().isPending())) {
            throw new HttpProblem(
                    503,
                    "a restore is pending, so the ledger has only the backup's spend; run 'saltmarsh wallet finish-restore', or set allow_stale=local");
        }
        return barrier;
    }

    private Barrier requestBarrier(AllowStale allowStale) {
        long startMillis = clock.getEpochMillis();
        try {
            return new Barrier(startMillis, reportAges.findOverdueLeases(BARRIER_TIMEOUT), null);
        } catch (HttpProblem failure) {
            // The failure can be the refusal of a token that was revoked meanwhile.
            CallerAuthorization.repeatCheck();
            if (allowStale == AllowStale.TRUE) {
                throw failure;
            }
            long lastQuorumMillis = wallet.getLastQuorumMillis();
            if (lastQuorumMillis == 0) {
                // Its ledger can be behind its own earlier reports.
                throw new HttpProblem(
                        503,
                        "this replica has reached no quorum since its start, so it has no figures; ask another replica");
            }
            long lastReportMillis = ledgerClient.readLocalLedger(SpendEndpoints::findLastReportMillis);
            return new Barrier(Math.max(lastQuorumMillis, lastReportMillis), Map.of(), failure);
        }
    }

    /** Returns the latest leader timestamp in the ledger. Its entry follows all that were committed before that time. */
    private static long findLastReportMillis(LedgerView ledger) {
        return ledger.getLeaseTable().getLeases().stream()
                .mapToLong(lease -> lease.getProgress().asOfMillis())
                .max()
                .orElse(0);
    }

    private static void writeReport(
            SpendReport report, String asOf, boolean isStale, AllowStale allowStale, JsonGenerator output)
            throws IOException {
        output.writeStartObject();
        output.writeStringField("campaign_id", report.campaignId());
        if (!isStale || allowStale != AllowStale.FALSE) {
            output.writeNumberField("budget_micros", report.budgetMicros());
            output.writeNumberField("spent_micros", report.spentMicros());
            output.writeNumberField("leased_micros", report.leasedMicros());
            output.writeNumberField("in_doubt_micros", report.inDoubtMicros());
            output.writeNumberField("available_micros", report.availableMicros());
            output.writeNumberField("presumed_micros", report.presumedMicros());
            output.writeNumberField("today_spent_micros", report.todaySpentMicros());
            if (report.expectedSpentMicros().isPresent()) {
                output.writeNumberField(
                        "expected_spent_micros", report.expectedSpentMicros().getAsLong());
            }
            output.writeStringField("as_of", asOf);
        }
        output.writeBooleanField("stale", isStale);
        output.writeEndObject();
        output.writeRaw('\n');
    }

    private static String formatTime(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).toString();
    }
}
