package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.Dollars;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Parses the amounts of one file as a spreadsheet formats them in any locale. {@code 1,250} and {@code 1.250} have two
 * readings, so the file's other amounts decide which separator is the decimal one.
 */
final class AmountParser {
    private static final int MAX_LENGTH = 64;
    /** The form of most amounts, which has one reading in every locale. */
    private static final Pattern DOLLARS_AND_CENTS = Pattern.compile("\\d{1,30}\\.\\d\\d");

    private static final Pattern CURRENCY = Pattern.compile("^(US\\$|USD|\\$)\\h*|\\h*(US\\$|USD|\\$)$");
    private static final Pattern WITH_DECIMAL_POINT =
            Pattern.compile("(\\d*|[1-9]\\d{0,2}([,'\\u2019\\h]\\d{3})+|[1-9]\\d?(,\\d\\d)+,\\d{3})(\\.\\d+)?");
    private static final Pattern WITH_DECIMAL_COMMA =
            Pattern.compile("(\\d+|[1-9]\\d{0,2}([.'\\u2019\\h]\\d{3})+)(,\\d+)?");

    private final boolean usesDecimalPoint;
    private final boolean usesDecimalComma;

    AmountParser(Set<String> cells) {
        List<String> numbers = cells.stream()
                .filter(DOLLARS_AND_CENTS.asMatchPredicate().negate())
                .map(AmountParser::removeCurrency)
                .toList();
        boolean hasDollarsAndCents = numbers.size() < cells.size();
        usesDecimalComma = numbers.stream().anyMatch(number -> fitsDecimalComma(number) && !fitsDecimalPoint(number));
        usesDecimalPoint = hasDollarsAndCents
                || numbers.stream().anyMatch(number -> fitsDecimalPoint(number) && !fitsDecimalComma(number));
    }

    /** Formats an amount so that it has one reading in any file: three decimals could be a group of digits. */
    static String formatMicros(long micros, Dollars unit) {
        String number = unit.formatMicros(micros);
        return number.length() - number.indexOf('.') == 4 ? number + "0" : number;
    }

    long parseMicros(String cell, Dollars unit) {
        if (DOLLARS_AND_CENTS.matcher(cell).matches()) {
            return unit.parseMicros(cell);
        }
        String number = removeCurrency(cell);
        boolean fitsPoint = fitsDecimalPoint(number);
        boolean fitsComma = fitsDecimalComma(number);
        if (!fitsPoint && !fitsComma) {
            return unit.parseMicros(number);
        }
        String pointReading = toPlainNumber(number, '.');
        String commaReading = toPlainNumber(number, ',');
        if (!fitsComma || pointReading.equals(commaReading)) {
            return unit.parseMicros(pointReading);
        }
        if (!fitsPoint) {
            return unit.parseMicros(commaReading);
        }
        if (usesDecimalPoint == usesDecimalComma) {
            throw new IllegalArgumentException(
                    "can mean %s or %s; format the column with 2 or 4 decimals".formatted(pointReading, commaReading));
        }
        return unit.parseMicros(usesDecimalPoint ? pointReading : commaReading);
    }

    /** Removes the grouping separators, and replaces {@code decimalSeparator} by a point. */
    private static String toPlainNumber(String number, char decimalSeparator) {
        var plainNumber = new StringBuilder();
        for (int index = 0; index < number.length(); index++) {
            char character = number.charAt(index);
            if (character == decimalSeparator) {
                plainNumber.append('.');
            } else if (Character.isDigit(character)) {
                plainNumber.append(character);
            }
        }
        return plainNumber.toString();
    }

    private static boolean fitsDecimalPoint(String number) {
        return WITH_DECIMAL_POINT.matcher(number).matches();
    }

    private static boolean fitsDecimalComma(String number) {
        return WITH_DECIMAL_COMMA.matcher(number).matches();
    }

    private static String removeCurrency(String cell) {
        return cell.length() > MAX_LENGTH ? "" : CURRENCY.matcher(cell).replaceAll("");
    }
}
