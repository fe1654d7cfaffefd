package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Extent;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of a sealed segment file, which gives its positions and its receipts' time range. */
record SegmentName(long firstPosition, long lastPosition, TimeRange timeRange) {
    private static final Pattern FILE_NAME =
            Pattern.compile("(\\d{16})-(\\d{16})_(-?\\d{1,18})_(-?\\d{1,18})\\.segment");

    static Optional<SegmentName> parseFileName(String fileName) {
        Matcher name = FILE_NAME.matcher(fileName);
        return name.matches()
                ? Optional.of(new SegmentName(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        new TimeRange(Long.parseLong(name.group(3)), Long.parseLong(name.group(4)))))
                : Optional.empty();
    }

    static Optional<SegmentName> parseObjectName(String objectName) {
        return parseFileName(objectName.substring(objectName.indexOf('_') + 1))
                .filter(name -> name.formatObjectName().equals(objectName));
    }

    static String formatPosition(long position) {
        return String.format(Locale.ROOT, "%016d", position);
    }

    String formatFileName() {
        return "%s-%s_%s_%s.segment"
                .formatted(
                        formatPosition(firstPosition),
                        formatPosition(lastPosition),
                        timeRange.fromMillis(),
                        timeRange.toMillis());
    }

    /** Starts with the last position, so that a listing from any position begins with the object that contains it. */
    String formatObjectName() {
        return formatPosition(lastPosition) + "_" + formatFileName();
    }

    Extent toExtent(long leaseId) {
        return new Extent(leaseId, firstPosition, lastPosition);
    }
}
