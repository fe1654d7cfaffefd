package com.saltmarsh.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOBiFunction;

/**
 * The format of a snapshot's directory: JRaft's metadata, the state file, and links to the attached files.
 *
 * <p>JRaft's metadata has no checksum. From version 2 the state file repeats its index, term, members and file names.
 */
final class SnapshotFiles {
    static final String STATE_FILE = "state";
    private static final int FORMAT_VERSION = 2;

    /** Without {@code isMetaVerified}, the metadata's index, term and members have not been compared with anything. */
    record Header(boolean isMetaVerified, EntrySequence sequence) {}

    private SnapshotFiles() {}

    static void writeSnapshot(
            SnapshotWriter writer, EntrySequence sequence, Consumer<WireWriter> stateWriter, List<Path> attachedFiles)
            throws IOException {
        Path directory = Path.of(writer.getPath());
        for (Path file : attachedFiles) {
            String name = file.getFileName().toString();
            Path link = directory.resolve(name);
            try {
                Files.createLink(link, file);
            } catch (NoSuchFileException _) {
                // The name stays in the snapshot in any case, so that its readers look for a peer's copy.
                var _ = tryLinkIntactCopy(Objects.requireNonNull(directory.getParent()), name, link);
            }
            // A follower downloads only the files whose name and checksum its last snapshot lacks.
            writer.addFile(name, LocalFileMeta.newBuilder().setChecksum(name).build());
        }
        writer.addFile(STATE_FILE);
        // This also syncs the directory, and with it the links.
        ChecksummedFile.write(directory.resolve(STATE_FILE), FORMAT_VERSION, output -> {
            output.writeBytes(writer.getCurrentMeta().toByteArray());
            output.writeList(List.copyOf(writer.listFiles()), (name, _) -> output.writeString(name));
            sequence.write(output);
            stateWriter.accept(output);
        });
    }

    /** Verifies the state file, and {@code meta} and {@code fileNames} against it, before it calls {@code stateReader}. */
    static <T> T readSnapshot(
            Path directory, SnapshotMeta meta, Set<String> fileNames, IOBiFunction<Header, WireReader, T> stateReader)
            throws IOException {
        Path stateFile = directory.resolve(STATE_FILE);
        if (Files.notExists(stateFile)) {
            throw new DamagedFileException(stateFile, "it is missing");
        }
        return ChecksummedFile.readAnyVersion(stateFile, (version, input) -> {
            boolean isConsistent = switch (version) {
                case 1 -> matchesDirectory(directory, fileNames);
                case FORMAT_VERSION ->
                    meta.equals(SnapshotMeta.parseFrom(input.readBytes()))
                            && fileNames.equals(Set.copyOf(input.readList(WireReader::readString)));
                default ->
                    throw new IOException("file=%s has formatVersion=%d, expected at most %d"
                            .formatted(stateFile, version, FORMAT_VERSION));
            };
            if (!isConsistent) {
                throw new DamagedFileException(
                        directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE),
                        "index=%d, term=%d, members=%s or the file names are not those of the snapshot"
                                .formatted(
                                        meta.getLastIncludedIndex(), meta.getLastIncludedTerm(), meta.getPeersList()));
            }
            return stateReader.apply(new Header(version > 1, EntrySequence.read(input)), input);
        });
    }

    /** Returns the directories of the complete snapshots under {@code rootDirectory}, the newest last. */
    static List<Path> listSnapshots(Path rootDirectory) throws IOException {
        if (Files.notExists(rootDirectory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(rootDirectory)) {
            return paths.filter(path -> path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
                    .sorted(Comparator.comparingLong(SnapshotFiles::parseIndex))
                    .toList();
        }
    }

    static long parseIndex(Path directory) {
        return Long.parseLong(directory.getFileName().toString().substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()));
    }

    /** Creates {@code link} if a snapshot under {@code rootDirectory} has an intact attached file {@code name}. */
    static boolean tryLinkIntactCopy(Path rootDirectory, String name, Path link) throws IOException {
        for (Path directory : listSnapshots(rootDirectory)) {
            try {
                if (ChecksummedFile.isIntact(directory.resolve(name))) {
                    Files.createLink(link, directory.resolve(name));
                    return true;
                }
            } catch (NoSuchFileException _) {
                // A newer snapshot has replaced this one.
            }
        }
        return false;
    }

    /** In version 1 only the directory's listing repeats the file names. */
    private static boolean matchesDirectory(Path directory, Set<String> fileNames) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .allMatch(name -> fileNames.contains(name) || name.startsWith(Snapshot.JRAFT_SNAPSHOT_META_FILE));
        }
    }
}
