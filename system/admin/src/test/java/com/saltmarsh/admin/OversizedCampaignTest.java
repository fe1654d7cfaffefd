package com.saltmarsh.admin;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A campaign that met the size limit in an earlier release's encoding can exceed it in the current one. */
class OversizedCampaignTest extends AdminApiFixture {
    @Test
    void acceptsEditsThatDoNotEnlargeStoredCampaign() {
        Campaign stored = createCampaign("large", "acme.example");
        var change = CampaignChange.of(stored, CampaignChange.ANY_VERSION);
        wallet.applyCommand(new AdminCommand.PutCampaigns(0, 0, List.of(change), "test", 0));

        putCampaign(stored.withBudgetMicros(9_000_000_000L).withStatus(Campaign.Status.PAUSED), 200);
        importCsv("id,budget_usd\nlarge,10000").expectStatus(200);
        putCampaign(createCampaign("large", "longer.acme.example"), 400);
        putCampaign(createCampaign("new", "acme.example"), 400);
        putCampaign(createCampaign("sale", "acme.example"), 400);
    }

    private void putCampaign(Campaign campaign, int expectedStatus) {
        admin.editCampaign("PUT", "/v1/campaigns/" + campaign.id(), CampaignJson.format(campaign))
                .expectStatus(expectedStatus);
    }

    private static Campaign createCampaign(String id, String advertiserDomain) {
        String markup = "x".repeat(CampaignValidator.MAX_MARKUP_BYTES);
        List<Creative> creatives = IntStream.range(0, CampaignValidator.MAX_ENCODED_BYTES / markup.length())
                .mapToObj(index -> new Creative(
                        "c" + index, Creative.Format.BANNER, 300, 250, 0, "", markup, advertiserDomain, List.of()))
                .toList();
        return new Campaign(
                id,
                "acme",
                Campaign.Status.ACTIVE,
                BUDGET_MICROS,
                PRICE_MICROS,
                PRICE_MICROS,
                null,
                null,
                Targeting.ANY,
                creatives);
    }
}
