package com.saltmarsh.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import java.util.List;

/**
 * Creates JRaft's default storage, which also tells the {@link RestartRecorder} of each change. JRaft acknowledges or
 * counts a change only after the storage call has returned. A snapshot needs no record: its entries are committed.
 */
final class RecordingStorageFactory extends DefaultJRaftServiceFactory {
    private final RestartRecorder recorder;

    RecordingStorageFactory(RestartRecorder recorder) {
        this.recorder = recorder;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new RocksDBLogStorage(uri, options) {
            @Override
            public int appendEntries(List<LogEntry> entries) {
                int appendedCount = super.appendEntries(entries);
                if (appendedCount > 0) {
                    var lastId = entries.get(appendedCount - 1).getId();
                    recorder.recordLastLogId(new LogId(lastId.getTerm(), lastId.getIndex()));
                }
                return appendedCount;
            }

            @Override
            public boolean truncateSuffix(long lastIndexKept) {
                recordLastIndex(lastIndexKept);
                return super.truncateSuffix(lastIndexKept);
            }

            @Override
            public boolean reset(long nextLogIndex) {
                recordLastIndex(nextLogIndex - 1);
                return super.reset(nextLogIndex);
            }

            // An entry that the log lacks is in the snapshot, and its term is then not compared.
            private void recordLastIndex(long index) {
                LogEntry entry = getEntry(index);
                recorder.recordLastLogId(
                        new LogId(entry == null ? 0 : entry.getId().getTerm(), index));
            }
        };
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return new LocalRaftMetaStorage(uri, options) {
            @Override
            public boolean init(RaftMetaStorageOptions storageOptions) {
                return recordIfStored(super.init(storageOptions));
            }

            @Override
            public boolean setTerm(long term) {
                return recordIfStored(super.setTerm(term));
            }

            @Override
            public boolean setVotedFor(PeerId candidate) {
                return recordIfStored(super.setVotedFor(candidate));
            }

            @Override
            public boolean setTermAndVotedFor(long term, PeerId candidate) {
                return recordIfStored(super.setTermAndVotedFor(term, candidate));
            }

            private boolean recordIfStored(boolean isStored) {
                if (isStored) {
                    PeerId candidate = getVotedFor();
                    recorder.recordVote(
                            new RestartRecord.Vote(getTerm(), candidate.isEmpty() ? "" : candidate.toString()));
                }
                return isStored;
            }
        };
    }
}
