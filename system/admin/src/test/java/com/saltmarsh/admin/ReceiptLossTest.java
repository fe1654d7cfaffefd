package com.saltmarsh.admin;

import static com.saltmarsh.admin.DailySpendAssertions.fetchRows;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.BidderMessage;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.receipt.TestNode;
import java.io.File;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Receipts on nodes that are stopped, or that have lost their disk. */
class ReceiptLossTest extends ReceiptApiFixture {
    private static final String DAILY = "/v1/spend/daily?from=2027-01-01&to=2027-02-01";
    private static final String STATUS = "/v1/receipts:status";

    private JsonNode acceptLoss(Object cutoff) {
        return sendPrune("allow_incomplete=true&before=" + cutoff, 200);
    }

    /** Charges bids 10 and 11, of which the backup has only the later one, and stops the gateway. */
    private void stopGatewayWithOnlyCopy() {
        long position = gateway.appendBids(STREAM_ID, 11, 12);
        waitUntil(() -> gateway.backedUpPosition == position);
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 11);
        reportRange(12, 2000);
        gateway.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1000, 1000})
    void keepsLogWhoseHoldersAreStopped(long cutoffSequence) throws Exception {
        recoverStream(List.of());
        gateway.close();
        backup.close();
        admin.sendGet(DAILY).expectStatus(503);

        acceptLoss(getBidTime(cutoffSequence));
        assertThat(fetchRows(admin, "")).isEmpty();
        admin.sendGet("/v1/receipts").expectStatus(503);

        gateway = startNode("gateway");
        assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
        assertReconciled(10_000, 0);
        runRollup();
        assertReconciled(10_000, 0);
    }

    @Test
    void invoicesReturningBidThatPrecedesReadableOne() throws Exception {
        stopGatewayWithOnlyCopy();
        acceptLoss(getBidTime(1000));

        gateway = startNode("gateway");
        assertReconciled(12_000, 0);
        sendPrune("before=" + getBidTime(1000), 200);
        assertReconciled(0, 12_000);
    }

    @Test
    void refusesInvoiceWhenLossExceedsAcceptedOne() {
        stopGatewayWithOnlyCopy();
        assertThat(acceptLoss("2000-01-01").path("uninvoiced_micros").asLong()).isEqualTo(1000);
        // The readable bids are in the rows now, so only a further bid can go missing.
        backup.close();
        admin.sendGet(DAILY).expectStatus(200);
        reportRange(13, 1000);
        admin.sendGet(DAILY).expectStatus(503);
    }

    @Test
    void acceptsLossOfEmptyDiskAndCountsItsReceiptsIfTheyReturn() throws Exception {
        runRollup();
        stopGatewayWithOnlyCopy();
        Files.move(root.resolve("gateway"), root.resolve("unmounted"));
        gateway = startNode("gateway");

        assertThat(acceptLoss(getBidTime(1000)).path("pruned_count").asLong()).isEqualTo(10);
        assertThat(admin.getJson(STATUS).path("unreachable_records").asLong()).isZero();
        admin.sendGet("/v1/receipts").expectStatus(200);
        assertThat(admin.getJson(RECONCILE).path("reconciled").asBoolean()).isFalse();

        try (var _ = startNode("unmounted")) {
            assertReconciled(2000, 10_000);
        }
    }

    @Test
    void countsRecordsOfOpenLeaseThatNoBackupGets() {
        assertThat(admin.getJson(STATUS).path("under_replicated_records").asLong())
                .isZero();
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 12);
        reportRange(12, 2000);
        assertThat(admin.getJson(STATUS).path("under_replicated_records").asLong())
                .isEqualTo(4);
    }

    /** Charges bids 10 and 11. The ledger does not learn that a second backup has them, so their bidder has dropped them. */
    private TestNode appendBidsWithUnreportedBackup() throws Exception {
        gateway.assignBackups(List.of());
        long position = gateway.appendBids(STREAM_ID, 10, 12);
        reportRange(12, 2000);
        TestNode second = startNode("second");
        gateway.assignBackups(List.of(second.info));
        waitUntil(() -> gateway.backedUpPosition == position);
        recoverStream(List.of());
        return second;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesExportWithoutChargedBidsAfterBackupPosition(boolean isInvoiced) throws Exception {
        try (var _ = appendBidsWithUnreportedBackup()) {
            if (isInvoiced) {
                runRollup();
            }
        }
        gateway.close();

        admin.sendGet("/v1/receipts").expectStatus(503);
        assertThat(admin.getJson(STATUS).path("unreachable_records").asLong()).isEqualTo(4);
        try (var _ = startNode("second")) {
            assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 12));
        }
    }

    @Test
    void keepsRecordsThatTheBackupsStillNeed() {
        long backupPosition = gateway.backedUpPosition;
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 20);
        reportRange(20, 10_000);
        sendPrune("before=" + getBidTime(1000), 200);
        assertThat(wallet.readLedger(LedgerView::getPrunedReceipts)
                        .join()
                        .mapPositionsByLease()
                        .get(LEASE_ID))
                .isLessThanOrEqualTo(backupPosition);
    }

    @Test
    void keepsWrittenOffBidThatReturnsBetweenExportAndPrune() throws Exception {
        gateway.assignBackups(List.of());
        gateway.appendBids(STREAM_ID, 10, 11);
        gateway.close();
        writeOffLease();
        String range = "to=" + getBidTime(1000);
        String query = "before=" + getBidTime(1000);
        String export = fetchExport(range);
        assertThat(export).doesNotContain("bid-2-10");
        gateway = startNode("gateway");
        // The first prune finds the bid before its commit, and the second in its scan.
        sendPrune(query, 409, export);
        sendPrune(query + "&allow_incomplete=true", 409, export);

        assertThat(exportBids(range)).contains("bid-2-10 confirmed");
        sendPrune(query, 200);
    }

    @Test
    @ExpectedToFail("A receipt that is not archived is only on the disks of its hosts")
    void exportsReceiptsWhoseHostsAreAllDestroyed() throws Exception {
        recoverStream(List.of());
        wallet.applyCommand(new AdminCommand.RemoveNode("gateway"));
        wallet.applyCommand(new AdminCommand.RemoveNode("backup"));
        assertThat(exportBids("allow_incomplete=true")).isEqualTo(listConfirmedBids(0, 10));
    }

    @Test
    void acceptsLossOfWholeLog() throws Exception {
        recoverStream(List.of());
        wallet.applyCommand(new AdminCommand.RemoveNode("gateway"));
        wallet.applyCommand(new AdminCommand.RemoveNode("backup"));
        admin.sendGet("/v1/receipts").expectStatus(503);

        acceptLoss("2000-01-01");
        assertThat(exportBids("")).isEmpty();
        assertThat(admin.getJson(STATUS).path("unreachable_records").asLong()).isZero();
    }

    @Test
    void doesNotBlameAcceptedLossOnLaterLogThatWasRecovered() throws Exception {
        recoverStream(List.of());
        wallet.applyCommand(new AdminCommand.RemoveNode("gateway"));
        wallet.applyCommand(new AdminCommand.RemoveNode("backup"));
        acceptLoss("2000-01-01");

        try (TestNode later = startNode("later")) {
            var terms = new LeaseTerms(later.info, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.COMMITTED);
            long leaseId = ((CommandResult.Opened)
                            wallet.applyCommand(new LeaderCommand.OpenLease(terms, wallet.epochMillis)))
                    .id();
            var bidder = new NodeInfo(NodeInfo.Role.BIDDER, "bidder", 2, "host", "", "", "");
            long streamId =
                    ((CommandResult.Opened) wallet.applyCommand(new LeaderCommand.OpenStream(leaseId, bidder))).id();
            wallet.applyCommand(new LeaderCommand.FenceLease(leaseId));
            // The bidder saw positions that no node has, and that hold no charged bid.
            wallet.applyCommand(
                    new LeaderCommand.RecoverStream(new BidderMessage.RecoveryReport(streamId, 2, 5, List.of())));

            admin.sendGet("/v1/receipts").expectStatus(200);
            assertThat(acceptLoss("2000-01-01").path("uninvoiced_micros").asLong())
                    .isEqualTo(10_000);
            assertThat(wallet.readLedger(LedgerView::getDailySpend)
                            .join()
                            .acceptedLoss()
                            .leaseIds())
                    .containsExactly(LEASE_ID);
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = NodeInfo.Role.class,
            names = {"WALLET", "GATEWAY"})
    void requiresThirdCopyWhileThirdHostIsUnreachable(NodeInfo.Role role) throws Exception {
        try (var third = new TestNode(root, "third", role)) {
            if (role == NodeInfo.Role.GATEWAY) {
                openLease(third.info);
            } else {
                wallet.applyCommand(new AdminCommand.RegisterNode(third.info));
            }
        }
        JsonNode status = admin.getJson(STATUS);
        assertThat(status.path("under_replicated_records").asLong()).isEqualTo(gateway.syncedPosition);
        assertThat(status.path("unreachable_nodes"))
                .extracting(JsonNode::asText)
                .containsExactly("third");
    }

    @Test
    void passesStatusForRemovalOfOnlyOneStoppedGateway() throws Exception {
        startNode("third").close();
        assertThat(admin.getJson(STATUS).path("under_replicated_records").asLong())
                .isZero();
        startNode("fourth").close();
        assertThat(admin.getJson(STATUS).path("under_replicated_records").asLong())
                .isEqualTo(gateway.syncedPosition);
    }

    @Test
    void copiesRestoreTablesToFourGatewaysWithThreeWitnesses() throws Exception {
        try (TestNode _ = startNode("second");
                TestNode third = startNode("third")) {
            var terms = new LeaseTerms(
                    third.info, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.COMMITTED, new WitnessPolicy(3, 2));
            wallet.applyCommand(new LeaderCommand.OpenLease(terms, wallet.epochMillis));
            receiptApi.getRestoreRecorder().recordLeases();
            for (String name : List.of("gateway", "backup", "second", "third")) {
                File directory = root.resolve(name + "/receipts").toFile();
                for (String prefix : List.of("campaigns-", "settlements-", "presumed-")) {
                    waitUntil(() -> Stream.of(directory.list()).anyMatch(file -> file.startsWith(prefix)));
                }
            }
        }
    }

    @Test
    void requiresFourthCopyWithThreeWitnesses() throws Exception {
        try (TestNode second = startNode("second");
                TestNode third = startNode("third")) {
            gateway.assignBackups(List.of(backup.info, second.info));
            long position = gateway.appendBids(STREAM_ID, 10, 12);
            waitUntil(() -> gateway.backedUpPosition == position);
            reportRange(12, 2000);
            wallet.applyCommand(new LeaderCommand.OpenLease(
                    new LeaseTerms(
                            third.info,
                            LeaseTerms.Durability.LOCAL,
                            LeaseTerms.GrantMode.COMMITTED,
                            new WitnessPolicy(3, 2)),
                    wallet.epochMillis));
            assertThat(admin.getJson(STATUS).path("under_replicated_records").asLong())
                    .isEqualTo(position);
        }
    }

    @Test
    void refusesPruneIfBidderReportsDuringExport() throws Exception {
        writeOffLease();
        assertThat(exportBids("")).contains("bid-2-9 confirmed");
        recoverStream(
                List.of(new RecoveredReceipt(RecoveredReceipt.Kind.CONFIRMED, TestNode.createReceipt(STREAM_ID, 10))));
        wallet.beforeProposal = _ -> recoverStream(
                List.of(new RecoveredReceipt(RecoveredReceipt.Kind.CONFIRMED, TestNode.createReceipt(STREAM_ID, 11))));
        assertThat(exportBids("")).contains("bid-2-10 confirmed").doesNotContain("bid-2-11 confirmed");
        sendPrune("before=" + getBidTime(11), 200);
        sendPost("/v1/receipts:prune?before=" + getBidTime(12), 409);
    }

    @Test
    void invoicesLogThatWasUnreachableWhenAcceptedLossOfSameAmountReturned() throws Exception {
        recoverStream(List.of());
        gateway.close();
        backup.close();
        acceptLoss("2000-01-01");
        long leaseId = wallet.openCell(10_000);
        try (TestNode other = startNode("other")) {
            other.log.openLog(leaseId);
            long position = other.appendBids(leaseId + 1, 1, 11);
            var range = new CellMessage.StreamRange(
                    leaseId + 1, 1, 11, InMemoryWallet.createAmounts(10_000), new Amounts(), List.of(), false);
            var progress = new CellMessage.CellProgress(2, wallet.epochMillis, 1, position, position, position, 0);
            wallet.applyCommand(new LeaderCommand.ApplyReport(
                    new CellMessage.CellReport(
                            leaseId,
                            progress,
                            CellMessage.CellPhase.SERVING,
                            List.of(range),
                            new Amounts(),
                            new Amounts(),
                            new Amounts(),
                            0,
                            List.of()),
                    new Amounts()));
        }
        gateway = startNode("gateway");
        acceptLoss("2000-01-01");
        try (var _ = startNode("other")) {
            assertReconciled(20_000, 0);
        }
    }
}
