package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** All that has left the ledger's heap: old audit entries, and the daily spend of past days. Thread-safe. */
public final class LedgerHistory {
    private final HistoryFiles<AuditArchive.Row> auditFiles;
    private final HistoryFiles<DailyRow> daySegments;

    public LedgerHistory(Path dataDirectory, Executor writeExecutor, Consumer<Throwable> failureHandler) {
        auditFiles = new HistoryFiles<>(
                dataDirectory.resolve("audit"),
                Codecs.deriveCodec(AuditArchive.Row.class),
                writeExecutor,
                failureHandler);
        daySegments = new HistoryFiles<>(
                dataDirectory.resolve("spend"),
                new Codec<>(DailyRow::write, DailyRow::read),
                writeExecutor,
                failureHandler);
    }

    public AuditArchive getAuditArchive() {
        return new AuditArchive(auditFiles);
    }

    /** Stores what {@code command}, which {@code ledger} has just applied, moves out of it. */
    public void onCommandApplied(Ledger ledger, Command command, CommandResult result) {
        if (command instanceof AdminCommand.StoreDaySegment(var rows)
                && result instanceof CommandResult.Opened(long segmentId)) {
            daySegments.writeRows(segmentId, rows, Function.identity());
        } else if (command instanceof AdminCommand) {
            getAuditArchive().archiveSegments(ledger.getCampaigns().getAuditLog());
        }
    }

    List<DailyRow> readDaySegment(long segmentId) {
        return daySegments.readRows(segmentId);
    }

    /** Links those of a snapshot's {@code files} that are missing. */
    public void linkFiles(List<Path> files) {
        auditFiles.linkFiles(files);
        daySegments.linkFiles(files);
    }

    /** Waits for all files, and returns them. */
    public List<Path> listFiles() {
        return Stream.of(auditFiles, daySegments)
                .flatMap(files -> files.listFiles(Long.MAX_VALUE).stream())
                .toList();
    }

    /** Returns the files that {@code snapshot} needs. A backup's own checksum would hide damage, so they are verified. */
    List<Path> listBackupFiles(LedgerSnapshot snapshot) {
        return Stream.concat(
                        auditFiles
                                .listVerifiedFiles(
                                        snapshot.campaigns().auditLog().getArchivedCount())
                                .stream(),
                        daySegments.listVerifiedFiles(snapshot.dailySpend().lastSegmentId()).stream())
                .toList();
    }

    /** Reads every file, with {@code pause} after each, and returns the number of damaged ones. */
    public int scrubFiles(Duration pause) {
        return auditFiles.scrubFiles(pause) + daySegments.scrubFiles(pause);
    }
}
