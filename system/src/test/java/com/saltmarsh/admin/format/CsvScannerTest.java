package com.saltmarsh.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvScannerTest {
    private static final List<String> SYNTAX_ERROR = List.of("syntax error");

    @ParameterizedTest
    @ValueSource(chars = {',', '\t'})
    void agreesWithCommonsCsvOnRandomText(char separator) {
        String alphabet = "a€\"\"\",,\t\t \u00A0\r\n";
        var random = new Random(1);
        for (int count = 0; count < 50_000; count++) {
            var builder = new StringBuilder();
            random.ints(random.nextInt(12), 0, alphabet.length())
                    .forEach(index -> builder.append(alphabet.charAt(index)));
            String text = builder.toString();
            assertThat(scanRecords(text, separator))
                    .as("text=%s", text)
                    .isEqualTo(parseExpectedRecords(text, separator));
        }
    }

    @Test
    void readsAWideRecord() throws ParseException {
        assertThat(new CsvScanner(",".repeat(999) + "last", ',').readRecord())
                .hasSize(1000)
                .endsWith("last");
    }

    private static List<List<String>> scanRecords(String text, char separator) {
        List<List<String>> records = new ArrayList<>();
        try {
            for (var scanner = new CsvScanner(text, separator); scanner.hasRecord(); ) {
                records.add(scanner.readRecord());
            }
        } catch (ParseException _) {
            records.add(SYNTAX_ERROR);
        }
        return removeTrailingBlankRecords(records);
    }

    private static List<List<String>> parseExpectedRecords(String text, char separator) {
        CSVFormat format = CSVFormat.EXCEL
                .builder()
                .setDelimiter(separator)
                .setTrailingData(false)
                .setLenientEof(false)
                .setIgnoreSurroundingSpaces(separator != '\t')
                .get();
        List<List<String>> records = new ArrayList<>();
        try (CSVParser parser = CSVParser.parse(text, format)) {
            parser.forEach(record ->
                    records.add(record.stream().map(CsvText::stripSpaces).toList()));
        } catch (IOException | UncheckedIOException _) {
            records.add(SYNTAX_ERROR);
        }
        return removeTrailingBlankRecords(records);
    }

    private static List<List<String>> removeTrailingBlankRecords(List<List<String>> records) {
        while (!records.isEmpty() && records.getLast().equals(List.of(""))) {
            records.removeLast();
        }
        return records;
    }
}
