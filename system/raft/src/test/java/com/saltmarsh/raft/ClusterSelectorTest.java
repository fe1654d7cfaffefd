package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.raft.TestGroup.Member;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSelectorTest {
    private static final List<String> MEMBERS = List.of("a:1", "b:1", "c:1");
    private static final ReplicaStatus FIRST = createStatus("a:1", 7, 2, MEMBERS);
    private static final ReplicaStatus SECOND = createStatus("b:1", 7, 1, MEMBERS);

    @Test
    void selectsMajorityOverNewerLogOfAnotherCluster() {
        var statuses = List.of(FIRST, SECOND, createStatus("c:1", 8, 99, List.of("c:1", "d:1", "e:1")));
        assertThat(ClusterSelector.findNewestStatus(statuses)).contains(FIRST);
        assertThat(ClusterSelector.listMembers(statuses)).isEqualTo(MEMBERS);
    }

    @Test
    void selectsOnlyClusterWithoutMajority() {
        assertThat(ClusterSelector.findNewestStatus(List.of(SECOND))).contains(SECOND);
    }

    @Test
    void selectsNoClusterInTie() {
        for (List<String> foreignMembers : List.of(MEMBERS, List.of("c:1"))) {
            ReplicaStatus foreign = createStatus("c:1", 8, 99, foreignMembers);
            assertThat(ClusterSelector.findNewestStatus(List.of(FIRST, foreign, foreign)))
                    .isEmpty();
        }
    }

    @Test
    void ignoresLeaderOfAnotherCluster(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member foreign = group.members.get(2);
            group.members.forEach(Member::stop);
            foreign.wipeDisk();
            ClusterIdentity.format(foreign.dataDirectory, List.of(foreign.address));
            foreign.start(List.of(foreign.address));
            foreign.readEntries();
            for (Member member : group.members.subList(0, 2)) {
                member.electionTimeoutMillis = 3_600_000;
                member.start();
            }
            assertThatThrownBy(() -> group.client.findLeader(group.listAddresses()))
                    .hasMessageContaining("no reachable leader");
        }
    }

    private static ReplicaStatus createStatus(String address, long clusterId, long term, List<String> members) {
        return new ReplicaStatus(
                address,
                "",
                "",
                new ClusterIdentity(clusterId, members),
                term,
                new LogId(term, 1),
                false,
                members,
                0,
                List.of());
    }
}
