package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.ClosedStreamTable;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All that has left the ledger's heap: old audit entries, closed streams, and the daily spend of past days. Thread-safe. */
public final class LedgerHistory {
    private final HistoryFiles<AuditArchive.Row> auditFiles;
    private final HistoryFiles<DailyRow> daySegments;
    private final HistoryFiles<ClosedStream> streamSegments;

    public LedgerHistory(Path dataDirectory, Executor writeExecutor, Consumer<Throwable> failureHandler) {
        auditFiles = new HistoryFiles<>(
                dataDirectory.resolve("audit"),
                List.of(Codecs.deriveCodec(AuditArchive.Row.class)),
                writeExecutor,
                failureHandler);
        streamSegments = new HistoryFiles<>(
                dataDirectory.resolve("streams"),
                List.of(Codecs.deriveCodec(ClosedStream.class)),
                writeExecutor,
                failureHandler);
        daySegments = new HistoryFiles<>(
                dataDirectory.resolve("spend"),
                List.of(
                        new Codec<>(DailyRow::write, input -> DailyRow.read(input, /* hasChangeCount= */ false)),
                        new Codec<>(DailyRow::write, DailyRow::read)),
                writeExecutor,
                failureHandler);
    }

    public AuditArchive getAuditArchive() {
        return new AuditArchive(auditFiles);
    }

    /** Stores what {@code command}, which {@code ledger} has just applied, moves out of it. */
    public void onCommandApplied(LedgerView ledger, Command command, CommandResult result) {
        if (command instanceof AdminCommand.StoreDaySegment(var rows)
                && result instanceof CommandResult.Opened(long segmentId)) {
            daySegments.writeRows(segmentId, rows, Function.identity());
        } else if (command instanceof AdminCommand) {
            getAuditArchive().archiveSegments(ledger.getCampaigns().getAuditLog());
        }
        ClosedStreamTable streams = ledger.getLeaseTable().getClosedStreamTable();
        List<ClosedStream> segment = streams.takeFullSegment();
        if (!segment.isEmpty()) {
            streamSegments.writeRows(streams.getArchive().segmentCount(), segment, Function.identity());
        }
    }

    /** Adds the archived streams to {@code ledger}, a private copy, for a scan of receipts. Returns {@code ledger}. */
    Ledger addArchivedStreams(Ledger ledger) {
        ClosedStreamTable streams = ledger.getLeaseTable().getClosedStreamTable();
        for (long number = 1; number <= streams.getArchive().segmentCount(); number++) {
            streams.putStreams(streamSegments.readRows(number));
        }
        return ledger;
    }

    /**
     * Returns the cluster id of {@code ledger}, a private copy, or 0 if it has none. Releases before 0.3.0 drew no id, so their
     * cluster has the time of its first audit entry, which its backups have too.
     */
    long findClusterId(LedgerView ledger) {
        ClusterHistory history = ledger.getClusterHistory();
        AuditLog auditLog = ledger.getCampaigns().getAuditLog();
        return history.clusterId() != 0 || history.isComplete() || auditLog.getLastVersion() == 0
                ? history.clusterId()
                : getAuditArchive().createReader(auditLog).apply(1).timeMillis();
    }

    List<DailyRow> readDaySegment(long segmentId) {
        return daySegments.readRows(segmentId);
    }

    /** Links those of a snapshot's {@code files} that are missing. */
    public void linkFiles(List<Path> files) {
        streamKinds().forEach(kind -> kind.linkFiles(files));
    }

    /** Waits for all files, and returns them. */
    public List<Path> listFiles() {
        return streamKinds()
                .flatMap(files -> files.listFiles(Long.MAX_VALUE).stream())
                .toList();
    }

    /**
     * Returns the files that {@code snapshot} needs. A backup's own checksum would hide damage, so the list verifies each file
     * on access. Verifying all of them first would delay the response past the caller's timeout.
     */
    List<Path> listBackupFiles(LedgerSnapshot snapshot) {
        List<Path> files = Stream.of(
                        auditFiles.listUndamagedFiles(
                                snapshot.campaigns().auditLog().getArchivedCount()),
                        daySegments.listUndamagedFiles(snapshot.dailySpend().lastSegmentId()),
                        streamSegments.listUndamagedFiles(
                                snapshot.leases().streamArchive().segmentCount()))
                .flatMap(List::stream)
                .toList();
        return new AbstractList<>() {
            @Override
            public Path get(int index) {
                streamKinds().forEach(kind -> kind.verifyFile(files.get(index)));
                return files.get(index);
            }

            @Override
            public int size() {
                return files.size();
            }
        };
    }

    /** Reads every file, with {@code pause} after each, and returns the number of damaged ones. */
    public int scrubFiles(Duration pause) {
        return streamKinds().mapToInt(kind -> kind.scrubFiles(pause)).sum();
    }

    public Optional<Path> findFile(String name) {
        return streamKinds().flatMap(kind -> kind.findFile(name).stream()).findFirst();
    }

    public void reportDamagedFile(String name) {
        streamKinds().forEach(kind -> kind.reportDamagedFile(name));
    }

    /** Passes each file that is known to be damaged to {@code repairer}, and returns the number of those that remain so. */
    public int repairFiles(Predicate<Path> repairer) {
        return streamKinds().mapToInt(kind -> kind.repairFiles(repairer)).sum();
    }

    private Stream<HistoryFiles<?>> streamKinds() {
        return Stream.of(auditFiles, daySegments, streamSegments);
    }
}
