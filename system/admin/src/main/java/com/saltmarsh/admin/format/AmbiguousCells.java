package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes cells that are valid text, but probably a spreadsheet's rendering of something else. An import refuses
 * them, and an export writes such text as JSON, which has one reading.
 */
final class AmbiguousCells {
    /** Error values are translated, but in every language they are a number sign and a word without lower case. */
    private static final Pattern ERROR_VALUE = Pattern.compile(
            "#[\\u00A1\\u00BF]?[\\p{Lu}\\p{Lo}][\\p{Lu}\\p{Lo}\\p{Lm}\\p{M}_./ ]{0,40}+0?[!?\\uFF01\\uFF1F]?"
                    + "|#{3,}+"
                    + "|(Err|Erro|Error|Fehler|Fout):5\\d\\d");

    private static final Pattern ERROR_PUNCTUATION = Pattern.compile("[!?/]");
    private static final Pattern MISSING_VALUE = Pattern.compile("(?i)n/a|nan|null|none|<na>|\\\\N|-");

    /** A spreadsheet keeps 15 significant digits, and replaces the others by zeros. */
    private static final Pattern ROUNDED_NUMBER =
            Pattern.compile("\\d([.,]\\d++[eE]\\+?|[eE]\\+)\\d++|[1-9]\\d{14}0++");

    private static final Pattern FORMATTED_NUMBER = Pattern.compile(
            "[1-9]\\d{0,2}([,.'\\u2019\\h]\\d{3})++([.,]0++)?" + "|[1-9]\\d?(,\\d\\d){1,20},\\d{3}" + "|\\d++[.,]0++");

    private record Form(Pattern pattern, String description, String remedy) {}

    private static final List<Form> FORMS = List.of(
            new Form(ERROR_VALUE, "a spreadsheet's error value", "correct its formula or widen its column"),
            new Form(Pattern.compile("=.++", Pattern.DOTALL), "a formula", "replace it by its value"),
            new Form(MISSING_VALUE, "a placeholder for a missing value", "enter the value or clear the cell"),
            new Form(
                    ROUNDED_NUMBER,
                    "a number that a spreadsheet has rounded",
                    "format the column as text and retype it"),
            new Form(
                    FORMATTED_NUMBER,
                    "a number with digit grouping or decimals",
                    "write only the digits of an id, and separate ids with |"));

    /** The first characters of all forms except digits. Testing them keeps regular expressions off most cells. */
    private static final String FIRST_CHARACTERS = "#=EFNn<\\-";

    private AmbiguousCells() {}

    /** Returns the rule that the cell of a text column breaks, or null. */
    static @Nullable String findTextViolation(String cell) {
        Form form = findForm(cell);
        return form == null
                ? null
                : "looks like %s; %s or, if that is the intended text, write a JSON string, with the quotation marks inside the cell: %s"
                        .formatted(form.description(), form.remedy(), quoteText(cell));
    }

    /** Returns the rule that the cell of a list column breaks, or null. */
    static @Nullable String findListViolation(String cell) {
        if (cell.startsWith("[") || cell.startsWith("\"")) {
            return null;
        }
        // A comma separates elements, but also occurs inside a formatted number.
        for (String separators : List.of("|;\n", "|;\n,")) {
            for (var tokens = new StringTokenizer(cell, separators); tokens.hasMoreTokens(); ) {
                String element = CsvText.stripSpaces(tokens.nextToken());
                Form form = findForm(element);
                if (form != null) {
                    return "has what looks like %s; %s or, if that is the intended text, write a JSON array: [%s]"
                            .formatted(form.description(), form.remedy(), quoteText(element));
                }
            }
        }
        return null;
    }

    /** A header such as {@code #NOTES} has the form of an error value too, but marks a comment column. */
    static boolean isErrorHeader(String header) {
        return ERROR_VALUE.matcher(header).matches()
                && ERROR_PUNCTUATION.matcher(header).find();
    }

    private static @Nullable Form findForm(String text) {
        if (text.isEmpty() || !(Character.isDigit(text.charAt(0)) || FIRST_CHARACTERS.indexOf(text.charAt(0)) >= 0)) {
            return null;
        }
        for (Form form : FORMS) {
            if (form.pattern().matcher(text).matches()) {
                return form;
            }
        }
        return null;
    }

    private static String quoteText(String text) {
        return text.length() <= 64 ? TextNode.valueOf(text).toString() : "\"...\"";
    }
}
