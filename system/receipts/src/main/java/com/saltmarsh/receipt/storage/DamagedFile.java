package com.saltmarsh.receipt.storage;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A quarantined segment file. Its name holds these values, so the evidence of a loss outlasts a restart.
 *
 * @param timeMillis when the damage was found
 * @param position a position that the log reached
 * @param isEndKnown the file held no record after {@code position}
 */
record DamagedFile(long timeMillis, long position, boolean isEndKnown) {
    private static final Pattern NAME = Pattern.compile(".*\\.(\\d{1,18})\\.(to|at-least)-(\\d{1,18})\\.corrupt");

    static Optional<DamagedFile> parseName(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        return name.matches()
                ? Optional.of(new DamagedFile(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(3)),
                        name.group(2).equals("to")))
                : Optional.empty();
    }

    Path createPath(Path segmentFile) {
        return segmentFile.resolveSibling(segmentFile.getFileName() + "." + timeMillis
                + (isEndKnown ? ".to-" : ".at-least-") + position + ".corrupt");
    }
}
