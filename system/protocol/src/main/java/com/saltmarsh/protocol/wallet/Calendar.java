package com.saltmarsh.protocol.wallet;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Divides time into the days of a zone. Only a leader asks, so the replicas' calendars may differ. */
public interface Calendar {
    /** The days of the JVM's zone database. */
    Calendar SYSTEM = Calendar::findSystemDay;

    /** {@code endMillis} is the first time after the day. */
    record Day(long startMillis, long endMillis) {}

    /** Returns the day that contains {@code timeMillis}. */
    Day findDay(String zoneName, long timeMillis);

    private static Day findSystemDay(String zoneName, long timeMillis) {
        ZoneId zone;
        try {
            zone = ZoneId.of(zoneName);
        } catch (DateTimeException _) {
            zone = ZoneOffset.UTC; // The replica that accepted the name has a newer zone database.
        }
        LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), zone);
        // A clock that is set back across midnight shows the previous date again, after the next day has started.
        if (getStartMillis(date.plusDays(1), zone) <= timeMillis) {
            date = date.plusDays(1);
        }
        return new Day(getStartMillis(date, zone), getStartMillis(date.plusDays(1), zone));
    }

    private static long getStartMillis(LocalDate date, ZoneId zone) {
        return date.atStartOfDay(zone).toInstant().toEpochMilli();
    }
}
