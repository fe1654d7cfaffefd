package com.saltmarsh.node.bidder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.saltmarsh.process.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the bidder or gateway incarnation that uses a data directory, from its start until it has drained. The file only
 * speeds up recovery, so a node runs without it, and a damaged one is ignored.
 */
public record IncarnationFile(Path dataDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);
    private static final String FILE_NAME = "incarnation.v1";

    /** The caller must hold the directory's lock. */
    public void writeIncarnation(long incarnation) {
        try {
            Files.writeString(dataDirectory.resolve(FILE_NAME), incarnation + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
        } catch (IOException exception) {
            LOG.warn("Cannot write file={} in dataDirectory={}: {}", FILE_NAME, dataDirectory, exception.toString());
        }
    }

    public boolean exists() {
        return Files.exists(dataDirectory.resolve(FILE_NAME));
    }

    public void deleteFile() {
        try {
            Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
        } catch (IOException exception) {
            LOG.warn("Cannot delete file={} in dataDirectory={}: {}", FILE_NAME, dataDirectory, exception.toString());
        }
    }

    /** Returns the incarnation if its process has ended without draining. */
    public OptionalLong findCrashedIncarnation() {
        try {
            // The lock is tested after the read, so the process that wrote this value cannot still be running.
            long incarnation = Long.parseLong(
                    Files.readString(dataDirectory.resolve(FILE_NAME)).strip());
            return DataDirectory.findRunningPid(dataDirectory).isEmpty()
                    ? OptionalLong.of(incarnation)
                    : OptionalLong.empty();
        } catch (IOException | NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
