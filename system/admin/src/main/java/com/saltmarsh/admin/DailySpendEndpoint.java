package com.saltmarsh.admin;

import com.saltmarsh.admin.format.DailyRowWriter;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.receipt.finance.UncoveredSpend;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Serves the rows of invoices: the ledger's {@link DailySpend}, plus the receipts since its last rollup. */
final class DailySpendEndpoint {
    private final LedgerClient ledgerClient;
    private final CompleteLedgerReader ledgerReader;
    private final ReceiptScans scans;

    DailySpendEndpoint(LedgerClient ledgerClient, CompleteLedgerReader ledgerReader, ReceiptScans scans) {
        this.ledgerClient = ledgerClient;
        this.ledgerReader = ledgerReader;
        this.scans = scans;
    }

    void listRows(HttpExchange exchange) throws IOException {
        LocalDate fromDate = requireDate(exchange, "from");
        LocalDate toDate = requireDate(exchange, "to");
        if (!fromDate.isBefore(toDate)) {
            throw new HttpProblem(
                    400, "from=%s must be earlier than to=%s, which is excluded".formatted(fromDate, toDate));
        }
        boolean isCsv = Exchanges.getChoice(exchange, "format", "ndjson", "ndjson", "csv")
                .equals("csv");
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        Ledger ledger = scans.runScan(_ -> {}, ledgerReader::copyLedger);
        DailySpend rollup = ledger.getDailySpend();
        if (!allowIncomplete
                && rollup.completeFromMillis() > Math.max(0, fromDate.toEpochDay() * DailyRow.DAY_MILLIS)) {
            throw new HttpProblem(
                    410,
                    "release 0.1.0 pruned the receipts before %s and kept no daily rows; start at a later date, or set allow_incomplete"
                            .formatted(Instant.ofEpochMilli(rollup.completeFromMillis())));
        }
        var advertisers = new CampaignAdvertisers(ledger);
        String advertiserId = exchange.getQueryParameter("advertiser_id");
        if (advertiserId != null && !advertisers.hasAdvertiser(advertiserId)) {
            throw new HttpProblem(404, "no campaign has advertiser_id=" + advertiserId);
        }
        UncoveredSpend uncovered = scans.runScan(_ -> {}, context -> new UncoveredSpend(ledger, context));
        if (!allowIncomplete) {
            SpendRollup.requireComplete(uncovered, "set allow_incomplete");
        }

        DailyTotals unstoredTotals = uncovered.sumUnstoredRows();
        NavigableMap<Long, List<Long>> segmentIdsByDay = new TreeMap<>();
        unstoredTotals
                .getEpochDays()
                .intStream()
                .forEach(epochDay -> segmentIdsByDay.put((long) epochDay, new ArrayList<>()));
        rollup.segments()
                .forEach(segment -> segmentIdsByDay
                        .computeIfAbsent(segment.epochDay(), _ -> new ArrayList<>())
                        .add(segment.segmentId()));
        DailyRowWriter writer = DailyRowWriter.open(
                new LazyResponseStream(exchange, isCsv ? "text/csv; charset=utf-8" : Exchanges.NDJSON), isCsv);
        for (Map.Entry<Long, List<Long>> day : segmentIdsByDay
                .subMap(fromDate.toEpochDay(), toDate.toEpochDay())
                .entrySet()) {
            var totals = new DailyTotals();
            Stream.concat(
                            Stream.of(unstoredTotals.listRows(day.getKey().intValue())),
                            day.getValue().stream().map(ledgerClient.getHistory()::readDaySegment))
                    .flatMap(List::stream)
                    .filter(row -> row.campaignIndex() < ledger.getCampaigns().size()
                            && (advertiserId == null || advertiserId.equals(advertisers.getAdvertiserId(row))))
                    .forEach(totals::addRow);
            for (DailyRow row : totals.listRows()) {
                writer.writeRow(
                        row,
                        advertisers.getAdvertiserId(row),
                        ledger.getCampaigns().getDefinition(row.campaignIndex()).id());
            }
        }
        writer.flush();
    }

    private static LocalDate requireDate(HttpExchange exchange, String name) {
        String text = exchange.getQueryParameter(name);
        try {
            return LocalDate.parse(Objects.requireNonNullElse(text, ""));
        } catch (DateTimeParseException _) {
            throw new HttpProblem(
                    400,
                    "%s must be a UTC date such as 2027-01-31"
                            .formatted(text == null ? name + " is required, and" : name + "=" + text));
        }
    }
}
