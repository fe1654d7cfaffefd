package com.saltmarsh.http;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The value of a response's {@code Date} header (RFC 9110, section 6.6.1). It is formatted once per second. */
public record HttpDate(long epochSecond, String text) {
    /** {@link DateTimeFormatter#RFC_1123_DATE_TIME} omits the day's leading zero, which HTTP requires. */
    private static final DateTimeFormatter FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    private static volatile HttpDate latestDate = of(0);

    public static HttpDate getCurrent() {
        long epochSecond = System.currentTimeMillis() / 1000;
        HttpDate date = latestDate;
        if (date.epochSecond != epochSecond) {
            date = of(epochSecond);
            latestDate = date;
        }
        return date;
    }

    private static HttpDate of(long epochSecond) {
        return new HttpDate(epochSecond, FORMAT.format(Instant.ofEpochSecond(epochSecond)));
    }
}
