package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.wallet.Calendar;
import java.util.List;

/** Days of a few seconds. Of three days, one is longer and one shorter by a twenty-fourth, and each zone has its own midnight. */
record ShortCalendar(long dayMillis) implements Calendar {
    static final List<String> ZONE_NAMES = List.of("UTC", "Asia/Tokyo", "America/Denver");

    @Override
    public Day findDay(String zoneName, long timeMillis) {
        long offsetMillis = ZONE_NAMES.indexOf(zoneName) * dayMillis * 3 / 8;
        long dayIndex = (timeMillis - offsetMillis) / dayMillis;
        if (timeMillis < offsetMillis + getStartMillis(dayIndex)) {
            dayIndex--;
        }
        return new Day(offsetMillis + getStartMillis(dayIndex), offsetMillis + getStartMillis(dayIndex + 1));
    }

    private long getStartMillis(long dayIndex) {
        return dayIndex * dayMillis + (dayIndex % 3 == 1 ? dayMillis / 24 : 0);
    }
}
