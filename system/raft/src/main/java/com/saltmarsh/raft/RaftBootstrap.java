package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.BootstrapOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;

/** Creates a cluster whose log starts with a snapshot. The vote filter makes the other replicas copy it. */
public final class RaftBootstrap {
    private RaftBootstrap() {}

    /** Like {@link ClusterIdentity#format}, with {@code snapshot} as the state machine's first state. An interrupted call can be repeated. */
    public static ClusterIdentity formatWithSnapshot(
            Path dataDirectory, List<String> replicas, Consumer<WireWriter> snapshot, List<Path> attachedFiles)
            throws IOException, InterruptedException {
        RaftLibraries.loadJRaft();
        Path pendingFile = dataDirectory.resolve(ClusterIdentity.PENDING_FILE_NAME);
        Path identityFile = dataDirectory.resolve(ClusterIdentity.FILE_NAME).toAbsolutePath();
        if (Files.exists(pendingFile) && Files.notExists(identityFile)) {
            FileUtils.deleteDirectory(
                    dataDirectory.resolve(JRaftNode.DIRECTORY_NAME).toFile());
        }
        ClusterIdentity identity = ClusterIdentity.generateIdentity(dataDirectory, replicas);
        identity.storePending(PrivateFiles.createDirectory(dataDirectory));
        Path directory = PrivateFiles.createDirectory(dataDirectory.resolve(JRaftNode.DIRECTORY_NAME));
        var options = new BootstrapOptions();
        options.setGroupId(JRaftNode.GROUP_ID);
        options.setGroupConf(RaftAddresses.toConfiguration(identity.initialMembers()));
        options.setLogUri(Files.createDirectories(directory.resolve("log")).toString());
        options.setRaftMetaUri(
                Files.createDirectories(directory.resolve("meta")).toString());
        options.setSnapshotUri(
                Files.createDirectories(directory.resolve("snapshot")).toString());
        // Index 1 is the configuration. A snapshot beyond it empties the log, so no follower can replay it instead.
        options.setLastLogIndex(2);
        options.setFsm(new com.alipay.sofa.jraft.core.StateMachineAdapter() {
            @Override
            public void onApply(Iterator entries) {
                throw new IllegalStateException("a bootstrap applies no entry");
            }

            @Override
            public void onSnapshotSave(SnapshotWriter writer, Closure done) {
                try {
                    SnapshotFiles.writeSnapshot(writer, new EntrySequence(), snapshot, attachedFiles);
                    done.run(Status.OK());
                } catch (IOException exception) {
                    done.run(new Status(RaftError.EIO, "%s", exception));
                }
            }
        });
        if (!JRaftUtils.bootstrap(options)) {
            throw new IOException(
                    "cannot write the Raft storage in directory=%s; the preceding log lines name the cause"
                            .formatted(directory));
        }
        // JRaft's bootstrap does not sync the snapshot's metadata.
        Path snapshotDirectory =
                SnapshotFiles.listSnapshots(directory.resolve("snapshot")).getLast();
        for (Path path :
                List.of(snapshotDirectory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE), snapshotDirectory, directory)) {
            Utils.fsync(path.toFile());
        }
        Utils.atomicMoveFile(pendingFile.toFile(), identityFile.toFile(), true);
        return identity;
    }
}
