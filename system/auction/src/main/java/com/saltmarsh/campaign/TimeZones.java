package com.saltmarsh.campaign;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The time zones that a campaign may have: the IANA names, and fixed offsets such as {@code UTC+05:30}. */
public final class TimeZones {
    public static final String UTC = "UTC";

    private static final Pattern OFFSET = Pattern.compile("(?:utc|gmt)?_?([+-])_?(\\d{1,2})((?::?\\d\\d){0,2})");

    /** Abbreviations are refused, because most have several meanings and do not say whether the clocks change in summer. */
    private static final Map<String, List<String>> ABBREVIATIONS = Map.of(
            "America/New_York", List.of("et", "est", "edt", "eastern"),
            "America/Chicago", List.of("ct", "cst", "cdt", "central"),
            "America/Denver", List.of("mt", "mst", "mdt", "mountain"),
            "America/Los_Angeles", List.of("pt", "pst", "pdt", "pacific"),
            "Europe/London", List.of("bst"),
            "Europe/Berlin", List.of("cest"),
            "Asia/Kolkata", List.of("ist"),
            "Asia/Tokyo", List.of("jst"),
            "Australia/Sydney", List.of("aest", "aedt"));

    /** Loaded on first use, so that campaigns in UTC never read the zone database. */
    private static final class Database {
        static final Map<String, String> NAMES_BY_KEY = new TreeMap<>();

        static {
            ZoneId.getAvailableZoneIds().forEach(name -> NAMES_BY_KEY.put(toKey(name), name));
        }
    }

    private TimeZones() {}

    /** Returns the stored spelling of {@code text}, which {@link ZoneId#of} accepts, or null if it is no zone. */
    public static @Nullable String normalizeName(String text) {
        String key = toKey(text);
        if (key.equals("utc") || key.equals("z")) {
            return UTC;
        }
        Matcher offset = OFFSET.matcher(key);
        if (!offset.matches()) {
            return Database.NAMES_BY_KEY.get(key);
        }
        String hours = offset.group(2).length() == 1 ? "0" + offset.group(2) : offset.group(2);
        try {
            return ZoneId.ofOffset(UTC, ZoneOffset.of(offset.group(1) + hours + offset.group(3)))
                    .getId();
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Returns the zone in which to read a campaign's local times: UTC if {@code text} is empty, or is no zone, which validation reports. */
    public static ZoneId resolveZone(String text) {
        String name = text.isEmpty() ? null : normalizeName(text);
        return name == null ? ZoneId.of(UTC) : ZoneId.of(name);
    }

    /** Returns the rule that {@code text} breaks, with the zone that it probably means. */
    static String describeRule(String text) {
        String rule = "must be an IANA time zone, such as America/New_York, or a fixed offset, such as UTC+05:30";
        // Windows and ad platforms show zones as "(UTC-05:00) Eastern Time".
        String key = toKey(text.replaceFirst("^\\(.*?\\)", ""));
        String city = key.substring(key.lastIndexOf('/') + 1);
        String abbreviation = key.replaceFirst("(_standard|_daylight)?_time.*", "");
        return ABBREVIATIONS.entrySet().stream()
                .filter(entry -> entry.getValue().contains(abbreviation))
                .map(Map.Entry::getKey)
                .findFirst()
                .or(() -> Database.NAMES_BY_KEY.entrySet().stream()
                        .filter(entry -> entry.getKey().endsWith("/" + city))
                        .map(Map.Entry::getValue)
                        .findFirst())
                .map(name -> rule + "; did you mean " + name + "?")
                .orElse(rule);
    }

    private static String toKey(String text) {
        return text.strip().toLowerCase(Locale.ROOT).replace(' ', '_').replace('\u2212', '-');
    }
}
