package com.saltmarsh.cli;

import com.saltmarsh.node.NativeLibraries;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.TimeoutOptions;
import com.saltmarsh.node.wallet.WalletNode;
import com.saltmarsh.os.FileDescriptors;
import com.saltmarsh.os.TemporaryDirectory;
import com.saltmarsh.protocol.wallet.WalletReplica;
import com.saltmarsh.raft.RaftConfig;
import com.saltmarsh.raft.RaftLibraries;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one wallet replica. Its subcommands administer the group of replicas. */
@Command(
        name = "wallet",
        description = "Run a wallet replica in the foreground, or administer the replicas.",
        footerHeading = "%nExample (format one replica, once; then run all three):%n",
        footer = {
            "  export SALTMARSH_REPLICAS=127.0.0.1:7402,127.0.0.1:7405,127.0.0.1:7408",
            "  saltmarsh wallet format --data-dir wallet-0 --secrets-dir secrets",
            "  saltmarsh wallet --name wallet-0 --data-dir wallet-0 --secrets-dir secrets \\",
            "    --http-port 7400 --peer-port 7401 --raft-port 7402"
        },
        subcommands = {
            ReplicaCommands.Format.class,
            ReplicaCommands.Status.class,
            ReplicaCommands.ChangeReplicas.class,
            ReplicaCommands.TransferLeadership.class,
            ReplicaCommands.OverrideVoteFilter.class,
            UpgradeCommands.Status.class,
            UpgradeCommands.Finalize.class,
            PricerCommands.Show.class,
            PricerCommands.Select.class,
            TimeCommands.Show.class,
            TimeCommands.Correct.class,
            BackupCommands.Backup.class,
            BackupCommands.Restore.class,
            BackupCommands.FinishRestore.class
        })
final class WalletCommand implements NodeStartCommand {
    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private ReplicaCommands.ReplicasOption replicas;

    @Mixin
    private TimeoutOptions timeoutOptions;

    @Mixin
    private ArchiveOptions archiveOptions;

    @Option(
            names = "--raft-port",
            required = true,
            paramLabel = "PORT",
            description = "The port on which other replicas connect. --replicas must list it with --advertise-host.")
    private int raftPort;

    @Option(
            names = "--election-timeout-ms",
            paramLabel = "MS",
            defaultValue = "250",
            description = "The leader's silence after which a replica starts an election. Default: ${DEFAULT-VALUE}.")
    private int electionTimeoutMillis;

    @Option(
            names = "--snapshot-interval-seconds",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "The longest interval of ledger snapshots, which bound the log. Default: ${DEFAULT-VALUE}.")
    private int snapshotIntervalSeconds;

    @Option(
            names = "--follower-grant-cells",
            paramLabel = "N",
            defaultValue = "" + WalletReplica.MIN_DELEGATED_CELL_COUNT,
            description =
                    "The number of gateways from which followers answer most grant requests. Give all replicas the same. Default: ${DEFAULT-VALUE}.")
    private int minDelegatedCellCount;

    @Option(
            names = "--runtime-dir",
            paramLabel = "DIR",
            defaultValue = "/dev/shm",
            description = "A tmpfs that outlives this process. A record there lets a restarted replica rejoin "
                    + "while another is down. Default: ${DEFAULT-VALUE}.")
    private Path runtimeDirectory;

    @Override
    public void validateOptions() throws IOException {
        nodeOptions.validateWithCertificate();
        if (minDelegatedCellCount < 1) {
            throw new IllegalArgumentException(
                    "--follower-grant-cells=%d must be at least 1".formatted(minDelegatedCellCount));
        }
        var _ = timeoutOptions.toTimeouts();
        var _ = archiveOptions.createConfig();
        var _ = createRaftConfig();
    }

    private RaftConfig createRaftConfig() {
        return new RaftConfig(
                nodeOptions.getName(),
                new Address(nodeOptions.getAdvertiseHost(), raftPort).toString(),
                nodeOptions.getAdvertisedPeerAddress().toString(),
                replicas.listAddresses(),
                nodeOptions.getDataDirectory().toAbsolutePath(),
                electionTimeoutMillis,
                snapshotIntervalSeconds,
                runtimeDirectory);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        TemporaryDirectory.requireExecutable();
        NativeLibraries.startLoading();
        RaftLibraries.startLoading();
        FileDescriptors.growTable();
        ArchiveConfig archive = archiveOptions.createConfig();
        NodeProcess process = NodeProcess.start(nodeOptions, /* offersHttp2= */ false);
        var raftConfig = createRaftConfig();
        WalletNode node =
                WalletNode.start(process, raftConfig, timeoutOptions.toTimeouts(), archive, minDelegatedCellCount);
        process.drainOnSigterm(node::drain);
        process.finishStart();
        process.awaitExit();
        return 0;
    }
}
