package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.io.BufferedWriter;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVPrinter;

/** Writes exported receipts, one per line. An adjustment is not a bid, so its ids are empty. */
public interface ReceiptWriter extends Flushable {
    void writeReceipt(Kind kind, Receipt receipt, String campaignId) throws IOException;

    private static String formatBidId(Kind kind, Receipt receipt) {
        return kind == Kind.ADJUSTMENT ? "" : receipt.formatBidId();
    }

    private static String formatStatus(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    private static String formatTime(Receipt receipt) {
        return Instant.ofEpochMilli(receipt.timeMillis()).toString();
    }

    /** JSON objects, with prices in micros. */
    final class Ndjson implements ReceiptWriter {
        private final JsonGenerator json;

        public Ndjson(OutputStream output) throws IOException {
            json = new JsonFactory().setRootValueSeparator("").createGenerator(output);
        }

        @Override
        public void writeReceipt(Kind kind, Receipt receipt, String campaignId) throws IOException {
            json.writeStartObject();
            json.writeStringField("bid_id", formatBidId(kind, receipt));
            json.writeStringField("campaign_id", campaignId);
            json.writeStringField("request_id", receipt.requestId());
            json.writeStringField("imp_id", receipt.impressionId());
            json.writeNumberField("price_micros", receipt.priceMicros());
            json.writeStringField("time", formatTime(receipt));
            json.writeStringField("status", formatStatus(kind));
            json.writeEndObject();
            json.writeRaw('\n');
        }

        @Override
        public void flush() throws IOException {
            json.flush();
        }
    }

    /** Spreadsheet rows, with prices in dollars. Callers choose request ids, so no text may act as a formula. */
    final class Csv implements ReceiptWriter {
        private final CSVPrinter printer;

        public Csv(OutputStream output) throws IOException {
            printer = CsvText.openPrinter(
                    new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8)),
                    List.of("bid_id", "campaign_id", "request_id", "imp_id", "price_usd", "time", "status"));
        }

        @Override
        public void writeReceipt(Kind kind, Receipt receipt, String campaignId) throws IOException {
            printer.printRecord(
                    CsvText.encodeText(formatBidId(kind, receipt)),
                    CsvText.encodeText(campaignId),
                    CsvText.encodeText(receipt.requestId()),
                    CsvText.encodeText(receipt.impressionId()),
                    Dollars.TOTAL.formatMicros(receipt.priceMicros()),
                    formatTime(receipt),
                    formatStatus(kind));
        }

        @Override
        public void flush() throws IOException {
            printer.flush();
        }
    }
}
