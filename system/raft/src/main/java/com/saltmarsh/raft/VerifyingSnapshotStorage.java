package com.saltmarsh.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** JRaft's snapshot storage, which verifies a downloaded snapshot before that replaces the last one. */
final class VerifyingSnapshotStorage extends LocalSnapshotStorage {
    /** Tells the leader that it must write another snapshot. */
    static final RaftError DAMAGED_SNAPSHOT_ERROR = RaftError.ESTATEMACHINE;

    private static final Logger LOG = LoggerFactory.getLogger(VerifyingSnapshotStorage.class);

    private final Path temporaryDirectory;
    private final RaftOptions raftOptions;
    private final AttachedFileCopier fileCopier;
    /** The download that owns the temporary directory. JRaft does not wait for the thread of a canceled one. */
    private @Nullable LocalSnapshotCopier currentCopier;

    VerifyingSnapshotStorage(NodeOptions options, AttachedFileCopier fileCopier) {
        super(
                options.getSnapshotUri(),
                Path.of(options.getSnapshotUri(), "temp").toString(),
                options.getRaftOptions());
        this.temporaryDirectory = Path.of(options.getSnapshotUri(), "temp");
        this.raftOptions = options.getRaftOptions();
        this.fileCopier = fileCopier;
    }

    @Override
    public synchronized @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        currentCopier = (LocalSnapshotCopier) super.startToCopyFrom(uri, options);
        return currentCopier;
    }

    /** JRaft passes {@code fromEmpty} for a local snapshot, and not for a download. */
    @Override
    public synchronized @Nullable SnapshotWriter create(boolean fromEmpty) {
        // The files of an interrupted download are unverified, so a download also starts in an empty directory.
        SnapshotWriter writer = super.create(true);
        if (fromEmpty) {
            currentCopier = null;
            return writer;
        }
        return writer == null || currentCopier == null ? null : new DownloadWriter(currentCopier);
    }

    private final class DownloadWriter extends LocalSnapshotWriter {
        private final LocalSnapshotCopier copier;
        /** Null while JRaft links the files that the last snapshot has, which precedes the downloads. */
        private @Nullable SnapshotMeta meta;

        private boolean isComplete;

        DownloadWriter(LocalSnapshotCopier copier) {
            super(temporaryDirectory.toString(), VerifyingSnapshotStorage.this, raftOptions);
            this.copier = copier;
        }

        @Override
        public boolean saveMeta(SnapshotMeta newMeta) {
            meta = newMeta;
            return super.saveMeta(newMeta);
        }

        @Override
        public boolean addFile(String name, Message fileMeta) {
            synchronized (VerifyingSnapshotStorage.this) {
                if (meta != null && copier.isOk() && !name.equals(SnapshotFiles.STATE_FILE)) {
                    fileCopier.verifyDownload(temporaryDirectory.resolve(name));
                }
            }
            return super.addFile(name, fileMeta);
        }

        /** JRaft would rewrite the list of all files after each one, only to resume an interrupted download. */
        @Override
        public boolean sync() throws IOException {
            return !isComplete || super.sync();
        }

        /** JRaft ignores a failure of this method and loads the previous snapshot, unless the copier has an error. */
        @Override
        @SuppressWarnings("ReferenceEquality") // A copier's equals compares only its status.
        public void close() {
            synchronized (VerifyingSnapshotStorage.this) {
                if (copier != currentCopier) {
                    return;
                }
                try {
                    if (isOk()) {
                        verifyState();
                    }
                    super.close();
                } catch (IOException exception) {
                    if (copier.isOk()) {
                        copier.setError(RaftError.EIO, "cannot store the downloaded snapshot: %s", exception);
                    }
                }
            }
        }

        private void verifyState() throws IOException {
            try {
                isComplete = SnapshotFiles.readSnapshot(
                        temporaryDirectory, Objects.requireNonNull(meta), listFiles(), (_, _) -> true);
            } catch (DamagedFileException exception) {
                LOG.error("Refusing the leader's snapshot: {}", exception.getMessage());
                setError(DAMAGED_SNAPSHOT_ERROR, "the downloaded snapshot is damaged");
                copier.setError(getCode(), getErrorMsg());
            }
        }
    }
}
