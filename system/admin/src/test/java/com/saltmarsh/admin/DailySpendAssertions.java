package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** Compares the daily spend of a running API with an independent sum of its receipt export. */
public final class DailySpendAssertions {
    static final String ALL_DAYS = "/v1/spend/daily?from=1970-01-01&to=2100-01-01";

    /** One row's values. */
    public record Totals(long bidCount, long confirmedMicros, long presumedMicros) {
        Totals addTotals(Totals other) {
            return new Totals(
                    bidCount + other.bidCount,
                    confirmedMicros + other.confirmedMicros,
                    presumedMicros + other.presumedMicros);
        }
    }

    private DailySpendAssertions() {}

    /** Returns the rows, by date, advertiser and campaign id. */
    public static Map<String, Totals> assertRowsEqualExport(ApiCaller wallet, String parameters) {
        Map<String, Totals> expected = new TreeMap<>();
        for (JsonNode receipt : fetchLines(wallet, "/v1/receipts?format=ndjson" + parameters)) {
            long micros = receipt.path("price_micros").asLong();
            expected.merge(
                    formatKey(receipt, "invoice_date"),
                    receipt.path("status").asText().equals("confirmed")
                            ? new Totals(1, micros, 0)
                            : new Totals(0, 0, micros),
                    Totals::addTotals);
        }
        expected.values().removeIf(new Totals(0, 0, 0)::equals);
        Map<String, Totals> rows = fetchRows(wallet, parameters);
        assertThat(rows).isNotEmpty().isEqualTo(expected);
        return rows;
    }

    public static Map<String, Totals> fetchRows(ApiCaller wallet, String parameters) {
        return fetchLines(wallet, ALL_DAYS + parameters).stream()
                .collect(Collectors.toMap(
                        row -> formatKey(row, "date"),
                        row -> new Totals(
                                row.path("bid_count").asLong(),
                                row.path("confirmed_micros").asLong(),
                                row.path("presumed_micros").asLong())));
    }

    static List<JsonNode> fetchLines(ApiCaller wallet, String target) {
        ApiCaller.Reply reply = wallet.sendGet(target);
        reply.expectStatus(200);
        return Uncheck.get(() -> new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(reply.getBody())
                .readAll());
    }

    private static String formatKey(JsonNode line, String dateField) {
        return Stream.of(dateField, "advertiser_id", "campaign_id")
                .map(field -> line.required(field).asText())
                .collect(Collectors.joining(" "));
    }
}
