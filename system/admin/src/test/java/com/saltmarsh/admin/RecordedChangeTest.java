package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A campaign change is acknowledged only when a restore of an earlier backup would recover it. */
class RecordedChangeTest extends RestoreFixture {
    private static final String SALE = "/v1/campaigns/sale";

    @Test
    void leavesPausePendingUntilGatewayHasStoredIt() throws Exception {
        byte[] backupBytes = createBackup();
        runWithoutGateways(() -> {
            assertThat(getDetail(sendPost(SALE + ":pause", 503)))
                    .contains("pending", "start one of gateways=[backup, gateway]");
            // The repetition changes nothing, and must not hide that the first call is pending.
            sendPost(SALE + ":pause", 503);
        });
        sendPost(SALE + ":pause", 200);

        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).required("status").asText()).isEqualTo("paused");
    }

    @Test
    void leavesDecreaseAndImportPendingWithoutGateway() throws Exception {
        wallet.afterNextProposal = () -> wallet.applyCommand(
                new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(Long.MAX_VALUE), wallet.epochMillis));
        runWithoutGateways(() -> {
            assertThat(getDetail(admin.putCampaign("sale", "news.example", 20_000, 1000)
                            .expectStatus(503)))
                    .contains("no gateway has stored");
            assertThat(getDetail(admin.importCampaigns("", "id,bid_cpm_usd\nsale,0.5", "text/csv")
                            .expectStatus(503)))
                    .contains("no gateway has stored");
        });
    }

    @Test
    void acknowledgesPauseThatOneGatewayHasStored() {
        gateway.close();

        sendPost(SALE + ":pause", 200);
    }

    @Test
    void doesNotCountGatewayThatRestoreMayNotKnow() throws Exception {
        gateway.close();
        backup.close();
        try (var newcomer = new TestNode(root, "newcomer", NodeInfo.Role.GATEWAY)) {
            openLease(newcomer.info);
            publishMembership();

            assertThat(getDetail(sendPost(SALE + ":pause", 503))).contains("no gateway has stored");
        }
    }

    @Test
    void leavesPausePendingAfterEveryGatewayWasRemoved() {
        for (String name : List.of("gateway", "backup")) {
            admin.sendRequest("DELETE", "/v1/nodes/" + name + "?confirm_erased=true", "", "If-Match", "*")
                    .expectStatus(200);
        }

        assertThat(getDetail(sendPost(SALE + ":pause", 503))).contains("start a gateway");
    }

    @Test
    void leavesPausePendingUntilRestoreIsFinished() throws Exception {
        byte[] backupBytes = createBackup();
        restartFromBackup(backupBytes);
        assertThat(getDetail(sendPost(SALE + ":pause", 503))).contains("finish-restore");
        sendPost(FINISH_RESTORE, 200);
        // No round of the leader has told the gateways of this restore yet.
        sendPost(SALE + ":pause", 200);

        restartFromBackup(backupBytes);
        sendPost(FINISH_RESTORE, 200);
        assertThat(admin.getJson(SALE).required("status").asText()).isEqualTo("paused");
    }

    @Test
    void finishesRestoreWithOverridesOnlyAtTheVersionThatWasRead() throws Exception {
        byte[] backupBytes = createBackup();
        restartFromBackup(backupBytes);
        String firstTag = readRestoreTag();
        restartFromBackup(backupBytes);
        String target = FINISH_RESTORE + "?allow_incomplete=true";

        admin.sendRequest("POST", target, "").expectStatus(428);
        admin.sendRequest("POST", target, "", "If-Match", firstTag).expectStatus(412);
        admin.sendRequest("POST", target + "&dry_run=true", "").expectStatus(200);
        admin.sendRequest("POST", target, "", "If-Match", readRestoreTag()).expectStatus(200);
    }

    private String readRestoreTag() {
        return EntityTags.formatTag(
                admin.getJson("/v1/cluster").required("restore_version").asText());
    }

    private static String getDetail(JsonNode problem) {
        return problem.required("detail").asText();
    }
}
