package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a replica may have promised to its peers. A disk that holds all of it has forgotten nothing.
 *
 * @param diskIds the data directory's id; also the previous id, while that is being replaced
 * @param minimum the vote filter's minimum, which stands for the promises made with earlier disks
 */
record RestartRecord(
        String dataDirectory, List<String> diskIds, VoteFilter.Minimum minimum, Vote vote, LogId lastLogId) {
    /** The current term, and the candidate voted for in it, which is empty if there is none. */
    record Vote(long term, String candidate) {
        boolean includes(Vote earlier) {
            return term > earlier.term || equals(earlier) || (term == earlier.term && earlier.candidate.isEmpty());
        }
    }

    static @Nullable RestartRecord load(Path file) throws IOException {
        WireReader reader = RestartRecordFile.readContent(file);
        return reader == null
                ? null
                : new RestartRecord(
                        reader.readString(),
                        reader.readList(WireReader::readString),
                        new VoteFilter.Minimum(reader.readLong(), LogId.read(reader)),
                        new Vote(reader.readLong(), reader.readString()),
                        LogId.read(reader));
    }

    byte[] encode() {
        var writer = new WireWriter();
        writer.writeString(dataDirectory);
        writer.writeList(diskIds, (diskId, output) -> output.writeString(diskId));
        writer.writeLong(minimum.term());
        minimum.logId().write(writer);
        writer.writeLong(vote.term());
        writer.writeString(vote.candidate());
        lastLogId.write(writer);
        return writer.toByteArray();
    }
}
