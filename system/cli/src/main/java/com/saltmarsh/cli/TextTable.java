package com.saltmarsh.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Aligns rows of text in columns for a terminal. */
final class TextTable {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    TextTable(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    /** Replaces control characters, so that users' text cannot act as a terminal escape sequence. */
    static String sanitizeText(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
    }

    void addRow(Object... cells) {
        List<String> row =
                Arrays.stream(cells).map(cell -> sanitizeText(cell.toString())).toList();
        for (int column = 0; column < columnWidths.length; column++) {
            columnWidths[column] =
                    Math.max(columnWidths[column], row.get(column).length());
        }
        rows.add(row);
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        for (List<String> row : rows) {
            for (int column = 0; column < columnWidths.length - 1; column++) {
                text.append(row.get(column))
                        .repeat(' ', columnWidths[column] - row.get(column).length() + 2);
            }
            text.append(row.getLast()).append('\n');
        }
        return text.toString();
    }
}
