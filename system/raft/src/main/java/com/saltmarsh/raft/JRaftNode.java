package com.saltmarsh.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.Utils;
import com.saltmarsh.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Configures a JRaft node, and translates between its types and this package's. */
final class JRaftNode {
    static final String DIRECTORY_NAME = "raft";
    static final String GROUP_ID = "wallet";
    /** The size of a batch of entries or of a piece of a snapshot. It occupies a link of 4 MB/s for 4 ms. */
    static final int MAX_REQUEST_BYTES = 16 << 10;

    /** The entries that an added replica may lack when it becomes a member. */
    private static final int MAX_CATCH_UP_MARGIN = 1_000;

    record State(long term, LogId lastLogId, boolean isLeader, List<String> members) {
        static final State EMPTY = new State(0, new LogId(0, 0), false, List.of());
    }

    private final CorrectedNode node;
    private final LogRetainer logRetainer;

    /** Opens the log and restores the last snapshot, which blocks until it is queued for the state machine. */
    JRaftNode(RaftConfig config, List<String> initialMembers, NodeOptions options) throws IOException {
        Path directory = PrivateFiles.createDirectory(config.dataDirectory().resolve(DIRECTORY_NAME));
        options.setLogUri(Files.createDirectories(directory.resolve("log")).toString());
        options.setRaftMetaUri(
                Files.createDirectories(directory.resolve("meta")).toString());
        options.setSnapshotUri(
                Files.createDirectories(directory.resolve("snapshot")).toString());
        Utils.fsync(directory.toFile());
        Utils.fsync(config.dataDirectory().toFile());
        options.setInitialConf(RaftAddresses.toConfiguration(initialMembers));
        applySettings(config, options);
        PeerId peerId = RaftAddresses.toPeerId(config.address());
        NodeManager.getInstance().addAddress(peerId.getEndpoint());
        node = new CorrectedNode(GROUP_ID, peerId);
        if (!node.init(options)) {
            throw new IOException("cannot open the Raft storage in directory=%s; the preceding log lines name the cause"
                    .formatted(directory));
        }
        logRetainer = new LogRetainer(node.getLogManager(), Duration.ofSeconds(config.snapshotIntervalSeconds()));
        node.setSnapshotLogManager(logRetainer.createProxy());
    }

    /** The measurements behind these values are in {@code journal/raft-library.md}. */
    private static void applySettings(RaftConfig config, NodeOptions options) {
        options.setElectionTimeoutMs(config.electionTimeoutMillis());
        options.setSnapshotIntervalSecs(config.snapshotIntervalSeconds());
        options.setFilterBeforeCopyRemote(true);
        options.setRpcDefaultTimeout(2_000);
        // A download starts again after this timeout, and its duration grows with the history. Heartbeats detect a dead
        // peer.
        options.setRpcInstallSnapshotTimeout(Math.toIntExact(TimeUnit.HOURS.toMillis(6)));
        options.setRpcProcessorThreadPoolSize(6);
        options.setTimerPoolSize(2);
        // Each unshared timer is a hashed wheel whose thread wakes every millisecond.
        options.setSharedElectionTimer(true);
        options.setSharedVoteTimer(true);
        options.setSharedStepDownTimer(true);
        options.setSharedSnapshotTimer(true);
        RaftOptions raftOptions = options.getRaftOptions();
        // By default the term and vote are not synced, so a power loss would allow a second vote in one term.
        raftOptions.setSyncMeta(true);
        // Lease reads would be unsafe, because the leader's lease outlasts the election timeout.
        raftOptions.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        raftOptions.setMaxElectionDelayMs(config.electionTimeoutMillis() * 3 / 5);
        raftOptions.setElectionHeartbeatFactor(5);
        raftOptions.setMaxAppendBufferSize(4 << 20);
        raftOptions.setMaxLogsInMemoryBytes(256L << 20);
        raftOptions.setOpenStatistics(false);
        // JRaft reads a follower's whole window, by default 128 MB, under a lock for which reads and then commits wait.
        raftOptions.setMaxReplicatorInflightMsgs(64);
        raftOptions.setMaxEntriesSize(CatchUpPacer.MAX_ENTRIES_PER_REQUEST);
        raftOptions.setMaxBodySize(MAX_REQUEST_BYTES);
        raftOptions.setMaxByteCountPerRpc(MAX_REQUEST_BYTES);
    }

    NodeImpl implementation() {
        return node;
    }

    State readState() {
        return node.readState();
    }

    /** See {@link CorrectedNode#updateRemovedCandidacy}. */
    void updateRemovedCandidacy(List<String> laggingPeers) {
        node.updateRemovedCandidacy(
                laggingPeers.stream().map(RaftAddresses::toPeerId).toList());
    }

    /** Returns whether the log holds {@code logId}, or the snapshot covers its index. */
    boolean containsEntry(LogId logId) {
        LogManager log = node.getLogManager();
        return logId.index() < log.getFirstLogIndex()
                || (logId.index() <= log.getLastLogIndex() && log.getTerm(logId.index()) == logId.term());
    }

