package com.saltmarsh.admin.format;

import java.text.ParseException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits CSV text into records as Excel writes them. It only finds the offsets of cells, because this step of an import
 * runs on one thread. See journal/failover.md.
 */
final class CsvScanner {
    private final String text;
    private final char separator;
    private int[] cellOffsets = new int[64];
    private int position;

    CsvScanner(String text, char separator) {
        this.text = text;
        this.separator = separator;
    }

    boolean hasRecord() {
        return position < text.length();
    }

    /**
     * Returns the cells of the next record, without their quotes and outer spaces.
     *
     * @throws ParseException if a quoted cell is not closed, or text follows its closing quote
     */
    List<String> readRecord() throws ParseException {
        int offsetCount = 0;
        do {
            if (offsetCount == cellOffsets.length) {
                cellOffsets = Arrays.copyOf(cellOffsets, 2 * offsetCount);
            }
            if (separator != '\t') {
                skipWhitespace();
            }
            cellOffsets[offsetCount++] = position;
            cellOffsets[offsetCount++] = skipCharacter('"') ? skipQuotedCell() : skipPlainCell();
        } while (skipCharacter(separator));
        skipCharacter('\r');
        skipCharacter('\n');
        return new CellList(text, Arrays.copyOf(cellOffsets, offsetCount));
    }

    /** Returns the offset of the closing quote. */
    private int skipQuotedCell() throws ParseException {
        int end;
        do {
            end = text.indexOf('"', position);
            if (end < 0) {
                throw new ParseException("a quoted cell is not closed", position);
            }
            position = end + 1;
        } while (skipCharacter('"'));
        skipWhitespace();
        if (!isAtCellEnd()) {
            throw new ParseException("text follows a closing quote", position);
        }
        return end;
    }

    private int skipPlainCell() {
        while (!isAtCellEnd()) {
            position++;
        }
        return position;
    }

    private void skipWhitespace() {
        while (!isAtCellEnd() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
    }

    private boolean skipCharacter(char expected) {
        boolean isPresent = position < text.length() && text.charAt(position) == expected;
        if (isPresent) {
            position++;
        }
        return isPresent;
    }

    private boolean isAtCellEnd() {
        char character = position < text.length() ? text.charAt(position) : '\n';
        return character == separator || character == '\n' || character == '\r';
    }

    /** Has a start and an end offset for each cell. Those of a quoted cell are the offsets of its quotes. */
    private static final class CellList extends AbstractList<String> {
        private final String text;
        private final int[] offsets;

        CellList(String text, int[] offsets) {
            this.text = text;
            this.offsets = offsets;
        }

        @Override
        public String get(int index) {
            int start = offsets[2 * index];
            int end = offsets[2 * index + 1];
            if (start == end) {
                return "";
            }
            return CsvText.stripSpaces(
                    text.charAt(start) == '"'
                            ? text.substring(start + 1, end).replace("\"\"", "\"")
                            : text.substring(start, end));
        }

        @Override
        public int size() {
            return offsets.length / 2;
        }
    }
}
