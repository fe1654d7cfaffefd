package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.FieldError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The cells of a campaign CSV file by row and column, without title rows, empty rows and comment columns. */
final class CsvTable {
    private static final int MAX_HEADER_ROW = 50;
    private static final int MAX_ROWS = 2_000_000;

    /** In order of preference, because a title row can look like a misspelled header. */
    private static final List<Predicate<List<String>>> HEADER_TESTS =
            List.of(CsvTable::isHeaderRow, CsvTable::isMisspelledHeaderRow);

    private static final CsvColumn[] ALL_COLUMNS = CsvColumn.values();

    /** A row, numbered as in a spreadsheet. One string holds all its cells, which keeps a large table cheap to collect. */
    record Row(int number, String joinedCells, int[] cellOffsets, int cellCount) {
        /** Returns an empty cell for a column that the file lacks. */
        String getCell(CsvColumn column) {
            return joinedCells.substring(cellOffsets[column.ordinal()], cellOffsets[column.ordinal() + 1]);
        }
    }

    private final CampaignBatch batch;
    private final Map<CsvColumn, Integer> columnIndexes = new EnumMap<>(CsvColumn.class);
    private final List<Row> rows = new ArrayList<>();
    private final List<Row> rowsAboveHeader = new ArrayList<>();
    private final StringBuilder joinedCells = new StringBuilder();
    private List<String> headers = List.of();

    /** Reads {@code text} with the separator that gives the earliest header row, and adds errors to {@code batch}. */
    CsvTable(String text, CampaignBatch batch) {
        this.batch = batch;
        for (Predicate<List<String>> headerTest : HEADER_TESTS) {
            int headerRowNumber = MAX_HEADER_ROW + 1;
            String headerSeparator = null;
            for (String separator : List.of(",", ";", "\t", "|")) {
                int rowNumber = findHeaderRow(text, separator, headerTest, headerRowNumber);
                if (rowNumber < headerRowNumber) {
                    headerRowNumber = rowNumber;
                    headerSeparator = separator;
                }
            }
            if (headerSeparator != null) {
                readRecords(text, headerSeparator, headerRowNumber);
                return;
            }
        }
        batch.addError(1, "id", "the file needs a header row with id and at least one more of " + listHeaders());
    }

    List<Row> getRows() {
        return rows;
    }

    /** Returns the rows that were taken for titles, split into the header's columns. */
    List<Row> getRowsAboveHeader() {
        return rowsAboveHeader;
    }

    Set<CsvColumn> getColumns() {
        return columnIndexes.keySet();
    }

    /** Returns whether {@code row} ends before {@code column}, which the file must have. */
    boolean lacksCell(Row row, CsvColumn column) {
        return Objects.requireNonNull(columnIndexes.get(column)) >= row.cellCount();
    }

    boolean isShortRow(Row row) {
        return row.cellCount() < headers.size();
    }

    boolean hasAllColumns() {
        return columnIndexes.size() == ALL_COLUMNS.length;
    }

    /** Returns the distinct non-empty cells of some columns. */
    Set<String> collectCells(CsvColumn... columns) {
        Set<String> cells = new HashSet<>();
        for (CsvColumn column : columns) {
            rows.forEach(row -> cells.add(row.getCell(column)));
        }
        cells.remove("");
        return cells;
    }

    /** Returns the number of the first header row before {@code endRowNumber}, or else {@code endRowNumber}. */
    private static int findHeaderRow(
            String text, String separator, Predicate<List<String>> headerTest, int endRowNumber) {
        try (CSVParser parser = CSVParser.parse(text, createFormat(separator))) {
            return parser.stream()
                    .limit(endRowNumber - 1L)
                    .filter(record -> headerTest.test(
                            record.stream().map(CsvText::stripSpaces).toList()))
                    .mapToInt(record -> (int) record.getRecordNumber())
                    .findFirst()
                    .orElse(endRowNumber);
        } catch (IOException | UncheckedIOException _) {
            return endRowNumber;
        }
    }

    private static CSVFormat createFormat(String separator) {
        return CSVFormat.EXCEL
                .builder()
                .setDelimiter(separator)
                .setTrailingData(false)
                .setLenientEof(false)
                .setIgnoreSurroundingSpaces(!separator.equals("\t"))
                .get();
    }

