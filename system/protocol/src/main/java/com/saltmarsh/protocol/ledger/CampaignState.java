package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.model.CampaignDefinition;

/** One version of a campaign, with its requested budget. */
public record CampaignState(int campaignIndex, long version, CampaignDefinition definition, long budgetMicros) {
    public Campaign decodeCampaign() {
        return definition.toCampaign(budgetMicros);
    }
}
