package com.saltmarsh.admin;

import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit entries that have left the ledger, as one immutable file per segment. Raft snapshots hold hard links to the
 * files, so a replica rebuilds its archive from its snapshot and log. Thread-safe.
 */
public final class AuditArchive {
    private static final Logger LOG = LoggerFactory.getLogger(AuditArchive.class);
    private static final int FORMAT_VERSION = 1;
    private static final String FILE_PREFIX = "audit-";
    private static final Codec<Row> ROW_CODEC = Codecs.deriveCodec(Row.class);

    /** An audit entry with only the fields that changed. */
    public record Row(long previousVersion, int campaignIndex, String tokenName, long timeMillis, String changesJson) {
        static Row of(AuditEntry entry) {
            // A budget edit needs no decoded campaign.
            String changesJson = entry.definitions().isEmpty()
                    ? "[{\"field\":\"budget_micros\",\"old\":" + entry.previousBudgetMicros() + ",\"new\":"
                            + entry.budgetMicros() + "}]"
                    : CampaignPatch.listChanges(
                                    entry.previousVersion() == 0
                                            ? null
                                            : entry.definitions().getFirst().toCampaign(entry.previousBudgetMicros()),
                                    entry.definitions().getLast().toCampaign(entry.budgetMicros()))
                            .toString();
            return new Row(
                    entry.previousVersion(), entry.campaignIndex(), entry.tokenName(), entry.timeMillis(), changesJson);
        }
    }

    private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();
    private final Path directory;
    private final Executor writeExecutor;
    private final Consumer<Throwable> failureHandler;
    private final NavigableMap<Long, CompletableFuture<Path>> filesByFirstVersion = new ConcurrentSkipListMap<>();

    public AuditArchive(Path directory, Executor writeExecutor, Consumer<Throwable> failureHandler) {
        this.directory = directory;
        this.writeExecutor = writeExecutor;
        this.failureHandler = failureHandler;
    }

    static String formatFileName(long firstVersion) {
        return FILE_PREFIX + firstVersion;
    }

    static long parseFirstVersion(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(FILE_PREFIX.length()));
    }

    /** Moves the full segments out of {@code log}, without waiting for the disk. */
    public void archiveSegments(AuditLog log) {
        for (List<AuditEntry> segment : log.takeFullSegments()) {
            var _ = addFile(
                    segment.getFirst().version(),
                    file -> ChecksummedFile.write(
                            file,
                            FORMAT_VERSION,
                            output -> output.writeList(segment, (entry, _) -> ROW_CODEC.write(Row.of(entry), output))));
        }
    }

    /** Links those of a snapshot's {@code files} that the archive lacks. */
    public void linkFiles(List<Path> files) {
        files.stream()
                .map(source -> addFile(parseFirstVersion(source), file -> Files.createLink(file, source)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Waits for the files of the entries up to {@code lastVersion}, and returns them. */
    public List<Path> listFiles(long lastVersion) {
        return filesByFirstVersion.headMap(lastVersion, true).values().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    /** Returns a function for one thread, from any version of {@code log} to its row. */
    LongFunction<Row> createReader(AuditLog log) {
        return new LongFunction<>() {
            private long firstVersion;
            private List<Row> rows = List.of();

            @Override
            public Row apply(long version) {
                if (version > log.getArchivedCount()) {
                    return Row.of(log.getEntry(version));
                }
                if (version < firstVersion || version >= firstVersion + rows.size()) {
                    var segment = filesByFirstVersion.floorEntry(version);
                    firstVersion = segment.getKey();
                    rows = readRows(segment.getValue().join());
                }
                return rows.get((int) (version - firstVersion));
            }
        };
    }

    /** Reads every file, with {@code pause} after each, and logs the damaged ones. */
    public void scrubFiles(Duration pause) {
        for (Path file : listFiles(Long.MAX_VALUE)) {
            var _ = tryReadRows(file);
            LockSupport.parkNanos(pause.toNanos());
        }
    }

    /** Returns the number of files whose last read failed. */
    public int getDamagedFileCount() {
        return damagedFiles.size();
    }

    /** Returns the rows of {@code file}, or throws an {@link HttpProblem} that names the remedy. */
    List<Row> readRows(Path file) {
        return tryReadRows(file)
                .orElseThrow(() -> new HttpProblem(
                        500,
                        "audit file=%s is damaged on this replica; use another replica, and overwrite the file with its copy"
                                .formatted(file.getFileName())));
    }

    private Optional<List<Row>> tryReadRows(Path file) {
        try {
            List<Row> rows = ChecksummedFile.read(file, FORMAT_VERSION, input -> input.readList(ROW_CODEC.reader()));
            damagedFiles.remove(file);
            return Optional.of(rows);
        } catch (IOException exception) {
            if (damagedFiles.add(file)) {
                LOG.error(
                        "Audit file={} is damaged; overwrite it with another replica's copy: {}",
                        file,
                        exception.toString());
            }
            return Optional.empty();
        }
    }

    private CompletableFuture<Path> addFile(long firstVersion, IOConsumer<Path> creator) {
        return filesByFirstVersion.computeIfAbsent(
                firstVersion,
                _ -> CompletableFuture.supplyAsync(
                                () -> Uncheck.get(() -> replaceFile(firstVersion, creator)), writeExecutor)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                failureHandler.accept(failure);
                            }
                        }));
    }

    private Path replaceFile(long firstVersion, IOConsumer<Path> creator) throws IOException {
        Path file = PrivateFiles.createDirectory(directory).resolve(formatFileName(firstVersion));
        Files.deleteIfExists(file);
        creator.accept(file);
        return file;
    }
}
