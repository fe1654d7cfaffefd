package com.saltmarsh.raft;

import static com.saltmarsh.raft.TestGroup.FILE_ENTRY;
import static com.saltmarsh.raft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.raft.TestGroup.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica with an empty disk installs a snapshot that is damaged on its peers. */
class SnapshotCopyTest {
    private TestGroup group;
    private Member leader;
    private Member emptied;
    private Member follower;
    private byte[] expectedContent;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory, 3);
        group.members.forEach(Member::readEntries);
        leader = group.awaitLeader();
        emptied = leader.listPeers().getFirst();
        follower = leader.listPeers().getLast();
        leader.commitEntry(FILE_ENTRY);
        expectedContent = Files.readAllBytes(leader.getAttachedFile());
        leader.truncateLog();
        follower.readEntries();
        emptied.stop();
        emptied.wipeDisk();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void takesFileThatIsDamagedOnLeaderFromFollower() throws Exception {
        StorageDamageTest.flipBit(leader.getAttachedFile(), 4_000);
        assertInstallsIntactSnapshot();
    }

    @Test
    void takesFileThatLeaderCannotReadFromFollower() throws Exception {
        Files.delete(leader.findSnapshot().orElseThrow().resolve(FILE_ENTRY));
        assertInstallsIntactSnapshot();
    }

    @Test
    void makesLeaderReplaceDamagedStateFile() throws Exception {
        StorageDamageTest.flipBit(leader.findSnapshot().orElseThrow().resolve("state"), 200);
        assertInstallsIntactSnapshot();
    }

    @Test
    void reportsFileWithoutIntactCopyOnEveryReplica() throws Exception {
        StorageDamageTest.flipBit(leader.getAttachedFile(), 4_000);
        StorageDamageTest.flipBit(follower.getAttachedFile(), 4_000);
        emptied.start();
        assertThat(emptied.readEntries()).isEqualTo(leader.readEntries());
        waitUntil(() -> group.members.stream().allMatch(member -> member.damagedFileNames.contains(FILE_ENTRY)));
        assertThat(emptied.log.repairAttachedFile(emptied.getAttachedFile())).isFalse();

        Files.write(follower.getAttachedFile(), expectedContent);
        assertThat(emptied.log.repairAttachedFile(emptied.getAttachedFile())).isTrue();
        assertThat(emptied.getAttachedFile()).hasBinaryContent(expectedContent);
    }

    @Test
    void keepsDeletedFileInLaterSnapshots() throws Exception {
        Files.delete(leader.getAttachedFile());
        leader.truncateLog();
        assertThat(leader.failure).isNotDone();
        follower.stop();
        assertThat(leader.log.repairAttachedFile(leader.getAttachedFile())).isTrue();
        assertThat(leader.getAttachedFile()).hasBinaryContent(expectedContent);
    }

    private void assertInstallsIntactSnapshot() throws IOException {
        emptied.start();
        assertThat(emptied.readEntries()).isEqualTo(leader.readEntries());
        assertThat(emptied.getAttachedFile()).hasBinaryContent(expectedContent);
        assertThat(emptied.failure).isNotDone();
    }
}