    private void readRecords(String text, String separator, int headerRowNumber) {
        int rowNumber = 0;
        List<List<String>> leadingRecords = new ArrayList<>();
        try (CSVParser parser = CSVParser.parse(text, createFormat(separator))) {
            for (CSVRecord record : parser) {
                List<String> cells = Arrays.asList(record.values());
                cells.replaceAll(CsvText::stripSpaces);
                if (++rowNumber > MAX_ROWS) {
                    batch.addError(rowNumber, "row", "the file must have at most %d rows".formatted(MAX_ROWS));
                    return;
                } else if (!headers.isEmpty()) {
                    readRow(rowNumber, cells);
                } else if (rowNumber == headerRowNumber) {
                    readHeaders(rowNumber, cells);
                    leadingRecords.forEach(
                            leading -> rowsAboveHeader.add(createRow(rowsAboveHeader.size() + 1, leading)));
                } else {
                    leadingRecords.add(cells);
                }
            }
        } catch (IOException | UncheckedIOException _) {
            if (!headers.isEmpty()) {
                batch.addError(rowNumber + 1, "row", "a quoted cell is not closed, or text follows its closing quote");
            }
        }
    }

    private void readHeaders(int rowNumber, List<String> cells) {
        headers = cells;
        for (int index = 0; index < cells.size(); index++) {
            String header = cells.get(index);
            CsvColumn column = CsvColumn.findByHeader(header);
            if (column != null && columnIndexes.containsKey(column)) {
                batch.addError(rowNumber, column.getHeader(), "the column appears twice");
            } else if (column != null) {
                columnIndexes.put(column, index);
            } else if (AmbiguousCells.isErrorHeader(header)) {
                addCellError(rowNumber, index, header, "looks like a spreadsheet's error value; restore the header");
            } else if (isUnknownHeader(header)) {
                addCellError(
                        rowNumber, index, header, "must start with # to be ignored, or be one of " + listHeaders());
            }
        }
    }

    private void readRow(int rowNumber, List<String> cells) {
        if (cells.equals(headers)) {
            return;
        }
        for (int index = 0; index < cells.size(); index++) {
            if (!cells.get(index).isEmpty()
                    && (index >= headers.size() || headers.get(index).isEmpty())) {
                addCellError(rowNumber, index, cells.get(index), "is in a column without a header");
            }
        }
        Row row = createRow(rowNumber, cells);
        if (!row.joinedCells().isEmpty()) {
            rows.add(row);
        }
    }

    private Row createRow(int rowNumber, List<String> cells) {
        joinedCells.setLength(0);
        var cellOffsets = new int[ALL_COLUMNS.length + 1];
        for (CsvColumn column : ALL_COLUMNS) {
            Integer index = columnIndexes.get(column);
            if (index != null && index < cells.size()) {
                joinedCells.append(cells.get(index));
            }
            cellOffsets[column.ordinal() + 1] = joinedCells.length();
        }
        return new Row(rowNumber, joinedCells.toString(), cellOffsets, cells.size());
    }

    private void addCellError(int rowNumber, int columnIndex, String cell, String rule) {
        FieldError error = FieldError.of("column " + (columnIndex + 1), cell, rule);
        batch.addError(rowNumber, error.path(), error.message());
    }

    private static boolean isHeaderRow(List<String> cells) {
        List<CsvColumn> columns = cells.stream()
                .map(CsvColumn::findByHeader)
                .filter(Objects::nonNull)
                .toList();
        return columns.size() > 1 && columns.contains(CsvColumn.ID);
    }

    private static boolean isMisspelledHeaderRow(List<String> cells) {
        return cells.stream().anyMatch(cell -> CsvColumn.findByHeader(cell) == CsvColumn.ID)
                && cells.stream().anyMatch(CsvTable::isUnknownHeader);
    }

    private static boolean isUnknownHeader(String header) {
        return !header.isEmpty() && !CsvColumn.isComment(header) && CsvColumn.findByHeader(header) == null;
    }

    private static List<String> listHeaders() {
        return Arrays.stream(CsvColumn.values()).map(CsvColumn::getHeader).toList();
    }
}
