package com.saltmarsh.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates JRaft's storage, which times each write, and tells the {@link RestartRecorder} of each change. JRaft acknowledges or
 * counts a change only after the storage call has returned. A snapshot needs no record: its entries are committed.
 */
final class RecordingStorageFactory extends DefaultJRaftServiceFactory {
    private final RestartRecorder recorder;
    private final AttachedFileCopier fileCopier;
    private final BooleanSupplier canVoteForSelf;
    private final WriteTimer logTimer = new WriteTimer();
    private final WriteTimer voteTimer = new WriteTimer();

    RecordingStorageFactory(RestartRecorder recorder, AttachedFileCopier fileCopier, BooleanSupplier canVoteForSelf) {
        this.canVoteForSelf = canVoteForSelf;
        this.recorder = recorder;
        this.fileCopier = fileCopier;
    }

    boolean isLogStalled() {
        return logTimer.isStalled();
    }

    /** JRaft holds its lock while it stores a vote, so every call of the node then blocks. */
    boolean isVoteStalled() {
        return voteTimer.isStalled();
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return new VerifyingSnapshotStorage(options, fileCopier);
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new RocksDBLogStorage(uri, options) {
            // JRaft reads and decodes this entry for each request and heartbeat, only to get its term.
            private volatile @Nullable LogEntry lastEntry;

            @Override
            public @Nullable LogEntry getEntry(long index) {
                LogEntry cached = lastEntry;
                return cached != null && cached.getId().getIndex() == index && index >= getFirstLogIndex()
                        ? cached
                        : super.getEntry(index);
            }

            @Override
            public int appendEntries(List<LogEntry> entries) {
                return logTimer.timeWrite(() -> {
                    int appendedCount = super.appendEntries(entries);
                    if (appendedCount > 0) {
                        for (LogEntry entry : entries.subList(0, appendedCount)) {
                            if (entry.getPeers() != null) {
                                recorder.recordMembers(
                                        entry.getId().getIndex(),
                                        RaftAddresses.fromPeerIds(entry.getPeers()),
                                        RaftAddresses.fromPeerIds(
                                                Objects.requireNonNullElse(entry.getOldPeers(), List.of())));
                            }
                        }
                        lastEntry = entries.get(appendedCount - 1);
                        var lastId = lastEntry.getId();
                        recorder.recordLastLogId(new LogId(lastId.getTerm(), lastId.getIndex()));
                    }
                    return appendedCount;
                });
            }

            @Override
            public boolean truncatePrefix(long firstIndexKept) {
                return logTimer.timeWrite(() -> super.truncatePrefix(firstIndexKept));
            }

            @Override
            public boolean truncateSuffix(long lastIndexKept) {
                recordLastIndex(lastIndexKept);
                return logTimer.timeWrite(() -> super.truncateSuffix(lastIndexKept));
            }

            @Override
            public boolean reset(long nextLogIndex) {
                recordLastIndex(nextLogIndex - 1);
                return logTimer.timeWrite(() -> super.reset(nextLogIndex));
            }

            // An entry that the log lacks is in the snapshot, and its term is then not compared.
            private void recordLastIndex(long index) {
                lastEntry = null;
                LogEntry entry = getEntry(index);
                recorder.recordLastLogId(
                        new LogId(entry == null ? 0 : entry.getId().getTerm(), index));
            }
        };
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return new VoteStorage(Path.of(uri), recorder, voteTimer, canVoteForSelf);
    }
}
