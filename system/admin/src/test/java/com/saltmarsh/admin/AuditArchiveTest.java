package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditArchiveTest {
    private static final int CAMPAIGN_COUNT = 500;
    private static final long FIRST_BUDGET_MICROS = 1_000_000;

    @TempDir
    Path directory;

    private final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());
    private LedgerHistory history;

    @BeforeEach
    void createCampaigns() {
        history = createHistory("first");
        putCampaigns(FIRST_BUDGET_MICROS, 1000);
    }

    @Test
    void keepsSnapshotWithinTwiceItsFirstSizeForYearOfBudgetEdits() {
        int firstByteCount = measureSnapshot();
        for (int day = 1; day <= 365; day++) {
            putCampaigns(FIRST_BUDGET_MICROS + day, 1000);
            if (day % 5 == 0) {
                assertThat(measureSnapshot()).isLessThan(2 * firstByteCount);
            }
        }
        assertThat(getLog().getLastVersion() - getLog().getArchivedCount()).isLessThan(8192);
    }

    @Test
    void keepsLessThanOneSegmentOfEditedDefinitions() {
        int firstByteCount = measureSnapshot();
        for (int day = 1; day <= 20; day++) {
            putCampaigns(FIRST_BUDGET_MICROS, 1000 + day);
            assertThat(measureSnapshot()).isLessThan(firstByteCount + (5 << 20));
        }
    }

    @Test
    void readsWholeHistoryFromRestoredBackup() throws IOException {
        editBudgets(40);
        Path backupFile = directory.resolve("backup");
        try (OutputStream output = Files.newOutputStream(backupFile)) {
            new WalletBackup(1, ledger.captureSnapshot(), history.listFiles()).write(output);
        }
        WalletBackup backup = WalletBackup.read(backupFile, Files.createDirectory(directory.resolve("extracted")));
        assertThat(backup.historyFiles()).hasSizeGreaterThan(1);
        LedgerHistory restored = createHistory("restored");
        restored.linkFiles(backup.historyFiles());

        LongFunction<AuditArchive.Row> reader = restored.getAuditArchive()
                .createReader(backup.snapshot().campaigns().auditLog());
        AuditArchive.Row row = reader.apply(getLog().getLastVersion());
        for (int day = 40; day > 0; day--) {
            assertThat(row.changesJson())
                    .isEqualTo(
                            "[{\"field\":\"budget_micros\",\"old\":%d,\"new\":%d}]",
                            FIRST_BUDGET_MICROS + day - 1, FIRST_BUDGET_MICROS + day);
            row = reader.apply(row.previousVersion());
            assertThat(row.campaignIndex()).isEqualTo(CAMPAIGN_COUNT - 1);
        }
        assertThat(row.previousVersion()).isZero();
    }

    @Test
    void reportsDamagedFileUntilItIsOverwritten() throws IOException {
        editBudgets(20);
        Path file = history.listFiles().getFirst();
        byte[] original = Files.readAllBytes(file);
        byte[] flipped = original.clone();
        flipped[flipped.length / 2] ^= 1;
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, original.length - 1), new byte[0])) {
            Files.write(file, damaged);
            assertThat(history.scrubFiles(Duration.ZERO)).isOne();
            assertThatThrownBy(() ->
                            history.getAuditArchive().createReader(getLog()).apply(1))
                    .hasMessageContaining("file=audit-1 is damaged");

            Files.write(file, original);
            assertThat(history.scrubFiles(Duration.ZERO)).isZero();
        }
    }

    @Test
    void keepsRepairedFileWhenStartingFromSnapshotWithDamagedCopy() throws IOException {
        editBudgets(20);
        Path file = history.listFiles().getFirst();
        Path intactCopy = Files.copy(file, directory.resolve("copy"));
        Path snapshotLink = Files.createLink(directory.resolve(file.getFileName()), file);
        Files.write(file, new byte[0]);
        history.reportDamagedFile(file.getFileName().toString());
        assertThat(history.repairFiles(_ -> false)).isOne();
        assertThat(history.repairFiles(damaged -> intactCopy.toFile().renameTo(damaged.toFile())))
                .isZero();

        LedgerHistory restarted = createHistory("first");
        restarted.linkFiles(List.of(snapshotLink));
        assertThat(restarted.scrubFiles(Duration.ZERO)).isZero();
    }

    @Test
    void reportsFileThatSnapshotLacks() {
        history.linkFiles(List.of(directory.resolve("audit-1")));
        assertThat(history.repairFiles(_ -> false)).isOne();
    }

    @Test
    void startsBackupBeforeItVerifiesFilesAndNeverCompletesItWithDamagedOne() throws IOException {
        editBudgets(40);
        Path damagedFile = Files.write(history.listFiles().getLast(), new byte[] {1});
        LedgerSnapshot snapshot = ledger.captureSnapshot();
        var backup = new WalletBackup(1, snapshot, history.listBackupFiles(snapshot));
        Path backupFile = directory.resolve("backup");

        try (OutputStream output = Files.newOutputStream(backupFile)) {
            assertThatThrownBy(() -> backup.write(output))
                    .hasMessageContaining("file=%s is damaged", damagedFile.getFileName());
        }

        assertThatThrownBy(() -> WalletBackup.read(backupFile, directory)).hasMessageContaining("truncated");
        assertThatThrownBy(() -> history.listBackupFiles(snapshot)).hasMessageContaining("is damaged");
    }

    @Test
    void streamsBackupAboveFourGibibytes() throws IOException {
        Path sparseFile = directory.resolve("audit-1");
        int fileBytes = 1 << 18;
        int fileCount = (1 << 14) + 1;
        try (var file = new RandomAccessFile(sparseFile.toFile(), "rw")) {
            file.setLength(fileBytes);
        }
        var output = new ByteArrayOutputStream();

        new WalletBackup(1, LedgerSnapshot.createEmpty(), Collections.nCopies(fileCount, sparseFile)).write(output);

        try (var input = new GZIPInputStream(new ByteArrayInputStream(output.toByteArray()), 1 << 16)) {
            assertThat(input.transferTo(OutputStream.nullOutputStream())).isGreaterThan((long) fileBytes * fileCount);
        }
    }

    /** A start therefore reads only the snapshot, whose size does not grow. Opening the FIFO would block. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void restartsWithoutReadingHistoryFiles() throws Exception {
        Path file =
                Files.createDirectories(directory.resolve("restarted/audit")).resolve("audit-1");
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        LedgerHistory restarted = createHistory("restarted");

        restarted.linkFiles(List.of(Files.createLink(directory.resolve("audit-1"), file)));

        assertThat(restarted.listFiles()).containsExactly(file);
    }

    private LedgerHistory createHistory(String name) {
        return new LedgerHistory(directory.resolve(name), Runnable::run, Assertions::fail);
    }

    private AuditLog getLog() {
        return ledger.getCampaigns().getAuditLog();
    }

    private int measureSnapshot() {
        return LedgerSnapshot.CODEC.encode(ledger.captureSnapshot()).length;
    }

    private void editBudgets(int dayCount) {
        IntStream.rangeClosed(1, dayCount).forEach(day -> putCampaigns(FIRST_BUDGET_MICROS + day, 1000));
    }

    private void putCampaigns(long budgetMicros, long priceMicros) {
        var creative =
                new Creative("c", Creative.Format.BANNER, 1, 1, 0, "", "x".repeat(1000), "acme.example", List.of());
        List<CampaignChange> changes = IntStream.range(0, CAMPAIGN_COUNT)
                .mapToObj(index -> new Campaign(
                        "c" + index,
                        "acme",
                        Campaign.Status.ACTIVE,
                        budgetMicros,
                        priceMicros,
                        priceMicros,
                        null,
                        null,
                        Targeting.ANY,
                        List.of(creative)))
                .map(campaign -> CampaignChange.of(campaign, CampaignChange.ANY_VERSION))
                .toList();
        ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, new PutCampaigns(0, 0, changes, "test", 1));
        history.getAuditArchive().archiveSegments(getLog());
    }
}
