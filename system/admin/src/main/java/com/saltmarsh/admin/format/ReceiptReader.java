package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.finance.ExportRow;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads what {@link ReceiptWriter} has written, in any of its formats. Exports of one format may be concatenated, and
 * their rows reordered. Unknown fields are ignored.
 */
public final class ReceiptReader {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Consumer<ExportRow> consumer;
    private long rowNumber = 1;

    // Consecutive rows mostly have the same time.
    private String parsedTime = Instant.EPOCH.toString();
    private long parsedMillis;

    private ReceiptReader(Consumer<ExportRow> consumer) {
        this.consumer = consumer;
    }

    /** Throws an {@link IOException} that names the row if it is invalid, or if {@code consumer} finds it illegal. */
    public static void readRows(InputStream input, Consumer<ExportRow> consumer) throws IOException {
        var text = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8.newDecoder()));
        var reader = new ReceiptReader(consumer);
        try {
            reader.readText(text);
        } catch (CharacterCodingException exception) {
            throw new IOException("is not CSV or NDJSON in UTF-8; decompress or convert it first", exception);
        } catch (JsonProcessingException exception) {
            throw new IOException("row %d: %s".formatted(reader.rowNumber, exception.getOriginalMessage()), exception);
        } catch (CSVException exception) {
            throw new IOException("row %d: %s".formatted(reader.rowNumber + 1, exception.getMessage()), exception);
        } catch (IllegalArgumentException | DateTimeParseException | ArithmeticException exception) {
            throw new IOException("row %d: %s".formatted(reader.rowNumber, exception.getMessage()), exception);
        }
    }

    private void readText(BufferedReader text) throws IOException {
        text.mark(1);
        boolean isNdjson = text.read() == '{';
        text.reset();
        try {
            if (isNdjson) {
                readNdjson(text);
            } else {
                readCsv(text);
            }
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    private void readNdjson(Reader text) throws IOException {
        MappingIterator<JsonNode> lines =
                new ObjectMapper().readerFor(JsonNode.class).readValues(text);
        for (; lines.hasNextValue(); rowNumber++) {
            JsonNode line = lines.nextValue();
            consumer.accept(new ExportRow(
                    getField(line, "bid_id"),
                    getField(line, "campaign_id"),
                    getField(line, "request_id"),
                    getField(line, "imp_id"),
                    Long.parseLong(getField(line, "price_micros")),
                    parseTime(getField(line, "time")),
                    parseStatus(getField(line, "status")),
                    line.path("adjustment_id").asText()));
        }
    }

    private static String getField(JsonNode line, String name) {
        if (!line.has(name)) {
            throw new IllegalArgumentException("the field %s of a receipt export is missing".formatted(name));
        }
        return line.get(name).asText();
    }

    private void readCsv(Reader text) throws IOException {
        List<String> headers = List.of();
        UnaryOperator<String> textDecoder = UnaryOperator.identity();
        for (CSVRecord row : CSVFormat.DEFAULT.parse(text)) {
            rowNumber = row.getRecordNumber();
            if (rowNumber == 1 || row.get(0).equals("bid_id") || row.get(0).equals(BYTE_ORDER_MARK + "bid_id")) {
                headers = row.stream()
                        .map(header -> header.replace(BYTE_ORDER_MARK, ""))
                        .toList();
                // Only the format for spreadsheets has a byte order mark, and escapes its text.
                textDecoder = row.get(0).startsWith(BYTE_ORDER_MARK) ? CsvText::decodeText : UnaryOperator.identity();
                continue;
            }
            consumer.accept(new ExportRow(
                    getCell(row, headers, "bid_id"),
                    textDecoder.apply(getCell(row, headers, "campaign_id")),
                    textDecoder.apply(getCell(row, headers, "request_id")),
                    textDecoder.apply(getCell(row, headers, "imp_id")),
                    parsePrice(getCell(row, headers, "price_usd")),
                    parseTime(getCell(row, headers, "time")),
                    parseStatus(getCell(row, headers, "status")),
                    headers.contains("adjustment_id") ? getCell(row, headers, "adjustment_id") : ""));
        }
    }

    private static String getCell(CSVRecord row, List<String> headers, String name) {
        int index = headers.indexOf(name);
        if (index < 0 || index >= row.size()) {
            throw new IllegalArgumentException("the column %s of a receipt export is missing".formatted(name));
        }
        return row.get(index);
    }

    private static long parsePrice(String dollars) {
        try {
            return dollars.startsWith("-")
                    ? -Dollars.TOTAL.parseMicros(dollars.substring(1))
                    : Dollars.TOTAL.parseMicros(dollars);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("price_usd=%s %s".formatted(dollars, exception.getMessage()), exception);
        }
    }

    private long parseTime(String time) {
        if (!time.equals(parsedTime)) {
            parsedMillis = Instant.parse(time).toEpochMilli();
            parsedTime = time;
        }
        return parsedMillis;
    }

    private static Kind parseStatus(String status) {
        return switch (status) {
            case "confirmed" -> Kind.CONFIRMED;
            case "presumed" -> Kind.PRESUMED;
            case "adjustment" -> Kind.ADJUSTMENT;
            default ->
                throw new IllegalArgumentException(
                        "status=%s must be confirmed, presumed or adjustment".formatted(status));
        };
    }
}
