package com.saltmarsh.raft;

import static com.saltmarsh.raft.TestGroup.TIMEOUT;
import static com.saltmarsh.raft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.raft.RestartRecord.Vote;
import com.saltmarsh.raft.TestGroup.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica of three is dead, and another restarts. */
class RestartRecordTest {
    @TempDir
    Path directory;

    private TestGroup group;
    private Member survivor;
    private Member restarted;
    private Member dead;
    private Path recordFile;

    enum Damage {
        EMPTY_DISK,
        COPIED_DISK,
        ROLLED_BACK_LOG,
        ROLLED_BACK_VOTE,
        RUN_ON_ANOTHER_MACHINE,
        REBOOT,
        CORRUPT_RECORD,
        WORLD_WRITABLE_DIRECTORY
    }

    @AfterEach
    void stopGroup() {
        if (group != null) {
            group.close();
        }
    }

    @Test
    void rejoinsWithAnIntactDisk() throws Exception {
        startGroup();
        dead.stop();
        for (List<Member> members : List.of(List.of(restarted), List.of(survivor), List.of(restarted, survivor))) {
            members.forEach(Member::stop);
            for (Member member : members) {
                member.start();
            }
            assertThat(restarted.readEntries()).containsExactly("first");
        }
        restarted.commitEntry("second");
        assertThat(survivor.readEntries()).containsExactly("first", "second");
    }

    @Test
    @ExpectedToFail("A reboot loses the restart record, and nothing on a disk proves that it is current")
    void rejoinsAfterRebootWithAnIntactDisk() throws Exception {
        startGroup();
        dead.stop();
        restarted.stop();
        Files.delete(recordFile);
        restarted.start();
        waitUntil(() -> restarted.log.listReachableReplicas().size() == 2);
        assertThat(readStatus(restarted).awaitedPeers()).isEmpty();
    }

    @Test
    void rejoinsAfterRebootAsCandidateOfLaterTerm() throws Exception {
        startGroup();
        Member leader = group.awaitLeader();
        Member candidate = leader.listPeers().getFirst();
        Path candidateRecord = findRecordFile(candidate);
        candidate.stop();
        VoteStorage.writeVote(candidate.dataDirectory.resolve("raft/meta"), new Vote(100, candidate.address));
        Files.delete(candidateRecord);
        candidate.start();
        assertThat(candidate.readEntries()).containsExactly("first");
    }

    @Test
    void rejoinsAfterALeaderTruncatedItsLog() throws Exception {
        startGroup();
        Member deposed = group.awaitLeader();
        List<Member> others =
                group.members.stream().filter(member -> !member.equals(deposed)).toList();
        others.forEach(Member::disconnect);
        for (int count = 0; count < 100; count++) {
            deposed.log.appendEntry(deposed.leaderTerm, "lost".getBytes(UTF_8));
        }
        waitUntil(() -> deposed.leaderTerm == 0);
        group.members.forEach(Member::stop);
        for (Member member : others) {
            member.start();
        }
        others.getFirst().commitEntry("second");
        deposed.start();
        deposed.readEntries();

        others.getFirst().stop();
        deposed.stop();
        deposed.start();
        assertThat(deposed.readEntries()).containsExactly("first", "second");
    }

    @ParameterizedTest
    @EnumSource
    void waitsForTheDeadReplicaWithoutProof(Damage damage) throws Exception {
        startGroup();
        dead.stop();
        restarted.stop();
        Path oldDisk = Files.move(restarted.copyDisk(), directory.resolve("old-disk"));
        byte[] oldRecord = Files.readAllBytes(recordFile);
        restarted.start();
        restarted.commitEntry("second");
        group.awaitLeader().log.transferLeadership(TIMEOUT);
        restarted.commitEntry("third");
        restarted.stop();

        switch (damage) {
            case EMPTY_DISK -> restarted.wipeDisk();
            case COPIED_DISK -> restarted.restoreDisk(restarted.copyDisk());
            case ROLLED_BACK_LOG -> rollBackDirectories(oldDisk, "raft/log", "raft/snapshot");
            case ROLLED_BACK_VOTE -> rollBackDirectories(oldDisk, "raft/meta");
            case RUN_ON_ANOTHER_MACHINE -> Files.write(recordFile, oldRecord);
            case REBOOT -> Files.delete(recordFile);
            case CORRUPT_RECORD -> {
                byte[] bytes = Files.readAllBytes(recordFile);
                bytes[10] ^= 1;
                Files.write(recordFile, bytes);
            }
            case WORLD_WRITABLE_DIRECTORY ->
                Files.setPosixFilePermissions(recordFile.getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));
        }

