package com.saltmarsh.admin;

import com.saltmarsh.admin.format.DailyRowWriter;
import com.saltmarsh.admin.format.ExportFormat;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.receipt.finance.UncoveredSpend;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the rows of invoices: the ledger's {@link DailySpend}, plus the receipts since its last rollup for open days. */
final class DailySpendEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(DailySpendEndpoint.class);

    /** A campaign that returns to an advertiser within a day still has one row for that advertiser. */
    private record RowKey(int campaignIndex, String advertiserId) {}

    private final LedgerClient ledgerClient;
    private final CompleteLedgerReader ledgerReader;
    private final SpendRollup rollup;

    private final ReportWaiter reportWaiter;
    private final ReceiptScans scans;

    DailySpendEndpoint(
            LedgerClient ledgerClient,
            CompleteLedgerReader ledgerReader,
            SpendRollup rollup,
            ReportWaiter reportWaiter,
            ReceiptScans scans) {
        this.reportWaiter = reportWaiter;

        this.ledgerClient = ledgerClient;
        this.ledgerReader = ledgerReader;
        this.rollup = rollup;

        this.scans = scans;
    }

    void listRows(HttpExchange exchange) throws IOException {
        LocalDate fromDate = requireDate(exchange, "from");
        LocalDate toDate = requireDate(exchange, "to");
        if (!fromDate.isBefore(toDate)) {
            throw new HttpProblem(
                    400, "from=%s must be earlier than to=%s, which is excluded".formatted(fromDate, toDate));
        }
        ExportFormat format =
                ExportFormat.parseName(Exchanges.getChoice(exchange, "format", "ndjson", ExportFormat.listNames()));
        boolean allowIncomplete = Exchanges.getBoolean(exchange, "allow_incomplete");
        int fromDay = toEpochDay(fromDate);
        int toDay = toEpochDay(toDate);
        String campaignId = exchange.getQueryParameter("campaign_id");
        int campaignIndex = campaignId == null ? -1 : ledgerClient.requireCampaignIndex(campaignId);
        tryCloseDays(toDay);
        reportWaiter.awaitReports(toDay * DailyRow.DAY_MILLIS, allowIncomplete);

        LedgerView ledger = ledgerReader.copyLedger();
        DailySpend spend = ledger.getDailySpend();
        if (!allowIncomplete && spend.completeFromMillis() > Math.max(0, fromDay * DailyRow.DAY_MILLIS)) {
            throw new HttpProblem(
                    410,
                    "release 0.1.0 pruned the receipts before %s and kept no daily rows; start at a later date, or set allow_incomplete"
                            .formatted(Instant.ofEpochMilli(spend.completeFromMillis())));
        }
        var advertisers = new CampaignAdvertisers(ledger);
        String advertiserId = exchange.getQueryParameter("advertiser_id");
        if (advertiserId != null && !advertisers.hasAdvertiser(advertiserId)) {
            throw new HttpProblem(404, "no campaign has advertiser_id=" + advertiserId);
        }
        DailyTotals unstoredTotals =
                toDay <= spend.closedDays().firstOpenDay() ? new DailyTotals() : sumOpenRows(ledger, allowIncomplete);
        NavigableMap<Integer, List<Long>> segmentIdsByDay = new TreeMap<>();
        unstoredTotals.getEpochDays().intStream().forEach(epochDay -> segmentIdsByDay.put(epochDay, new ArrayList<>()));
        spend.segments()
                .forEach(segment -> segmentIdsByDay
                        .computeIfAbsent((int) segment.epochDay(), _ -> new ArrayList<>())
                        .add(segment.segmentId()));

        // A day without spend has no row that could say whether it is final.
        int finalBeforeDay = spend.closedDays().finalBeforeDay();
        exchange.setHeader(
                "X-Final-Before", LocalDate.ofEpochDay(finalBeforeDay).toString());
        DailyRowWriter writer = DailyRowWriter.open(new LazyResponseStream(exchange, format.getContentType()), format);
        for (Map.Entry<Integer, List<Long>> day :
                segmentIdsByDay.subMap(fromDay, toDay).entrySet()) {
            var totals = new DailyTotals();
            Map<RowKey, Integer> changeCounts = new HashMap<>();
            Stream.concat(
                            Stream.of(unstoredTotals.listRows(day.getKey())),
                            day.getValue().stream().map(ledgerClient.getHistory()::readDaySegment))
                    .flatMap(List::stream)
                    .filter(row -> row.campaignIndex() < ledger.getCampaigns().size()
                            && (campaignId == null || row.campaignIndex() == campaignIndex)
                            && (advertiserId == null || advertiserId.equals(advertisers.getAdvertiserId(row))))
                    .sorted(Comparator.comparingInt(DailyRow::changeCount))
                    .forEach(row -> totals.addRow(row.withKey(
                            row.epochDay(),
                            changeCounts.computeIfAbsent(
                                    new RowKey(row.campaignIndex(), advertisers.getAdvertiserId(row)),
                                    _ -> row.changeCount()))));
            for (DailyRow row : totals.listRows()) {
                writer.writeRow(
                        row,
                        advertisers.getAdvertiserId(row),
                        ledger.getCampaigns().getDefinition(row.campaignIndex()).id(),
                        row.epochDay() < finalBeforeDay);
            }
        }
        writer.flush();
    }

    /** Makes the requested days final if they can be, instead of leaving that to the leader's next rollup. */
    private void tryCloseDays(int toDay) {
        boolean hasClosableDay =
                ledgerClient.readLedger(ledger -> !ledger.getPendingRestore().isPending()
                        && ledger.getDailySpend().closedDays().finalBeforeDay()
                                < Math.min(toDay, SpendRollup.findReportedDay(ledger)));
        if (!hasClosableDay) {
            return;
        }
        try {
            scans.runScan(_ -> {}, context -> {
                rollup.closeDays(context, toDay);
                return true;
            });
        } catch (IOException | HttpProblem exception) {
            LOG.info("The days before to={} are not final yet: {}", LocalDate.ofEpochDay(toDay), exception.toString());
        }
    }

    private DailyTotals sumOpenRows(LedgerView ledger, boolean allowIncomplete) throws IOException {
        UncoveredSpend uncovered = scans.runScan(_ -> {}, context -> new UncoveredSpend(ledger, context));
        if (!allowIncomplete) {
            SpendRollup.requireComplete(uncovered, "set allow_incomplete");
        }
        return uncovered.sumUnstoredRows();
    }

    private static int toEpochDay(LocalDate date) {
        return Math.clamp(date.toEpochDay(), Integer.MIN_VALUE, Integer.MAX_VALUE);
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
