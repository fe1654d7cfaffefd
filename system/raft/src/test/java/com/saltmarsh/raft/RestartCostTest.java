package com.saltmarsh.raft;

import static com.saltmarsh.raft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.raft.TestGroup.Member;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The work of a restart is bounded, however much has been written since the last periodic snapshot. */
class RestartCostTest {
    private static final int ENTRY_BYTES = 256 << 10;

    @TempDir
    Path directory;

    private int entryCount;

    @Test
    void writesSnapshotsAsLogGrowsAndKeepsLogForFollowers() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member member = restartWithoutPeriodicSnapshots(group);
            long firstIndex = readFirstLogIndex(member);

            for (int snapshotCount = 0; snapshotCount < 3; snapshotCount++) {
                commitBytes(member, SnapshotTrigger.MAX_REPLAY_BYTES);
                long appliedIndex = member.appliedIndex;
                waitUntil(() -> {
                    member.commitEntry("entry-" + entryCount++);
                    return member.findSnapshot()
                            .filter(snapshot -> appliedIndex - SnapshotFiles.parseIndex(snapshot)
                                    < SnapshotTrigger.MAX_REPLAY_BYTES / ENTRY_BYTES)
                            .isPresent();
                });
            }

            assertThat(readFirstLogIndex(member)).isEqualTo(firstIndex);
            List<Integer> expectedHashes = hashEntries(member);
            member.stop();
            member.start();
            assertThat(hashEntries(member)).isEqualTo(expectedHashes);
        }
    }

    @Test
    void boundsWriteAheadLog() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member member = restartWithoutPeriodicSnapshots(group);

            commitBytes(member, 2 * RaftLibraries.MAX_WRITE_AHEAD_LOG_BYTES);

            File logDirectory = member.dataDirectory.resolve("raft/log").toFile();
            waitUntil(() -> {
                // RocksDB compares the size with its limit at each write.
                member.commitEntry("entry-" + entryCount++);
                return FileUtils.listFiles(logDirectory, new String[] {"log"}, false).stream()
                                .mapToLong(File::length)
                                .sum()
                        <= RaftLibraries.MAX_WRITE_AHEAD_LOG_BYTES;
            });
        }
    }

    @Test
    void electsLeaderWhileSnapshotsAreDecoded() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member leader = group.awaitLeader();
            leader.truncateLog();
            List<String> expectedEntries = leader.readEntries();
            waitUntil(() -> group.members.stream()
                    .allMatch(member -> member.findSnapshot().isPresent()));
            group.members.forEach(Member::stop);

            for (Member member : group.members) {
                member.snapshotLoadGate = new CompletableFuture<>();
                member.start();
            }
            waitUntil(() -> group.members.stream().anyMatch(member -> member.log.isLeading()));

            assertThat(group.members).allMatch(member -> member.entries.isEmpty());
            group.members.forEach(member -> member.snapshotLoadGate.complete(null));
            assertThat(group.members).allMatch(member -> member.readEntries().equals(expectedEntries));
        }
    }

    private static Member restartWithoutPeriodicSnapshots(TestGroup group) throws IOException {
        Member member = group.members.getFirst();
        member.stop();
        member.snapshotIntervalSeconds = 3_600;
        member.start();
        return member;
    }

    private void commitBytes(Member member, long byteCount) {
        for (long offset = 0; offset < byteCount; offset += ENTRY_BYTES) {
            member.commitEntry(entryCount++ + "x".repeat(ENTRY_BYTES));
        }
    }

    private static List<Integer> hashEntries(Member member) {
        return member.readEntries().stream().map(String::hashCode).toList();
    }

    private static long readFirstLogIndex(Member member) throws ReflectiveOperationException {
        return ((CorrectedNode) member.getNode().implementation())
                .getLogManager()
                .getFirstLogIndex();
    }
}