        // A start that waited must not leave a record that admits the next one.
        for (int startCount = 0; startCount < 2; startCount++) {
            restarted.stop();
            restarted.start();
            waitUntil(() -> restarted.log.listReachableReplicas().size() == 2);
            assertThat(readStatus(restarted).awaitedPeers()).containsExactly(dead.address);
        }
        dead.start();
        assertThat(restarted.readEntries()).containsExactly("first", "second", "third");
    }

    @Test
    void keepsTheMinimumOfALostDiskAcrossARestart() throws Exception {
        startGroup();
        survivor.stop();
        dead.commitEntry("second");
        restarted.stop();
        dead.stop();
        restarted.wipeDisk();
        // The only holder of the second entry answers probes, but never becomes a candidate.
        dead.electionTimeoutMillis = 3_600_000;
        for (Member member : group.members) {
            member.start();
        }
        waitUntil(() -> readStatus(restarted).awaitedPeers().isEmpty());
        dead.stop();
        restarted.stop();
        restarted.start();

        assertThat(readStatus(restarted).awaitedPeers()).isEmpty();
        TestGroup.assertNoQuorum(survivor);
        dead.electionTimeoutMillis = TestGroup.ELECTION_TIMEOUT_MILLIS;
        dead.start();
        assertThat(survivor.readEntries()).containsExactly("first", "second");
    }

    @Test
    void deletesOnlyTheRecordsOfRemovedDataDirectories() throws Exception {
        startGroup();
        Path obsoleteFile = findRecordFile(dead);
        Path validFile = findRecordFile(survivor);
        group.members.forEach(Member::stop);
        FileUtils.deleteDirectory(dead.dataDirectory.toFile());
        for (Path file : List.of(obsoleteFile, validFile, recordFile)) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(1));
        }
        restarted.start();

        assertThat(recordFile.getParent().toFile().listFiles())
                .containsExactlyInAnyOrder(validFile.toFile(), recordFile.toFile());
    }

    @Test
    void refusesARuntimeDirectoryOfAnotherFileSystemType() {
        assertThatThrownBy(() -> RestartRecordFile.preparePath(Path.of("/proc"), 1, "a:1"))
                .hasMessageContaining("type=proc");
    }

    @ParameterizedTest
    @CsvSource({
        "6, '', a, true",
        "5, a, a, true",
        "5, a, '', true",
        "5, '', a, false",
        "5, b, a, false",
        "4, a, '', false"
    })
    void comparesAStoredVoteWithARecordedVoteOfTermFive(
            long term, String candidate, String recordedCandidate, boolean expected) {
        assertThat(new Vote(term, candidate).includes(new Vote(5, recordedCandidate)))
                .isEqualTo(expected);
    }

    private void startGroup() throws IOException {
        group = new TestGroup(directory, 3);
        survivor = group.members.get(0);
        restarted = group.members.get(1);
        dead = group.members.get(2);
        survivor.commitEntry("first");
        group.members.forEach(Member::readEntries);
        recordFile = findRecordFile(restarted);
    }

    private Path findRecordFile(Member member) throws IOException {
        return RestartRecordFile.preparePath(
                group.runtimeDirectory, readStatus(member).identity().clusterId(), member.address);
    }

    private ReplicaStatus readStatus(Member member) {
        return group.client.probeReplicas(List.of(member.address)).stream()
                .filter(status -> status.address().equals(member.address))
                .findFirst()
                .orElseThrow();
    }

    /** Keeps the files that identify the disk, as a restored snapshot of its block device does. */
    private void rollBackDirectories(Path oldDisk, String... names) throws IOException {
        for (String name : names) {
            FileUtils.deleteDirectory(restarted.dataDirectory.resolve(name).toFile());
            FileUtils.copyDirectory(
                    oldDisk.resolve(name).toFile(),
                    restarted.dataDirectory.resolve(name).toFile());
        }
    }
}
