package com.saltmarsh.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.saltmarsh.raft.RestartRecord.Vote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the snapshot, the log and the vote before JRaft opens them, because JRaft overlooks damage in each. */
final class StorageVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(StorageVerifier.class);
    /** The term and vote of releases before 0.3.0. */
    private static final String JRAFT_VOTE_FILE = "raft_meta";

    private record StoredSnapshot(LogId id, boolean isTermVerified) {}

    /** The terms of the entry at the snapshot's index and of the last entry, and the last index, each 0 if the log lacks it. */
    private record LogTerms(long snapshotTerm, long lastTerm, long lastIndex) {}

    private StorageVerifier() {}

    /**
     * Throws a {@link DamagedFileException} for a damaged snapshot or log. A lost vote, or a lost end of the log if {@code
     * hasPeers}, makes this an old disk, which the vote filter handles. Returns the last stored index.
     */
    static long verifyStorage(Path raftDirectory, boolean hasPeers) throws IOException {
        List<Path> snapshots = SnapshotFiles.listSnapshots(raftDirectory.resolve("snapshot"));
        StoredSnapshot snapshot =
                snapshots.isEmpty() ? new StoredSnapshot(new LogId(0, 0), true) : verifySnapshot(snapshots.getLast());
        long snapshotTerm = snapshot.id().term();
        LogTerms logTerms = verifyLog(raftDirectory.resolve("log"), snapshot.id(), hasPeers);
        Path voteDirectory = raftDirectory.resolve("meta");
        Vote vote = readVote(voteDirectory);
        if (!snapshot.isTermVerified()
                && (logTerms.snapshotTerm() == 0
                        ? snapshotTerm > Math.max(1, vote.term())
                        : snapshotTerm != logTerms.snapshotTerm())) {
            throw new DamagedFileException(
                    snapshots.getLast(), "term=%d contradicts the log or the vote".formatted(snapshotTerm));
        }
        recoverVote(voteDirectory, vote, Math.max(snapshotTerm, logTerms.lastTerm()));
        return Math.max(snapshot.id().index(), logTerms.lastIndex());
    }

    private static StoredSnapshot verifySnapshot(Path directory) throws IOException {
        Path metaFile = directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
        var table = (LocalSnapshotPbMeta) readJRaftFile(metaFile, LocalSnapshotPbMeta.getDefaultInstance());
        var snapshotId =
                new LogId(table.getMeta().getLastIncludedTerm(), table.getMeta().getLastIncludedIndex());
        if (snapshotId.index() != SnapshotFiles.parseIndex(directory)) {
            throw new DamagedFileException(
                    metaFile, "index=%d differs from the directory's name".formatted(snapshotId.index()));
        }
        Set<String> fileNames = table.getFilesList().stream()
                .map(LocalSnapshotPbMeta.File::getName)
                .collect(Collectors.toSet());
        return SnapshotFiles.readSnapshot(
                directory,
                table.getMeta(),
                fileNames,
                (header, _) -> new StoredSnapshot(snapshotId, header.isMetaVerified()));
    }

    private static LogTerms verifyLog(Path directory, LogId snapshotId, boolean hasPeers) throws IOException {
        if (Files.notExists(directory.resolve("CURRENT"))) {
            return new LogTerms(0, 0, 0);
        }
        if (!hasPeers) {
            for (var file : FileUtils.listFiles(directory.toFile(), new String[] {"log"}, false)) {
                WriteAheadLogVerifier.verifyFile(file.toPath());
            }
        }
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (var options = new DBOptions();
                var familyOptions = new ColumnFamilyOptions();
                var listingOptions = new org.rocksdb.Options()) {
            List<ColumnFamilyDescriptor> families = Stream.concat(
                            Stream.of(RocksDB.DEFAULT_COLUMN_FAMILY),
                            RocksDB.listColumnFamilies(listingOptions, directory.toString()).stream()
                                    .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)))
                    .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                    .toList();
            try (RocksDB database = RocksDB.openReadOnly(options, directory.toString(), families, handles)) {
                // JRaft takes an iterator that stops at a damaged block for the end of the entries or configurations.
                database.verifyChecksum();
                verifyContinuity(directory, database, handles.getLast(), snapshotId);
                try (RocksIterator entries = database.newIterator()) {
                    entries.seekToLast();
                    byte[] snapshotKey = ByteBuffer.allocate(Long.BYTES)
                            .putLong(snapshotId.index())
                            .array();
                    return new LogTerms(
                            decodeTerm(database.get(snapshotKey)),
                            decodeTerm(entries.isValid() ? entries.value() : null),
                            entries.isValid() ? ByteBuffer.wrap(entries.key()).getLong() : 0);
                }
            }
        } catch (RocksDBException exception) {
            throw exception.getStatus() != null && exception.getStatus().getCode() == Status.Code.Corruption
                    ? new DamagedFileException(directory, exception)
                    : new IOException(
                            "cannot read the Raft log in directory=%s: %s".formatted(directory, exception), exception);
        }
    }

    private static void verifyContinuity(
            Path directory, RocksDB database, ColumnFamilyHandle configurations, LogId snapshotId)
            throws RocksDBException, DamagedFileException {
        byte[] firstIndex = database.get(configurations, RocksDBLogStorage.FIRST_LOG_IDX_KEY);
        if (firstIndex != null && ByteBuffer.wrap(firstIndex).getLong() > snapshotId.index() + 1) {
            throw new DamagedFileException(
                    directory, "the entries after snapshotIndex=%d are missing".formatted(snapshotId.index()));
        }
    }

    private static long decodeTerm(byte @Nullable [] entry) {
        return entry == null
                ? 0
                : LogEntryV2CodecFactory.getInstance()
                        .decoder()
                        .decode(entry)
                        .getId()
                        .getTerm();
    }

    /** A damaged vote counts as a missing one. */
    private static Vote readVote(Path directory) throws IOException {
        Path jraftFile = directory.resolve(JRAFT_VOTE_FILE);
        try {
            return Files.exists(jraftFile) ? readJRaftVote(jraftFile) : VoteStorage.readVote(directory);
        } catch (DamagedFileException exception) {
            LOG.error("This replica has lost its vote: {}", exception.getMessage());
            Files.deleteIfExists(directory.resolve(VoteStorage.FILE_NAME));
            return new Vote(0, "");
        }
    }

    /** Converts JRaft's file, and raises the term of a lost vote to {@code lastTerm}, so that the log's terms never decrease. */
    private static void recoverVote(Path directory, Vote vote, long lastTerm) throws IOException {
        Path jraftFile = directory.resolve(JRAFT_VOTE_FILE);
        if (vote.term() < lastTerm) {
            VoteStorage.writeVote(Files.createDirectories(directory), new Vote(lastTerm, ""));
        } else if (Files.exists(jraftFile)) {
            VoteStorage.writeVote(directory, vote);
        }
        if (Files.deleteIfExists(jraftFile)) {
            Utils.fsync(directory.toFile());
        }
    }

    private static Vote readJRaftVote(Path file) throws IOException {
        var meta = (StablePBMeta) readJRaftFile(file, StablePBMeta.getDefaultInstance());
        PeerId candidate = PeerId.parsePeer(meta.getVotedfor());
        if (candidate == null) {
            throw new DamagedFileException(file, "candidate=%s is not an address".formatted(meta.getVotedfor()));
        }
        return new Vote(meta.getTerm(), candidate.isEmpty() ? "" : candidate.toString());
    }

    /** Reads a type name and a message, each after its length. JRaft's own reader would allocate a damaged length. */
    private static Message readJRaftFile(Path file, Message prototype) throws IOException {
        byte[] name = prototype.getDescriptorForType().getFullName().getBytes(UTF_8);
        var header = ByteBuffer.allocate(name.length + 2 * Integer.BYTES);
        try {
            byte[] content = Files.readAllBytes(file);
            header.putInt(name.length).put(name).putInt(content.length - header.capacity());
            if (!Arrays.equals(header.array(), Arrays.copyOf(content, header.capacity()))) {
                throw new DamagedFileException(file, "its header has another type name or length");
            }
            return prototype
                    .getParserForType()
                    .parseFrom(Arrays.copyOfRange(content, header.capacity(), content.length));
        } catch (NoSuchFileException | InvalidProtocolBufferException exception) {
            throw new DamagedFileException(file, exception);
        }
    }
}
