package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller.Reply;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No order of concurrent writes leaves a campaign with a deleted list. */
class ListDeletionTest extends AdminApiFixture {
    private static final String PATH = "/v1/lists/unsafe";

    @BeforeEach
    void createList() {
        admin.sendRequest("PUT", PATH, "{\"type\": \"domains\", \"values\": [\"a.example\"]}")
                .expectStatus(201);
    }

    @Test
    void refusesDeletionIfACampaignGainsTheListBeforeItsCommit() {
        runBeforeNextProposal(
                () -> importCsv("id,excluded_list_ids\nsale,unsafe\n").expectStatus(200));

        admin.sendRequest("DELETE", PATH, "").expectStatus(409);
        admin.sendGet(PATH).expectStatus(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCampaignIfItsListIsDeletedBeforeItsCommit(boolean isImport) {
        runBeforeNextProposal(() -> admin.sendRequest("DELETE", PATH, "").expectStatus(200));

        Reply reply = isImport
                ? importCsv("id,excluded_list_ids\nsale,unsafe\n")
                : admin.sendRequest("PUT", "/v1/campaigns/new", """
                        {"id": "new", "advertiser_id": "a", "budget_micros": 1, "bid_price_micros": 1,
                         "targeting": {"excluded_list_ids": ["unsafe"]},
                         "creatives": [{"id": "c", "width": 1, "height": 1, "markup": "x"}]}""");

        assertThat(reply.expectStatus(400).at("/errors/0/field").asText()).contains("excluded_list_ids");
        assertThat(admin.getJson("/v1/campaigns?excluded_list_id=unsafe").path("campaigns"))
                .isEmpty();
    }

    @Test
    void refusesToDeleteListThatAnUndoneDecreaseWouldRestore() {
        importCsv("id,excluded_list_ids\nsale,unsafe\n").expectStatus(200);
        wallet.openCell(40_000);
        // The decrease also removes the list, and can be undone while its caller waits.
        var status = new AtomicInteger();
        wallet.afterProposal = _ -> {
            wallet.afterProposal = _ -> {};
            status.set(admin.sendRequest("DELETE", PATH, "").getStatus());
        };

        putBudget(20_000).expectStatus(503);

        assertThat(status).hasValue(409);
    }

    private void runBeforeNextProposal(Runnable action) {
        wallet.beforeProposal = _ -> {
            wallet.beforeProposal = _ -> {};
            action.run();
        };
    }
}
