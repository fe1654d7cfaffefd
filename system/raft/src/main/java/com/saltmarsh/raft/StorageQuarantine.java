package com.saltmarsh.raft;

import com.alipay.sofa.jraft.util.Utils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/**
 * Holds a damaged Raft directory while its replica copies the state from the leader. The replica must not vote meanwhile,
 * also after a restart, or a majority of damaged replicas would elect a leader that lacks commits.
 */
final class StorageQuarantine {
    private final Path dataDirectory;
    private final Path damagedDirectory;

    StorageQuarantine(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        this.damagedDirectory = dataDirectory.resolve(JRaftNode.DIRECTORY_NAME + ".damaged");
    }

    boolean isActive() {
        return Files.exists(damagedDirectory);
    }

    /** Moves the Raft directory aside. An earlier one that has not been replaced yet has more data, and stays. */
    void isolateStorage() throws IOException {
        Path directory = dataDirectory.resolve(JRaftNode.DIRECTORY_NAME);
        if (isActive()) {
            retireDirectory(directory);
        } else {
            Files.move(directory, damagedDirectory);
            Utils.fsync(dataDirectory.toFile());
        }
    }

    /** Ends the quarantine, and keeps the damaged files for the operator. */
    synchronized void releaseStorage() throws IOException {
        if (isActive()) {
            retireDirectory(damagedDirectory);
        }
    }

    private void retireDirectory(Path directory) throws IOException {
        Path target = dataDirectory.resolve(JRaftNode.DIRECTORY_NAME + ".replaced");
        FileUtils.deleteDirectory(target.toFile());
        Files.move(directory, target);
        Utils.fsync(dataDirectory.toFile());
    }
}
