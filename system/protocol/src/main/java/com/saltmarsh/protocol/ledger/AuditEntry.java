package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.List;

/**
 * One change of a campaign.
 *
 * @param version the campaign's new version, which is the entry's position in the audit log, from 1
 * @param previousVersion the campaign's previous entry; 0 for a creation
 * @param definitions the old and the new definition; only the new one for a creation; none if only the budget changed
 */
public record AuditEntry(
        long version,
        long previousVersion,
        int campaignIndex,
        String tokenName,
        long timeMillis,
        List<CampaignDefinition> definitions,
        long previousBudgetMicros,
        long budgetMicros) {}
