package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.saltmarsh.protocol.model.DailyRow;
import java.io.BufferedWriter;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import org.apache.commons.csv.CSVPrinter;

/** Writes daily spend, one row per line. Both formats have the same columns, with amounts in micros. */
public interface DailyRowWriter extends Flushable {
    void writeRow(DailyRow row, String advertiserId, String campaignId, boolean isFinal) throws IOException;

    static DailyRowWriter open(OutputStream output, ExportFormat format) throws IOException {
        if (format != ExportFormat.NDJSON) {
            return new Csv(
                    format,
                    format.openPrinter(
                            new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8)),
                            List.of(
                                    "date",
                                    "advertiser_id",
                                    "campaign_id",
                                    "bid_count",
                                    "confirmed_micros",
                                    "presumed_micros",
                                    "final")));
        }
        return new Ndjson(new JsonFactory().setRootValueSeparator("").createGenerator(output));
    }

    /** JSON objects. */
    record Ndjson(JsonGenerator json) implements DailyRowWriter {
        @Override
        public void writeRow(DailyRow row, String advertiserId, String campaignId, boolean isFinal) throws IOException {
            json.writeStartObject();
            json.writeStringField("date", LocalDate.ofEpochDay(row.epochDay()).toString());
            json.writeStringField("advertiser_id", advertiserId);
            json.writeStringField("campaign_id", campaignId);
            json.writeNumberField("bid_count", row.bidCount());
            json.writeNumberField("confirmed_micros", row.confirmedMicros());
            json.writeNumberField("presumed_micros", row.presumedMicros());
            json.writeBooleanField("final", isFinal);
            json.writeEndObject();
            json.writeRaw('\n');
        }

        @Override
        public void flush() throws IOException {
            json.flush();
        }
    }

    /** CSV rows. */
    record Csv(ExportFormat format, CSVPrinter printer) implements DailyRowWriter {
        @Override
        public void writeRow(DailyRow row, String advertiserId, String campaignId, boolean isFinal) throws IOException {
            printer.printRecord(
                    LocalDate.ofEpochDay(row.epochDay()),
                    format.encodeCell(advertiserId),
                    format.encodeCell(campaignId),
                    row.bidCount(),
                    row.confirmedMicros(),
                    row.presumedMicros(),
                    isFinal);
        }

        @Override
        public void flush() throws IOException {
            printer.flush();
        }
    }
}
