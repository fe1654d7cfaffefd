package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.CampaignDefinition;

/**
 * One change of a campaign, with its new values.
 *
 * @param version the campaign's new version, which is the entry's position in the audit log, from 1
 * @param previousVersion the entry that has the old values; 0 for a creation
 */
public record AuditEntry(
        long version,
        long previousVersion,
        int campaignIndex,
        String tokenName,
        long timeMillis,
        CampaignDefinition definition,
        long budgetMicros) {}
