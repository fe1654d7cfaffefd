package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fixture's stream is closed, and followed by so many others that it leaves the ledger. */
class StreamArchiveTest extends ReceiptApiFixture {
    private long reportSequence = 100;

    @BeforeEach
    void closeStreams() {
        closeStream(STREAM_ID, reportedSequence);
        var open = new LeaderCommand.OpenStream(
                LEASE_ID, new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 1, "host", "", "", ""));
        for (int count = 0; count < 10_000; count++) {
            closeStream(((CommandResult.Opened) wallet.applyCommand(open)).id(), 0);
        }
    }

    @Test
    void keepsLessThanOneSegmentInSnapshot() {
        LedgerSnapshot.Leases leases =
                wallet.readLedger(LedgerView::captureSnapshot).join().leases();
        assertThat(leases.streamArchive().segmentCount()).isEqualTo(4);
        assertThat(leases.closedStreams())
                .hasSize(10_001 - 4 * 2048)
                .noneMatch(stream -> stream.streamId() == STREAM_ID);
    }

    @Test
    void exportsReconcilesAndPrunesReceiptsOfArchivedStream() throws Exception {
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
        assertReconciled(10_000, 0);
        sendPrune("before=" + getBidTime(10), 200);
        assertReconciled(0, 10_000);
    }

    @Test
    void chargesReceiptsOfArchivedStreamOnceAfterRestore() throws Exception {
        restoreBackup(createBackup());
        restartGateway();
        assertThat(sendPost(FINISH_RESTORE, 200).path("confirmed_micros").asLong())
                .isZero();
        assertReconciled(10_000, 0);
    }

    @Test
    void remembersBackupPositionOfArchivedStreams() {
        var archive =
                wallet.readLedger(LedgerView::captureSnapshot).join().leases().streamArchive();
        assertThat(archive.backupPositions())
                .singleElement()
                .satisfies(log -> assertThat(log.position()).isEqualTo(gateway.backedUpPosition));
    }

    /** The replay position stays 0, so a restore reads the stream's receipts again. */
    private void closeStream(long streamId, long sequence) {
        var range = new StreamRange(streamId, sequence, sequence, new Amounts(), new Amounts(), List.of(), true);
        var progress = new CellProgress(
                ++reportSequence, wallet.epochMillis - 500, 1, gateway.syncedPosition, 0, gateway.backedUpPosition, 0);
        var report = new CellReport(
                LEASE_ID,
                progress,
                CellPhase.SERVING,
                List.of(range),
                new Amounts(),
                new Amounts(),
                new Amounts(),
                0,
                List.of());
        assertThat(wallet.applyCommand(new LeaderCommand.ApplyReport(report, new Amounts())))
                .isInstanceOf(CommandResult.Refilled.class);
    }
}
