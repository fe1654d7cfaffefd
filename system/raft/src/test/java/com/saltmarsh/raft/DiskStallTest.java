package com.saltmarsh.raft;

import static com.saltmarsh.raft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.raft.TestGroup.Member;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskStallTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void electsAnotherLeaderWhileWriteOfLeaderStalls(boolean isVoteWrite, @TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member leader = group.awaitLeader();
            synchronized (leader.getWriteMonitor()) {
                // A refused entry ends the term.
                leader.log.appendEntry(leader.leaderTerm, new byte[isVoteWrite ? TermAppender.MAX_ENTRY_BYTES + 1 : 1]);
                waitUntil(() -> leader.listPeers().stream().anyMatch(peer -> peer.leaderTerm != 0));
                leader.listPeers().getFirst().commitEntry("during");
            }
            assertThat(leader.readEntries()).endsWith("during");
            assertThat(leader.failure).isNotDone();
        }
    }
}
