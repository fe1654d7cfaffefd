package com.saltmarsh.admin.format;

import java.text.ParsePosition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the times of one file as a spreadsheet formats them. A time without an offset is in the caller's zone, and a date alone is
 * that whole day. {@code 1/2/2027} has two readings, so the file's other dates decide the field order.
 */
public final class TimeParser {
    private static final List<DateTimeFormatter> UNAMBIGUOUS = createFormatters(
            "uuuu-M-d",
            "uuuu/M/d",
            "uuuu.M.d",
            "d.M.uuuu",
            "d-MMM-uuuu",
            "d-MMM-uu",
            "d [MMMM][MMM] uuuu",
            "[MMMM][MMM] d[,] uuuu");
    private static final List<DateTimeFormatter> MONTH_FIRST = createFormatters("M/d/uuuu", "M-d-uuuu", "M/d/uu");
    private static final List<DateTimeFormatter> DAY_FIRST = createFormatters("d/M/uuuu", "d-M-uuuu", "d/M/uu");
    private static final List<DateTimeFormatter> YEAR_FIRST = createFormatters("uu/M/d");

    /** No campaign is this old, so {@code 15/01/27} does not start with a year. */
    private static final Instant MIN_YEAR_FIRST_TIME = Instant.parse("2020-01-01T00:00:00Z");

    /** The latest time of a campaign, at which the day 9999-12-31 therefore ends. */
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

    private static final Pattern SPACES = Pattern.compile("\\h+");

    /** The times that a text covers: a whole day for a date alone, and otherwise one instant. */
    public record Interval(Instant start, Instant end) {}

    /** What a text states. {@code time} is null for a date alone. */
    private record Reading(
            LocalDate date,
            @Nullable LocalTime time,
            @Nullable ZoneOffset offset) {
        Interval resolveInterval(ZoneId defaultZone) {
            ZoneId zone = Objects.requireNonNullElse(offset, defaultZone);
            if (time == null) {
                Instant start = date.atStartOfDay(zone).toInstant();
                if (start.isAfter(MAX_TIME)) {
                    return new Interval(start, start);
                }
                Instant end = date.plusDays(1).atStartOfDay(zone).toInstant();
                return new Interval(start, end.isAfter(MAX_TIME) ? MAX_TIME : end);
            }
            List<ZoneOffset> offsets = zone.getRules().getValidOffsets(date.atTime(time));
            if (offsets.size() != 1) {
                throw new IllegalArgumentException(
                        "%s in time_zone=%s, because the clocks change; add an offset, such as %sT%s%s"
                                .formatted(
                                        offsets.isEmpty() ? "does not exist" : "occurs twice",
                                        zone,
                                        date,
                                        time,
                                        zone.getRules().getOffset(date.atTime(time))));
            }
            Instant instant = date.atTime(time).toInstant(offsets.getFirst());
            return new Interval(instant, instant);
        }

        Instant getUtcStart() {
            return resolveInterval(ZoneOffset.UTC).start();
        }
    }

    /** The meanings of one text under each field order. They are equal for an unambiguous format. */
    private record Readings(
            @Nullable Reading monthFirst,
            @Nullable Reading dayFirst,
            @Nullable Reading yearFirst) {}

    private final Map<String, Readings> readingsByText = new HashMap<>();
    private final boolean usesMonthFirst;
    private final boolean usesDayFirst;
    private final boolean usesYearLast;

    TimeParser(Set<String> cells) {
        cells.forEach(cell -> readingsByText.put(cell, parseReadings(cell)));
        usesMonthFirst = readingsByText.values().stream()
                .anyMatch(readings -> readings.monthFirst() != null && readings.dayFirst() == null);
        usesDayFirst = readingsByText.values().stream()
                .anyMatch(readings -> readings.dayFirst() != null && readings.monthFirst() == null);
        usesYearLast = readingsByText.values().stream()
                .anyMatch(readings ->
                        readings.yearFirst() == null && (readings.dayFirst() != null || readings.monthFirst() != null));
    }

    /** Parses a time that has no context, or throws {@link IllegalArgumentException} with the broken rule. */
    public static Instant parseSingleTime(String text) {
        return parseSingleInterval(text, ZoneOffset.UTC).start();
    }

    public static Interval parseSingleInterval(String text, ZoneId zone) {
        return new TimeParser(Set.of(text)).parseInterval(text, zone);
    }

    /** {@code text} must be one of the constructor's cells. */
    Interval parseInterval(String text, ZoneId zone) {
        return selectReading(text).resolveInterval(zone);
    }

    private Reading selectReading(String text) {
        Readings readings = Objects.requireNonNull(readingsByText.get(text));
        Reading monthFirst = readings.monthFirst();
        Reading dayFirst = readings.dayFirst();
        if (monthFirst == null) {
            if (dayFirst == null) {
                throw new IllegalArgumentException(
                        "must be a date or time, such as 2027-01-31 or 2027-01-31T18:00:00Z");
            }
            Reading yearFirst = readings.yearFirst();
            if (yearFirst != null && !yearFirst.equals(dayFirst) && !usesYearLast) {
                throw createAmbiguityError(yearFirst, dayFirst);
            }
            return dayFirst;
        }
        if (dayFirst == null || dayFirst.equals(monthFirst)) {
            return monthFirst;
        }
        if (usesMonthFirst == usesDayFirst) {
            throw createAmbiguityError(monthFirst, dayFirst);
        }
        return usesMonthFirst ? monthFirst : dayFirst;
    }

    private static IllegalArgumentException createAmbiguityError(Reading first, Reading second) {
        return new IllegalArgumentException(
                "can mean %s or %s; write it as year-month-day".formatted(first.getUtcStart(), second.getUtcStart()));
    }

    private static Readings parseReadings(String cell) {
        String text = SPACES.matcher(cell).replaceAll(" ");
        Reading time = tryParse(text, UNAMBIGUOUS);
        if (time != null) {
            return new Readings(time, time, time);
        }
        Reading yearFirst = tryParse(text, YEAR_FIRST);
        return new Readings(
                tryParse(text, MONTH_FIRST),
                tryParse(text, DAY_FIRST),
                yearFirst == null || yearFirst.getUtcStart().isBefore(MIN_YEAR_FIRST_TIME) ? null : yearFirst);
    }

    private static @Nullable Reading tryParse(String text, List<DateTimeFormatter> formatters) {
        for (DateTimeFormatter formatter : formatters) {
            // Unlike DateTimeFormatter.parse, this reports another format without the cost of an exception.
            var position = new ParsePosition(0);
            if (formatter.toFormat().parseObject(text, position) instanceof TemporalAccessor fields
                    && position.getIndex() == text.length()) {
                return new Reading(
                        LocalDate.from(fields),
                        fields.query(TemporalQueries.localTime()),
                        fields.query(TemporalQueries.offset()));
            }
        }
        return null;
    }

    private static List<DateTimeFormatter> createFormatters(String... datePatterns) {
        return Stream.of(datePatterns)
                .map(datePattern -> new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(datePattern + "[[,] h:mm[:ss][ ]a][[,][ ]['T']H:mm[:ss[")
                        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                        .appendPattern("]]][ 'UTC'][[ ]XXX][[ ]X]")
                        .toFormatter(Locale.US)
                        .withResolverStyle(ResolverStyle.STRICT))
                .toList();
    }
}
