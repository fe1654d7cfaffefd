package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/**
 * Encodes text and lists as cells that a spreadsheet neither evaluates nor reformats, and decodes them exactly. Text
 * that resembles a formula, number, date or boolean gets a leading apostrophe. Text whose whitespace would be lost is a
 * JSON string, and a list whose elements contain separators is a JSON array.
 */
public final class CsvText {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Pattern INTERPRETED_PREFIX = Pattern.compile(
            "'*+([-=+@\\uFF0B\\uFF0D\\uFF1D\\uFF20]"
                    + "|(?![1-9]\\d{0,10}($|\\|))[$(.,]?\\d"
                    + "|(true|false)$"
                    + "|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[-/., ]*+\\d[-/., \\d]*+$)",
            Pattern.CASE_INSENSITIVE);
    private static final String LIST_SEPARATORS = "|;,\n";
    private static final Pattern LIST_SEPARATOR = Pattern.compile("[" + LIST_SEPARATORS + "]");

    /** Quoting keeps a cell whole in a spreadsheet that also splits at semicolons and tabs. */
    private static final CSVFormat FORMAT =
            CSVFormat.EXCEL.builder().setQuoteMode(QuoteMode.ALL_NON_NULL).get();

    private CsvText() {}

    /** Writes the header, after the byte order mark without which Excel does not read UTF-8. */
    static CSVPrinter openPrinter(Appendable output, List<String> headers) throws IOException {
        output.append('\uFEFF');
        CSVFormat.EXCEL.printRecord(output, headers.toArray());
        return new CSVPrinter(output, FORMAT);
    }

    public static String encodeText(String text) {
        if (needsJsonString(text)) {
            return TextNode.valueOf(text).toString();
        }
        return INTERPRETED_PREFIX.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** A loop, because a regular expression would dominate the time of an export. */
    private static boolean needsJsonString(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isISOControl(character) && character != '\n' && character != '\t') {
                return true;
            }
        }
        return text.startsWith("\"") || stripSpaces(text).length() < text.length();
    }

    static String encodeList(List<String> elements) {
        boolean needsJson = elements.stream()
                .anyMatch(element -> element.startsWith("[")
                        || LIST_SEPARATOR.matcher(element).find()
                        || needsJsonString(element));
        return needsJson ? JSON.valueToTree(elements).toString() : encodeText(String.join("|", elements));
    }

    static String decodeText(String cell) {
        if (cell.startsWith("\"")) {
            return parseJson(cell, "starts with a quotation mark, so it must be a JSON string")
                    .asText();
        }
        boolean isEscaped =
                cell.startsWith("'") && INTERPRETED_PREFIX.matcher(cell).lookingAt();
        return cell.substring(isEscaped ? 1 : 0).replace("\r\n", "\n").replace('\r', '\n');
    }

    static List<String> decodeList(String cell) {
        if (cell.startsWith("[")) {
            String rule = "starts with a bracket, so it must be a JSON array of strings and integers";
            JsonNode array = parseJson(cell, rule);
            if (!array.valueStream().allMatch(element -> element.isTextual() || element.isIntegralNumber())) {
                throw new IllegalArgumentException(rule);
            }
            return array.valueStream().map(JsonNode::asText).toList();
        }
        List<String> elements = new ArrayList<>();
        for (var tokens = new StringTokenizer(decodeText(cell), LIST_SEPARATORS); tokens.hasMoreTokens(); ) {
            String element = stripSpaces(tokens.nextToken());
            if (!element.isEmpty()) {
                elements.add(element);
            }
        }
        if (elements.isEmpty()) {
            throw new IllegalArgumentException("has only separators; clear the cell for an empty list");
        }
        return elements;
    }

    /** Like {@link String#strip}, and includes no-break spaces. */
    static String stripSpaces(String cell) {
        int start = 0;
        int end = cell.length();
        while (start < end && isSpace(cell.charAt(start))) {
            start++;
        }
        while (start < end && isSpace(cell.charAt(end - 1))) {
            end--;
        }
        return cell.substring(start, end);
    }

    private static boolean isSpace(char character) {
        return Character.isWhitespace(character) || Character.isSpaceChar(character);
    }

    private static JsonNode parseJson(String cell, String rule) {
        try {
            return JSON.readTree(cell);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(rule, exception);
        }
    }
}
