package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text form of a shared list: one value per line, literally or as a JSON string. A misread value excludes nothing, so
 * a literal line that may be several values, or a spreadsheet's rendering of another, is refused.
 */
public final class ListFile {
    private static final Pattern SEPARATOR = Pattern.compile("[,;|\\p{Cntrl}]");

    private ListFile() {}

    /** Throws {@link IllegalArgumentException} for the first invalid line, or if there is no value. */
    public static List<String> parseValues(String text) {
        List<String> lines = text.replace("\uFEFF", "").lines().toList();
        List<String> values = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = CsvText.stripSpaces(lines.get(index));
            try {
                if (!line.isEmpty()) {
                    values.add(parseLine(line));
                }
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(
                        "line %d: value=%s %s".formatted(index + 1, line, exception.getMessage()), exception);
            }
        }
        if (values.isEmpty()) {
            throw new IllegalArgumentException("it has no value; empty a list in the console or through the API");
        }
        return values;
    }

    public static String formatLine(String value) {
        boolean isLiteral = !value.startsWith("\"")
                && findViolation(value) == null
                && CsvText.stripSpaces(value).equals(value);
        return isLiteral ? value : TextNode.valueOf(value).toString();
    }

    private static String parseLine(String line) {
        if (line.startsWith("\"")) {
            return CsvText.decodeText(line);
        }
        String rule = findViolation(line);
        if (rule != null) {
            throw new IllegalArgumentException(rule);
        }
        return line;
    }

    private static @Nullable String findViolation(String line) {
        String rule = AmbiguousCells.findTextViolation(line);
        return rule == null && SEPARATOR.matcher(line).find()
                ? "has a separator or a control character; put each value on its own line or, if this is one, write it as a JSON string"
                : rule;
    }
}
