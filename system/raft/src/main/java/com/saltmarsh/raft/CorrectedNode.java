package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotExecutorImpl;
import com.google.protobuf.Message;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;

/** JRaft's node, with corrections for changes of the members, and with accessors for fields that 1.4.1 keeps private. */
final class CorrectedNode extends NodeImpl {
    private static final Field CURRENT_TERM = findField(NodeImpl.class, "currTerm");
    private static final Field CONFIGURATION = findField(NodeImpl.class, "conf");
    private static final Field LOG_MANAGER = findField(NodeImpl.class, "logManager");
    private static final Field BALLOT_BOX = findField(NodeImpl.class, "ballotBox");
    private static final Field CHANGE_CONTEXT = findField(NodeImpl.class, "confCtx");
    private static final Field CHANGE_STAGE = findField(CHANGE_CONTEXT.getType(), "stage");
    private static final Field SNAPSHOT_EXECUTOR = findField(NodeImpl.class, "snapshotExecutor");
    private static final Field SNAPSHOT_LOG_MANAGER = findField(SnapshotExecutorImpl.class, "logManager");
    private static final Field COMMITTED_INDEX = findField(BallotBox.class, "lastCommittedIndex");

    CorrectedNode(String groupId, PeerId serverId) {
        super(groupId, serverId);
    }

    /** JRaft takes the whole log for committed if the last configuration has one member, even halfway through that change. */
    @Override
    public boolean init(NodeOptions options) {
        if (!super.init(options)) {
            return false;
        }
        writeLock.lock();
        try {
            if (!getConfiguration().listPeers().equals(Set.of(getServerId()))) {
                COMMITTED_INDEX.setLong(readField(BALLOT_BOX), getLastAppliedLogIndex());
            }
            return true;
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot write field=" + COMMITTED_INDEX, exception);
        } finally {
            writeLock.unlock();
        }
    }

    /**
     * JRaft confirms a read with a majority of only the new members, and counts the leader as one of them. So a leader
     * refuses reads until its configuration is final and committed.
     */
    @Override
    public void handleReadIndexRequest(ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> done) {
        readLock.lock();
        try {
            ConfigurationEntry configuration = getConfiguration();
            if (isLeader(false)
                    && !(configuration.isStable()
                            && configuration.contains(getServerId())
                            && configuration.getId().getIndex() <= getLastCommittedIndex())) {
                done.run(new Status(RaftError.EBUSY, "the leader's configuration is not committed"));
            } else {
                super.handleReadIndexRequest(request, done);
            }
        } finally {
            readLock.unlock();
        }
    }

    /**
     * JRaft refuses a candidate that its own configuration lacks, although that can be outdated. A pre-vote is not
     * stored, so the request is passed on under a member's id, and the term, lease and log decide.
     */
    @Override
    public Message handlePreVoteRequest(RequestVoteRequest request) {
        String memberId = getCurrentConf().getPeers().getFirst().toString();
        return super.handlePreVoteRequest(
                request.toBuilder().setServerId(memberId).build());
    }

    /**
     * JRaft makes no candidate of a replica that has the entry that removes it. If that entry has reached no new member, they need
     * this replica's vote, which their shorter logs cannot get. While a new member is one of {@code laggingPeers}, such a replica
     * therefore uses the joint configuration before that entry, whose quorums include those of the new members. As the leader,
     * it then repeats the change.
     */
    void updateRemovedCandidacy(List<PeerId> laggingPeers) {
        writeLock.lock();
        try {
            ConfigurationEntry last = getLogManager().getConfiguration(Long.MAX_VALUE);
            if (isLeader(false) || last.isEmpty() || last.contains(getServerId())) {
                return;
            }
            long entryIndex = last.getId().getIndex();
            boolean mayBeUncommitted = last.isStable() && entryIndex > getLastAppliedLogIndex();
            ConfigurationEntry previous =
                    mayBeUncommitted && laggingPeers.stream().anyMatch(last::contains)
                            ? getLogManager().getConfiguration(entryIndex - 1)
                            : last;
            CONFIGURATION.set(this, !previous.isStable() && previous.contains(getServerId()) ? previous : last);
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot write field=" + CONFIGURATION, exception);
        } finally {
            writeLock.unlock();
        }
    }

    /**
     * JRaft refuses a transfer during a change of the members. A change whose added replicas still copy the log has no entry
     * yet, so this ends it first, as the end of the term would.
     */
    Status abortAdditionAndTransfer(PeerId target) {
        writeLock.lock();
        try {
            Object changeContext = readField(CHANGE_CONTEXT);
            if (((Enum<?>) CHANGE_STAGE.get(changeContext)).name().equals("STAGE_CATCHING_UP")) {
                Method reset = changeContext.getClass().getDeclaredMethod("reset");
                reset.setAccessible(true);
                reset.invoke(changeContext);
            }
            return transferLeadershipTo(target);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot reset field=" + CHANGE_CONTEXT, exception);
        } finally {
            writeLock.unlock();
        }
    }

    JRaftNode.State readState() {
        readLock.lock();
        try {
            // Unsynced entries count, because a leader replicates an entry before its own disk has it.
            var lastLogId = getLogManager().getLastLogId(false);
            return new JRaftNode.State(
                    (Long) readField(CURRENT_TERM),
                    new LogId(lastLogId.getTerm(), lastLogId.getIndex()),
                    isLeader(false),
                    RaftAddresses.fromPeerIds(getConfiguration().listPeers()));
        } finally {
            readLock.unlock();
        }
    }

    LogManager getLogManager() {
        return (LogManager) readField(LOG_MANAGER);
    }

    /** Replaces the log that is told of each snapshot. */
    void setSnapshotLogManager(LogManager log) {
        try {
            SNAPSHOT_LOG_MANAGER.set(readField(SNAPSHOT_EXECUTOR), log);
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot write field=" + SNAPSHOT_LOG_MANAGER, exception);
        }
    }

    private ConfigurationEntry getConfiguration() {
        return (ConfigurationEntry) readField(CONFIGURATION);
    }

    private Object readField(Field field) {
        try {
            return field.get(this);
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot read field=" + field, exception);
        }
    }

    private static Field findField(Class<?> type, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException exception) {
            throw new LinkageError("%s has no field=%s; JRaft 1.4.1 is required".formatted(type, name), exception);
        }
    }
}
