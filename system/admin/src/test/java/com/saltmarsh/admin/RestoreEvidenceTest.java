package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.receipt.storage.Membership;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore must find every log since its backup, and only logs of that backup's history. */
class RestoreEvidenceTest extends RestoreFixture {
    @Test
    void refusesRestoreWithoutLogOfRemovedGateway() throws Exception {
        byte[] bytes = createBackup();
        try (var added = new TestNode(root, "added", NodeInfo.Role.GATEWAY)) {
            sendBid(added, 0);
        }
        removeNode("added");
        restartFromBackup(bytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("original log of lease_id=3");
    }

    @Test
    void admitsNewGatewayOnlyAfterEarlierOneHasStoredItsName() throws Exception {
        gateway.close();
        backup.close();
        try (var added = new TestNode(root, "added", NodeInfo.Role.GATEWAY)) {
            openLease(added.info);
            publishMembership();
            assertThat(copyLedger().getClusterHistory().unadmittedNames()).containsExactly("added");

            gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
            openLease();
            publishMembership();
            assertThat(copyLedger().getClusterHistory().unadmittedNames()).isEmpty();
            added.node.awaitAdmission(added.info);
        }
    }

    @Test
    void asksForConfirmationIfGatewayHasLostItsDisk() throws Exception {
        byte[] bytes = createBackup();
        gateway.close();
        PathUtils.deleteDirectory(root.resolve("gateway"));
        restartFromBackup(bytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("confirm_gateways=backup,gateway");
        sendPost(FINISH_RESTORE + "?confirm_gateways=gateway,backup,other", 409);
        sendPost(FINISH_RESTORE + "?confirm_gateways=gateway,backup", 200);
    }

    @Test
    void asksForConfirmationIfClusterHasHadOneGateway() throws Exception {
        deleteMemberships(gateway);
        wallet.restoreSnapshot(LedgerSnapshot.createEmpty());
        openLease();
        publishMembership();
        restartFromBackup(createBackup());
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("confirm_gateways=gateway");
        sendPost(FINISH_RESTORE + "?confirm_gateways=gateway", 200);
    }

    @Test
    void refusesBackupInWhichReceiptNamesAnotherCampaign() throws Exception {
        byte[] older = createBackup();
        createUnrecordedCampaign("alpha");
        byte[] newer = createBackup();
        restartFromBackup(older);
        sendPost(FINISH_RESTORE, 200);
        createUnrecordedCampaign("beta");
        sendBid(gateway, 1);

        restartFromBackup(newer);
        assertThat(sendPost(FINISH_RESTORE + "?allow_incomplete=true", 409).toString())
                .contains("lacked campaign alpha");
        restartFromBackup(older);
        assertThat(sendPost(FINISH_RESTORE + "?allow_incomplete=true", 200).required("problems"))
                .singleElement()
                .asString()
                .contains("campaign changes up to version=2");
        assertReconciled(11_000, 0);
    }

    @Test
    void acceptsNewerBackupIfOnlySharedCampaignsHaveBid() throws Exception {
        byte[] older = createBackup();
        createUnrecordedCampaign("alpha");
        byte[] newer = createBackup();
        restartFromBackup(older);
        sendPost(FINISH_RESTORE, 200);
        sendBid(gateway, 0);
        restartFromBackup(newer);
        sendPost(FINISH_RESTORE, 200);
        sendBid(gateway, 1);

        restartFromBackup(newer);
        sendPost(FINISH_RESTORE, 200);
        assertThat(getSpentMicros("sale")).isEqualTo(11_000);
        assertThat(getSpentMicros("alpha")).isEqualTo(1000);
    }

    @Test
    void asksForConfirmationOnDataOfEarlierRelease() throws Exception {
        restartFromBackupOfEarlierRelease();
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("repeat every pause");
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("confirm_gateways=backup,gateway");
    }

    @Test
    void asksToRepeatPauseThatOnlyEarlierReleaseHasApplied() throws Exception {
        // Releases before 0.3.0 copied no change to the gateways. The API would wait for that copy.
        startClusterOfEarlierRelease();
        createCampaignWithoutCopy();
        byte[] bytes = createBackup();
        applyChangeWithoutCopy(AdminCommand.CampaignChange.ofStatus("sale", Campaign.Status.PAUSED));
        assertThat(admin.getJson("/v1/campaigns/sale").required("status").asText())
                .isEqualTo("paused");

        restartFromBackup(bytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("repeat every pause");
        sendPost(FINISH_RESTORE + "?confirm_gateways=backup,gateway", 200);
        assertThat(admin.getJson("/v1/campaigns/sale").required("status").asText())
                .isEqualTo("active");
    }

    @Test
    void refusesLogThatFollowsRestoreByEarlierRelease() throws Exception {
        gateway.log.openLog(1_800_000_001);
        gateway.appendBids(1_800_000_002, 0, 1);
        restartFromBackupOfEarlierRelease();
        assertThat(sendPost(FINISH_RESTORE + "?confirm_gateways=backup,gateway", 409)
                        .toString())
                .contains("an earlier release has restored");
    }

    @Test
    void refusesBackupOfEarlierReleaseInClusterThatItNeverRan() throws Exception {
        startLedgerOfEarlierRelease();
        restartFromBackup(createBackup());
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("another cluster");
    }

    private void startLedgerOfEarlierRelease() {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        ledger.applyCommand(1, 1, 2, new AdminCommand.RegisterNode(backup.info));
        wallet.restoreSnapshot(ledger.captureSnapshot());
    }

    private void restartFromBackupOfEarlierRelease() throws Exception {
        startClusterOfEarlierRelease();
        restartFromBackup(createBackup());
    }

    private void startClusterOfEarlierRelease() throws IOException {
        startLedgerOfEarlierRelease();
        for (TestNode node : List.of(gateway, backup)) {
            wallet.applyCommand(new AdminCommand.RegisterNode(node.info));
            deleteMemberships(node);
        }
    }

    /** An earlier release copied no campaign to the gateways. */
    private void createCampaignWithoutCopy() {
        applyChangeWithoutCopy(AdminCommand.CampaignChange.of(
                CampaignJson.parse(ApiCaller.formatCampaign("sale", "news.example", 30_000, 1000)), 0));
    }

    private void applyChangeWithoutCopy(AdminCommand.CampaignChange change) {
        wallet.applyCommand(new AdminCommand.PutCampaigns(0, 0, List.of(change), "finance", wallet.epochMillis));
    }

    /** Returns a backup from before the upgrade of a new cluster. */
    private byte[] startUpgradedCluster(boolean hasCampaign) throws IOException {
        startClusterOfEarlierRelease();
        wallet.advanceClock(1);
        if (hasCampaign) {
            createCampaignWithoutCopy();
        }
        byte[] bytes = createBackup();
        publishMembership();
        return bytes;
    }

    @Test
    void distinguishesBackupsOfTwoUpgradedClusters() throws Exception {
        byte[] foreignBytes = startUpgradedCluster(true);
        byte[] ownBytes = startUpgradedCluster(true);
        restartFromBackup(foreignBytes);
        assertThat(sendPost(FINISH_RESTORE + "?confirm_gateways=backup,gateway", 409)
                        .toString())
                .contains("another cluster");
        restartFromBackup(ownBytes);
        sendPost(FINISH_RESTORE, 200);
    }

    @Test
    void asksForConfirmationIfBackupHasNoClusterIdentity() throws Exception {
        byte[] foreignBytes = startUpgradedCluster(false);
        var _ = startUpgradedCluster(false);
        restartFromBackup(foreignBytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("the backup is this cluster's");
    }

    @Test
    void refusesBackupOfAnotherCluster() throws Exception {
        wallet.restoreSnapshot(LedgerSnapshot.createEmpty());
        publishMembership();
        restartFromBackup(createBackup());
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("another cluster");
    }

    @Test
    void keepsRemovalThatOutdatedLeaderLacks() throws Exception {
        byte[] bytes = createBackup();
        LedgerSnapshot outdated = wallet.readLedger(LedgerView::captureSnapshot).join();
        gateway.close();
        removeNode("gateway");
        wallet.restoreSnapshot(outdated);
        publishMembership();

        restoreBackup(bytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(copyLedger().getNodes()).containsExactly(backup.info);
    }

    @Test
    void creditsReplyToGatewayThatHasAddressOfRemovedOne() throws Exception {
        var removed = new NodeInfo(NodeInfo.Role.GATEWAY, "absent", 1, "host", "", backup.info.peerAddress(), "");
        wallet.applyCommand(new AdminCommand.RegisterNode(removed));
        byte[] bytes = createBackup();
        removeNode("absent");
        restartFromBackup(bytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(copyLedger().getNodes()).containsExactly(backup.info, gateway.info);
    }

    @Test
    void needsNoLogOfLeaseThatHadNoStream() throws Exception {
        byte[] bytes = createBackup();
        for (long leaseId : List.of(3L, 4L)) {
            openLease();
            Files.createDirectory(root.resolve("gateway/receipts/lease-" + leaseId));
        }
        publishMembership();
        restartFromBackup(bytes);
        sendPost(FINISH_RESTORE, 200);
    }

    @Test
    void choosesUnusedIdForPlaceholder() throws Exception {
        admin.putCampaign("lost-campaign-2", "news.example", 1, 1).expectStatus(201);
        byte[] bytes = createBackup();
        sendBid(gateway, 2);
        restartFromBackup(bytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(getSpentMicros("lost-campaign-2")).isZero();
        assertThat(getSpentMicros("lost-campaign-2-2")).isEqualTo(1000);
    }

    @Test
    void storeRefusesLedgerOfAnotherCluster() {
        wallet.restoreSnapshot(LedgerSnapshot.createEmpty());
        publishMembership();
        assertStoreRefusesLedger(copyLedger(), "another cluster");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesNoFalseRecordUnderLeaseOfFormattedWallet(boolean hasReceivedMembership) throws Exception {
        try (var _ = startNode("added")) {
            publishMembership();
        }
        byte[] bytes = createBackup();
        wallet.restoreSnapshot(LedgerSnapshot.createEmpty());
        try (TestNode added = startNode("added")) {
            if (hasReceivedMembership) {
                publishMembership();
            }
            added.log.openLog(LEASE_ID);
            added.log.closeLog();
        }
        restartFromBackup(bytes);
        try (TestNode added = startNode("added");
                StoreClients clients = backup.node.createClients()) {
            sendPost(FINISH_RESTORE, 200);
            assertThat(clients.fetchInventory(List.of(added.info), Duration.ofSeconds(30))
                            .findLastPositions())
                    .containsExactly(Map.entry(LEASE_ID, 1L));
            assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
        }
    }

    @Test
    void storeRefusesLedgerThatRestoreHasReplaced() throws Exception {
        Ledger replaced = copyLedger();
        restartFromBackup(createBackup());
        sendPost(FINISH_RESTORE, 200);
        publishMembership();
        assertStoreRefusesLedger(replaced, "has replaced this one");
    }

    @Test
    void storeAcceptsBackupsAfterRequestOfReplacedWallet() throws Exception {
        Ledger replaced = copyLedger();
        restartFromBackup(createBackup());
        sendPost(FINISH_RESTORE, 200);
        publishMembership();
        assertStoreRefusesLedger(replaced, "has replaced this one");
        try (StoreClients clients = backup.node.createClients()) {
            StoreMessage blocks = clients.getClient(backup.info)
                    .sendRequest(
                            new StoreMessage.ReadBlocks(LEASE_ID, 1),
                            StoreMessage.Blocks.class,
                            Duration.ofSeconds(30));
            assertThat(clients.getClient(gateway.info)
                            .sendRequest(blocks, StoreMessage.Done.class, Duration.ofSeconds(30)))
                    .isEqualTo(new StoreMessage.Done());
        }
    }

    @Test
    void comparesLogOnlyWithCopiesOfItsCluster() throws Exception {
        try (TestNode foreign = startForeignNode(NodeInfo.Role.GATEWAY)) {
            gateway.log.readLog(new CellMessage.LogRequest(LEASE_ID, 0, 0, 21, List.of(backup.info, foreign.info)));
            TestNode.waitUntil(() -> gateway.report != null);
            assertThat(gateway.report.backupPosition()).isEqualTo(gateway.syncedPosition);
            assertThat(gateway.report.origin()).isEqualTo(CellMessage.LogOrigin.ORIGINAL);
        }
    }

    @Test
    void ignoresReceiptsOnStoreOfAnotherCluster() throws Exception {
        try (TestNode foreign = startForeignNode(NodeInfo.Role.GATEWAY);
                StoreClients clients = backup.node.createClients()) {
            assertThat(exportBids("")).isEqualTo(listConfirmedBids(0, 10));
            assertReconciled(10_000, 0);
            assertThatThrownBy(() -> clients.getClient(foreign.info)
                            .sendRequest(
                                    new StoreMessage.Blocks(9, new byte[0]),
                                    StoreMessage.Done.class,
                                    Duration.ofSeconds(30)))
                    .hasMessageContaining("another cluster");
        }
    }

    @Test
    void storeOfAnotherClusterRefusesBackupsBeforeFirstRequestOfWallet() throws Exception {
        try (TestNode foreign = startForeignNode(NodeInfo.Role.GATEWAY);
                StoreClients clients = backup.node.createClients()) {
            assertThatThrownBy(() -> clients.getClient(foreign.info)
                            .sendRequest(
                                    new StoreMessage.Blocks(9, new byte[0]),
                                    StoreMessage.Done.class,
                                    Duration.ofSeconds(30)))
                    .hasMessageContaining("takes no backups until");
        }
    }

    @Test
    void restoresWithReceiptsDirectoryOfFormattedReplica() throws Exception {
        byte[] bytes = createBackup();
        sendBid(gateway, 0);
        restartFromBackup(bytes);
        try (var _ = startForeignNode(NodeInfo.Role.WALLET)) {
            sendPost(FINISH_RESTORE, 200);
            assertReconciled(11_000, 0);
        }
    }

    /** Registers a node with another cluster's log of the first lease. Its name makes it the first holder. */
    private TestNode startForeignNode(NodeInfo.Role role) throws Exception {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        ledger.applyCommand(1, 1, new AdminCommand.AdmitGateways(1, 0, List.of()));
        try (var previous = new TestNode(root, "another", role);
                StoreClients clients = backup.node.createClients()) {
            previous.log.openLog(LEASE_ID);
            previous.appendBids(STREAM_ID, 100, 120);
            clients.getClient(previous.info)
                    .sendRequest(
                            new StoreMessage.StoreMembership(Membership.of(ledger)),
                            StoreMessage.MembershipStored.class,
                            Duration.ofSeconds(30));
        }
        var node = new TestNode(root, "another", role);
        wallet.applyCommand(new AdminCommand.RegisterNode(node.info));
        return node;
    }

    private void assertStoreRefusesLedger(Ledger ledger, String expectedMessage) {
        try (StoreClients clients = backup.node.createClients()) {
            for (StoreMessage request : List.of(
                    new StoreMessage.StoreMembership(Membership.of(ledger)),
                    new StoreMessage.DeleteExtents(
                            LedgerIdentity.of(ledger), List.of(new Extent(LEASE_ID, 1, 1000))))) {
                assertThatThrownBy(() -> clients.getClient(gateway.info)
                                .sendRequest(request, StoreMessage.Done.class, Duration.ofSeconds(30)))
                        .hasMessageContaining(expectedMessage);
            }
        }
        assertThat(root.resolve("gateway/receipts/lease-1")).isNotEmptyDirectory();
    }

    private void deleteMemberships(TestNode node) throws IOException {
        for (File file : root.resolve(node.info.name())
                .resolve("receipts")
                .toFile()
                .listFiles((_, name) -> name.startsWith("membership-"))) {
            Files.delete(file.toPath());
        }
    }

    @Test
    void removesLastGatewayOnlyOnceItsDirectoryIsErased() throws Exception {
        byte[] bytes = createBackup();
        gateway.close();
        backup.close();
        removeNode("backup");
        assertThat(admin.sendRequest("DELETE", "/v1/nodes/gateway", "", "If-Match", "*")
                        .expectStatus(409)
                        .toString())
                .contains("confirm_erased");
        PathUtils.deleteDirectory(root.resolve("gateway"));
        removeNode("gateway?confirm_erased=true");
        try (var added = new TestNode(root, "added", NodeInfo.Role.GATEWAY)) {
            sendBid(added, 0);
        }

        backup = new TestNode(root, "backup", NodeInfo.Role.GATEWAY);
        restartFromBackup(bytes);
        assertThat(sendPost(FINISH_RESTORE, 409).toString()).contains("no reachable node can prove");
    }

    @Test
    void keepsLogsAfterLastPrunedReceipt() throws Exception {
        long leaseId = ((CommandResult.Opened) openLease()).id();
        gateway.log.openLog(leaseId);
        gateway.log.closeLog();
        waitUntil(() -> gateway.backedUpPosition == 2);
        sendBid(gateway, 0);
        sendPost("/v1/receipts:prune?before=2000-01-01", 200);
        assertThat(copyLedger().getPrunedReceipts().listExtents()).isEmpty();
        wallet.advanceClock(1);
        sendPrune("before=" + getBidTime(1001), 200);
        assertThat(copyLedger().getPrunedReceipts().listExtents())
                .extracting(Extent::leaseId)
                .containsExactly(LEASE_ID);
    }
}
