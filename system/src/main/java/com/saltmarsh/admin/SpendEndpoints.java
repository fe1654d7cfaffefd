package com.saltmarsh.admin;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.SpendReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Spend reports. Even {@code allow_stale} reads behind a barrier: a replica without a quorum could otherwise report less
 * spend than another replica already has.
 */
final class SpendEndpoints {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("").build();
    /** A longer barrier could only produce a stale report. */
    private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(SpendReport.MAX_AGE_MILLIS);

    private final LedgerClient ledgerClient;
    private final Clock clock;

    SpendEndpoints(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    void getReport(HttpExchange exchange) throws IOException {
        boolean allowStale = Exchanges.getBoolean(exchange, "allow_stale");
        long readStartMillis = clock.getEpochMillis();
        ledgerClient.awaitReadBarrier(BARRIER_TIMEOUT);
        int index = ledgerClient.requireLocalCampaignIndex(exchange.getPathParameter("id"));
        SpendReport report = ledgerClient.readLocalLedger(ledger -> ledger.getSpendReport(index, readStartMillis));
        boolean isStale = report.isStale(clock.getEpochMillis());
        String asOf = formatTime(report.asOfMillis());
        if (isStale && !allowStale) {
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
        boolean allowStale = Exchanges.getBoolean(exchange, "allow_stale");
        long readStartMillis = clock.getEpochMillis();
        ledgerClient.awaitReadBarrier(BARRIER_TIMEOUT);
        var ledger = new Ledger(ledgerClient.readLocalLedger(Ledger::captureSnapshot));
        long nowMillis = clock.getEpochMillis();
        Map<Long, String> formattedTimes = new HashMap<>();
        try (JsonGenerator output = JSON.createGenerator(exchange.openResponseStream(200, Exchanges.NDJSON))) {
            for (int index = 0; index < ledger.getCampaigns().size(); index++) {
                SpendReport report = ledger.getSpendReport(index, readStartMillis);
                String asOf = formattedTimes.computeIfAbsent(report.asOfMillis(), SpendEndpoints::formatTime);
                writeReport(report, asOf, report.isStale(nowMillis), allowStale, output);
            }
        }
    }

    private static void writeReport(
            SpendReport report, String asOf, boolean isStale, boolean allowStale, JsonGenerator output)
            throws IOException {
        output.writeStartObject();
        output.writeStringField("campaign_id", report.campaignId());
        if (!isStale || allowStale) {
            output.writeNumberField("budget_micros", report.budgetMicros());
            output.writeNumberField("spent_micros", report.spentMicros());
            output.writeNumberField("leased_micros", report.leasedMicros());
            output.writeNumberField("in_doubt_micros", report.inDoubtMicros());
            output.writeNumberField("available_micros", report.availableMicros());
            output.writeNumberField("presumed_micros", report.presumedMicros());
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
