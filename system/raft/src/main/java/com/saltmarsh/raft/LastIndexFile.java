package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The last log index that a replica without peers may have acknowledged. It is synced after the log, so it distinguishes a
 * damaged end of the log from a write that a power loss interrupted.
 */
final class LastIndexFile implements AutoCloseable {
    private static final String FILE_NAME = "last-log-index";

    private final RestartRecordFile file;
    private final long clusterId;

    /** The caller must sync {@code dataDirectory}. */
    LastIndexFile(Path dataDirectory, long clusterId) throws IOException {
        this.file = RestartRecordFile.openSynced(dataDirectory.resolve(FILE_NAME));
        this.clusterId = clusterId;
    }

    /** Returns 0 if the file is missing, damaged or of another {@code clusterId}. */
    static long readIndex(Path dataDirectory, long clusterId) throws IOException {
        WireReader reader = RestartRecordFile.readContent(dataDirectory.resolve(FILE_NAME));
        return reader != null && reader.readFixedLong() == clusterId ? reader.readFixedLong() : 0;
    }

    static void deleteFile(Path dataDirectory) throws IOException {
        Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
    }

    void writeIndex(long index) throws IOException {
        var writer = new WireWriter();
        writer.writeFixedLong(clusterId);
        writer.writeFixedLong(index);
        file.writeContent(writer.toByteArray());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
