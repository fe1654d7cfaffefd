package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftWarmUpTest {
    @Test
    void transfersTheLeadershipAndDeletesItsFiles(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory.resolve("secrets"));
        Path groupDirectory = directory.resolve("group");
        Files.createDirectories(groupDirectory.resolve("replica-0"));
        Files.writeString(groupDirectory.resolve("replica-0/raft"), "left by a crash");

        long lastTerm =
                RaftWarmUp.runGroup(ClusterTls.load(directory.resolve("secrets")), groupDirectory, TestGroup.TIMEOUT);

        assertThat(lastTerm).isGreaterThan(RaftWarmUp.TRANSFER_COUNT);
        assertThat(groupDirectory).doesNotExist();
    }
}
