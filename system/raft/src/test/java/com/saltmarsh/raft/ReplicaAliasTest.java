package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An address that leads to a replica which advertises another one. */
class ReplicaAliasTest {
    @TempDir
    Path directory;

    @Test
    void probeFindsReplicaBehindAliasAndCountsItOnce() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            String address = group.awaitLeader().address;
            String alias = address.replace("127.0.0.1", "localhost");

            for (List<String> seeds : List.of(List.of(alias), List.of(alias, address))) {
                assertThat(group.client.probeReplicas(seeds))
                        .extracting(ReplicaStatus::address)
                        .containsExactly(address);
            }
            assertThat(group.client.requestStatuses(List.of(alias))).isEmpty();
        }
    }

    @Test
    void overridesNoOtherReplicaThanTheNamedOne() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            String address = group.awaitLeader().address;

            assertThatThrownBy(() -> group.client.overrideVoteFilter(address.replace("127.0.0.1", "localhost")))
                    .hasMessageContaining("advertises address=" + address);
        }
    }
}
