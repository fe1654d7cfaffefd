package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.finance.ExportRow;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVPrinter;

/** Writes exported receipts, one per line. An adjustment is not a bid, so it has only an {@code adjustment_id}. */
public abstract class ReceiptWriter implements Flushable {
    private static final List<String> STATUSES = Stream.of(Kind.values())
            .map(kind -> kind.name().toLowerCase(Locale.ROOT))
            .toList();

    // Consecutive receipts mostly have the same time.
    private long formattedMillis;
    private String formattedTime = Instant.EPOCH.toString();

    private int formattedDay;
    private String formattedDate = LocalDate.EPOCH.toString();

    /** {@code advertiserId} and {@code invoiceDay} name the daily row that includes the receipt. */
    public final void writeReceipt(Kind kind, Receipt receipt, String advertiserId, int invoiceDay) throws IOException {
        if (invoiceDay != formattedDay) {
            formattedDay = invoiceDay;
            formattedDate = LocalDate.ofEpochDay(invoiceDay).toString();
        }
        if (receipt.timeMillis() != formattedMillis) {
            formattedMillis = receipt.timeMillis();
            formattedTime = Instant.ofEpochMilli(formattedMillis).toString();
        }
        writeRow(
                receipt,
                kind == Kind.ADJUSTMENT ? "" : receipt.formatBidId(),
                formattedTime,
                STATUSES.get(kind.ordinal()),
                kind == Kind.ADJUSTMENT ? ExportRow.formatAdjustmentId(receipt) : "",
                advertiserId,
                formattedDate);
    }

    abstract void writeRow(
            Receipt receipt,
            String bidId,
            String time,
            String status,
            String adjustmentId,
            String advertiserId,
            String invoiceDate)
            throws IOException;

    /** JSON objects, with prices in micros. */
    public static final class Ndjson extends ReceiptWriter {
        private static final SerializedString BID_ID = new SerializedString("bid_id");
        private static final SerializedString CAMPAIGN_ID = new SerializedString("campaign_id");
        private static final SerializedString REQUEST_ID = new SerializedString("request_id");
        private static final SerializedString IMP_ID = new SerializedString("imp_id");
        private static final SerializedString PRICE_MICROS = new SerializedString("price_micros");
        private static final SerializedString TIME = new SerializedString("time");
        private static final SerializedString STATUS = new SerializedString("status");
        private static final SerializedString ADJUSTMENT_ID = new SerializedString("adjustment_id");
        private static final SerializedString ADVERTISER_ID = new SerializedString("advertiser_id");
        private static final SerializedString INVOICE_DATE = new SerializedString("invoice_date");

        private final JsonGenerator json;
        private final List<String> campaignIds;

        public Ndjson(OutputStream output, List<String> campaignIds) throws IOException {
            json = new JsonFactory().setRootValueSeparator("").createGenerator(output);
            this.campaignIds = campaignIds;
        }

        @Override
        void writeRow(
                Receipt receipt,
                String bidId,
                String time,
                String status,
                String adjustmentId,
                String advertiserId,
                String invoiceDate)
                throws IOException {
            json.writeStartObject();
            writeField(BID_ID, bidId);
            writeField(CAMPAIGN_ID, campaignIds.get(receipt.campaignIndex()));
            writeField(REQUEST_ID, receipt.requestId());
            writeField(IMP_ID, receipt.impressionId());
            json.writeFieldName(PRICE_MICROS);
            json.writeNumber(receipt.priceMicros());
            writeField(TIME, time);
            writeField(STATUS, status);
            if (!adjustmentId.isEmpty()) {
                writeField(ADJUSTMENT_ID, adjustmentId);
            }
            writeField(ADVERTISER_ID, advertiserId);
            writeField(INVOICE_DATE, invoiceDate);
            json.writeEndObject();
            json.writeRaw('\n');
        }

        private void writeField(SerializedString name, String value) throws IOException {
            json.writeFieldName(name);
            json.writeString(value);
        }

        @Override
        public void flush() throws IOException {
            json.flush();
        }
    }

    /** CSV rows, with prices in dollars. Callers choose request ids, so no text may act as a formula in a spreadsheet. */
    public static final class Csv extends ReceiptWriter {
        private static final int BUFFER_LENGTH = 64 << 10;

        private final OutputStream output;
        private final StringBuilder buffer = new StringBuilder();
        private final CSVPrinter printer;
        private final ExportFormat format;
        private final List<String> campaignIds;
        /** Campaign and advertiser ids repeat, and escaping them is slow. */
        private final Map<String, String> cellsById = new HashMap<>();

        public Csv(OutputStream output, List<String> campaignIds, ExportFormat format) throws IOException {
            this.output = output;
            this.campaignIds = campaignIds;
            this.format = format;
            printer = format.openPrinter(
                    buffer,
                    List.of(
                            "bid_id",
                            "campaign_id",
                            "request_id",
                            "imp_id",
                            "price_usd",
                            "time",
                            "status",
                            "adjustment_id",
                            "advertiser_id",
                            "invoice_date"));
        }

        @Override
        void writeRow(
                Receipt receipt,
                String bidId,
                String time,
                String status,
                String adjustmentId,
                String advertiserId,
                String invoiceDate)
                throws IOException {
            printer.print(bidId);
            printer.print(cellsById.computeIfAbsent(campaignIds.get(receipt.campaignIndex()), format::encodeCell));
            printer.print(format.encodeCell(receipt.requestId()));
            printer.print(format.encodeCell(receipt.impressionId()));
            printer.print(Dollars.TOTAL.formatMicros(receipt.priceMicros()));
            printer.print(time);
            printer.print(status);
            printer.print(adjustmentId);
            printer.print(cellsById.computeIfAbsent(advertiserId, format::encodeCell));
            printer.print(invoiceDate);
            printer.println();
            if (buffer.length() >= BUFFER_LENGTH) {
                flush();
            }
        }

        @Override
        public void flush() throws IOException {
            output.write(buffer.toString().getBytes(StandardCharsets.UTF_8));
            output.flush();
            buffer.setLength(0);
        }
    }
}
