package com.saltmarsh.admin.format;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** The formats of receipts and daily rows. */
public enum ExportFormat {
    NDJSON,
    /** For spreadsheets: it starts with a byte order mark, and its text is escaped by {@link CsvText}. */
    CSV,
    /** For databases and scripts: RFC 4180 with exact text, which a spreadsheet can evaluate or reformat. */
    RAW_CSV;

    /** Returns the values of the {@code format} parameter. */
    public static String[] listNames() {
        return Stream.of(values())
                .map(format -> format.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toArray(String[]::new);
    }

    /** {@code name} must be one of {@link #listNames}. */
    public static ExportFormat parseName(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    public String getContentType() {
        return this == NDJSON ? "application/x-ndjson" : "text/csv; charset=utf-8";
    }

    /** Writes the header of a CSV format. */
    CSVPrinter openPrinter(Appendable output, List<String> headers) throws IOException {
        if (this != RAW_CSV) {
            return CsvText.openPrinter(output, headers);
        }
        var printer = new CSVPrinter(output, CSVFormat.RFC4180);
        printer.printRecord(headers);
        return printer;
    }

    String encodeCell(String text) {
        return this == RAW_CSV ? text : CsvText.encodeText(text);
    }
}
