package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.wire.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbered, immutable files of rows that have left the ledger. Raft snapshots hold hard links to the files, so a replica
 * rebuilds them from its snapshot and log. Thread-safe.
 */
final class HistoryFiles<R> {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);

    private final Path directory;
    private final String filePrefix;
    /** The codec of each format version, from version 1. Files are written in the last one. */
    private final List<Codec<R>> rowCodecs;

    private final Executor writeExecutor;
    private final Consumer<Throwable> failureHandler;
    private final NavigableMap<Long, CompletableFuture<Path>> filesByNumber = new ConcurrentSkipListMap<>();
    private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();

    /** The name of {@code directory} starts the name of each file. */
    HistoryFiles(Path directory, List<Codec<R>> rowCodecs, Executor writeExecutor, Consumer<Throwable> failureHandler) {
        this.directory = directory;
        this.filePrefix = directory.getFileName() + "-";
        this.rowCodecs = rowCodecs;
        this.writeExecutor = writeExecutor;
        this.failureHandler = failureHandler;
    }

    /** Writes the file with {@code number} unless it exists, without waiting for the disk. */
    <T> void writeRows(long number, List<T> values, Function<T, R> rowFactory) {
        var _ = addFile(
                number,
                file -> ChecksummedFile.write(
                        file,
                        rowCodecs.size(),
                        output -> output.writeList(
                                values, (value, _) -> rowCodecs.getLast().write(rowFactory.apply(value), output))));
    }

    /** Links those of a snapshot's {@code files} that belong here and are missing. */
    void linkFiles(List<Path> files) {
        files.stream()
                .filter(source -> source.getFileName().toString().startsWith(filePrefix))
                .map(source -> addFile(parseNumber(source.getFileName().toString()), file -> linkFile(file, source)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Keeps an existing {@code file} if {@code source} is damaged, because a repair may have followed the snapshot. */
    private void linkFile(Path file, Path source) throws IOException {
        if (Files.notExists(source)) {
            markDamaged(file, "the snapshot lacks it");
        } else if (Files.notExists(file) || (!Files.isSameFile(file, source) && ChecksummedFile.isIntact(source))) {
            Files.deleteIfExists(file);
            Files.createLink(file, source);
        }
    }

    /** Returns the file {@code name} if it belongs here and has been written. */
    Optional<Path> findFile(String name) {
        return Optional.of(name)
                .filter(_ -> name.startsWith(filePrefix))
                .map(_ -> filesByNumber.get(parseNumber(name)))
                .filter(CompletableFuture::isDone)
                .map(CompletableFuture::join);
    }

    /** Schedules the repair of the file {@code name}, if it belongs here. */
    void reportDamagedFile(String name) {
        if (name.startsWith(filePrefix)) {
            markDamaged(directory.resolve(filePrefix + parseNumber(name)), "it failed the verification of a copy");
        }
    }

    /** Passes each damaged file to {@code repairer}, and returns the number of those that remain damaged. */
    int repairFiles(Predicate<Path> repairer) {
        for (Path file : damagedFiles) {
            if (findFile(file.getFileName().toString()).isPresent()
                    && tryReadRows(file).isEmpty()
                    && repairer.test(file)) {
                var _ = tryReadRows(file);
            }
        }
        return damagedFiles.size();
    }

    /** Waits for the files up to {@code lastNumber}, and returns them. */
    List<Path> listFiles(long lastNumber) {
        return filesByNumber.headMap(lastNumber, true).values().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    /** Like {@link #listFiles}, and throws an {@link HttpProblem} if one is known to be damaged and is not yet repaired. */
    List<Path> listUndamagedFiles(long lastNumber) {
        List<Path> files = listFiles(lastNumber);
        files.stream().filter(damagedFiles::contains).forEach(this::readRows);
        return files;
    }

    /** Throws an {@link HttpProblem} if {@code file} belongs here and is damaged. */
    void verifyFile(Path file) {
        if (file.startsWith(directory) && !ChecksummedFile.isIntact(file)) {
            var _ = readRows(file);
        }
    }

    /** Returns the highest file number that is at most {@code number}. */
    long findFloorNumber(long number) {
        return filesByNumber.floorKey(number);
    }

    /** Returns the rows of a file, or throws an {@link HttpProblem} that names the remedy. */
    List<R> readRows(long number) {
        return readRows(Objects.requireNonNull(filesByNumber.get(number)).join());
    }

    private List<R> readRows(Path file) {
        return tryReadRows(file)
                .orElseThrow(() -> new HttpProblem(
                        500,
                        "file=%s is damaged on this replica; use another replica until this one has copied the file from it"
                                .formatted(file.getFileName())));
    }

    /** Reads every file, with {@code pause} after each, and returns the number of damaged ones. */
    int scrubFiles(Duration pause) {
        for (Path file : listFiles(Long.MAX_VALUE)) {
            var _ = tryReadRows(file);
            LockSupport.parkNanos(pause.toNanos());
        }
        return damagedFiles.size();
    }

    private Optional<List<R>> tryReadRows(Path file) {
        try {
            List<R> rows = ChecksummedFile.readAnyVersion(file, (version, input) -> {
                if (version < 1 || version > rowCodecs.size()) {
                    throw new IOException("file=%s has formatVersion=%d, expected 1 to %d"
                            .formatted(file, version, rowCodecs.size()));
                }
                return input.readList(rowCodecs.get(version - 1).reader());
            });
            damagedFiles.remove(file);
            return Optional.of(rows);
        } catch (IOException exception) {
            markDamaged(file, exception.toString());
            return Optional.empty();
        }
    }

    private void markDamaged(Path file, String reason) {
        if (damagedFiles.add(file)) {
            LOG.error("History file={} is damaged, and needs another replica's copy: {}", file, reason);
        }
    }

    private long parseNumber(String name) {
        return Long.parseLong(name.substring(filePrefix.length()));
    }

    private CompletableFuture<Path> addFile(long number, IOConsumer<Path> creator) {
        return filesByNumber.computeIfAbsent(
                number,
                _ -> CompletableFuture.supplyAsync(() -> Uncheck.get(() -> replaceFile(number, creator)), writeExecutor)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                failureHandler.accept(failure);
                            }
                        }));
    }

    private Path replaceFile(long number, IOConsumer<Path> creator) throws IOException {
        Path file = PrivateFiles.createDirectory(directory).resolve(filePrefix + number);
        creator.accept(file);
        return file;
    }
}
