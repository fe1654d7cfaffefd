package com.saltmarsh.campaign;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** The two dollar units in which people state an amount of micros. Conversions are exact. */
public enum Dollars {
    /** Dollars in total. */
    TOTAL(6),
    /** Dollars per thousand impressions. */
    CPM(3);

    private static final Pattern PLAIN_NUMBER = Pattern.compile("\\d{1,30}\\.?|\\d{0,30}\\.\\d{1,30}");

    private final int scale;

    Dollars(int scale) {
        this.scale = scale;
    }

    /** Returns a plain decimal number with at least two decimals. */
    public String formatMicros(long micros) {
        BigDecimal dollars = BigDecimal.valueOf(micros, scale).stripTrailingZeros();
        return dollars.setScale(Math.max(2, dollars.scale())).toPlainString();
    }

    /** Converts a plain decimal number to micros, or throws {@link IllegalArgumentException} with the broken rule. */
    public long parseMicros(String dollars) {
        if (!PLAIN_NUMBER.matcher(dollars).matches()) {
            throw new IllegalArgumentException("must be a plain number of dollars, such as 1250.50");
        }
        try {
            return new BigDecimal(dollars).movePointRight(scale).longValueExact();
        } catch (ArithmeticException exception) {
            throw new IllegalArgumentException(
                    "must have at most %d decimals and be at most %s".formatted(scale, formatMicros(Long.MAX_VALUE)),
                    exception);
        }
    }
}