    /** Returns whether this replica leads, or transfers the leadership. Does not block. */
    boolean isLeaderOrTransferring() {
        return switch (node.getNodeState()) {
            case STATE_LEADER, STATE_TRANSFERRING -> true;
            default -> false;
        };
    }

    /** Writes a snapshot, unless the last one has every applied entry. */
    CompletableFuture<Void> writeSnapshot() {
        var result = new CompletableFuture<Void>();
        node.snapshot(status -> completeFuture(result, status));
        return result;
    }

    /** Like {@link #writeSnapshot}, but the log keeps as many entries as with periodic snapshots alone. */
    CompletableFuture<Void> writeIntermediateSnapshot() {
        logRetainer.setRetaining(true);
        return writeSnapshot().whenComplete((_, _) -> logRetainer.setRetaining(false));
    }

    /** Does not block. */
    void submitTask(Task task) {
        try {
            node.apply(task);
        } catch (IllegalStateException shuttingDown) {
            // JRaft has also failed the task's closure.
        }
    }

    /** Completes once all earlier commits have been passed to the state machine. Does not block or time out. */
    CompletableFuture<Void> requestReadIndex() {
        var result = new CompletableFuture<Void>();
        var closure = new ReadIndexClosure(-1) {
            @Override
            public void run(Status status, long index, byte[] context) {
                completeFuture(result, status);
            }
        };
        try {
            node.readIndex(new byte[0], closure);
        } catch (IllegalStateException shuttingDown) {
            result.completeExceptionally(shuttingDown);
        }
        return result;
    }

    /** Ends {@code term}, unless it is over, with a vote request for the next term that cannot be granted. */
    void stepDown(long term) {
        // JRaft refuses entries during a leadership transfer, and a higher term would abort that transfer.
        if (!node.isLeader(true)) {
            return;
        }
        String peerId = node.getServerId().toString();
        node.handleRequestVoteRequest(RequestVoteRequest.newBuilder()
                .setGroupId(GROUP_ID)
                .setServerId(peerId)
                .setPeerId(peerId)
                .setTerm(term + 1)
                .setLastLogTerm(0)
                .setLastLogIndex(0)
                .setPreVote(false)
                .build());
    }

    /** Changes the members by joint consensus, after the added ones have caught up. */
    CompletableFuture<Void> changeMembers(List<String> added, List<String> removed, List<String> aliveReplicas) {
        Configuration configuration = node.getCurrentConf();
        for (String address : removed) {
            if (!configuration.removePeer(RaftAddresses.toPeerId(address))) {
                throw new RaftRequestException(
                        RaftError.EINVAL, "replica=%s is not in members=%s".formatted(address, node.getCurrentConf()));
            }
        }
        added.stream()
                .map(RaftAddresses::toPeerId)
                .filter(peerId -> !configuration.contains(peerId))
                .forEach(configuration::addPeer);
        // JRaft verifies that added members are alive, but not that a majority of all new members is.
        long aliveCount = RaftAddresses.fromPeerIds(configuration.getPeers()).stream()
                .filter(aliveReplicas::contains)
                .count();
        if (aliveCount * 2 <= configuration.size()) {
            throw new RaftRequestException(
                    RaftError.EINVAL,
                    "members=[%s] would have no majority: aliveCount=%d, which omits replicas that have not caught up"
                            .formatted(configuration, aliveCount));
        }
        // With a fixed margin, an empty replica would count as caught up while the log is short, as after a restore.
        node.getOptions().setCatchupMargin(Math.clamp(node.getLastLogIndex() / 10, 0, MAX_CATCH_UP_MARGIN));
        var result = new CompletableFuture<Void>();
        node.changePeers(configuration, status -> completeFuture(result, status));
        return result;
    }

    /** Returns the followers that have answered this leader within its lease, or all of them just after an election. */
    List<String> listAliveFollowers() {
        return RaftAddresses.fromPeerIds(node.listAlivePeers().stream()
                .filter(peer -> !peer.equals(node.getServerId()))
                .toList());
    }

    /** Starts a transfer to {@code target}. */
    void transferLeadership(String target) {
        requireSuccess(node.transferLeadershipTo(RaftAddresses.toPeerId(target)));
    }

    /** Like {@link #transferLeadership}, but first ends an addition whose replicas have not caught up. */
    void abortAdditionAndTransfer(String target) {
        requireSuccess(node.abortAdditionAndTransfer(RaftAddresses.toPeerId(target)));
    }

    private static void requireSuccess(Status status) {
        if (!status.isOk()) {
            throw new RaftRequestException(status);
        }
    }

    void shutDown() throws InterruptedException {
        node.shutdown();
        node.join();
    }

    static void completeFuture(CompletableFuture<Void> future, Status status) {
        if (status.isOk()) {
            future.complete(null);
        } else {
            future.completeExceptionally(new RaftRequestException(status));
        }
    }
}
