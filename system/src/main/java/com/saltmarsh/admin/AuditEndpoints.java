package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.CampaignTable;
import java.time.Instant;
import java.util.List;

/** The log of campaign changes, newest first. */
final class AuditEndpoints {
    private final LedgerClient ledgerClient;

    AuditEndpoints(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    void listEntries(HttpExchange exchange) {
        int pageSize = Exchanges.getPageSize(exchange);
        String campaignId = exchange.getQueryParameter("campaign_id");
        int campaignIndex = campaignId == null ? -1 : ledgerClient.requireCampaignIndex(campaignId);
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        List<AuditEntry> auditLog = campaigns.getAuditLog();
        long latestVersion =
                campaignId == null ? auditLog.size() : campaigns.getAccounts().get(campaignIndex, Field.VERSION);
        long version = Exchanges.getPageToken(exchange, Math.toIntExact(latestVersion), auditLog.size());
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode page = body.putArray("entries");
        while (version > 0 && page.size() < pageSize) {
            AuditEntry entry = getEntry(auditLog, version);
            if (campaignId != null && entry.campaignIndex() != campaignIndex) {
                throw new HttpProblem(400, "page_token=%d is not from campaign_id=%s".formatted(version, campaignId));
            }
            describeEntry(entry, auditLog, page.addObject());
            version = campaignId == null ? version - 1 : entry.previousVersion();
        }
        if (version > 0) {
            body.put("next_page_token", Long.toString(version));
        }
        Exchanges.sendJson(exchange, 200, body);
    }

    private static void describeEntry(AuditEntry entry, List<AuditEntry> auditLog, ObjectNode description) {
        Campaign oldCampaign =
                entry.previousVersion() == 0 ? null : toCampaign(getEntry(auditLog, entry.previousVersion()));
        description
                .put("version", entry.version())
                .put("time", Instant.ofEpochMilli(entry.timeMillis()).toString())
                .put("token_name", entry.tokenName())
                .put("campaign_id", entry.definition().id())
                .put("action", oldCampaign == null ? "create" : "update")
                .set("changes", CampaignPatch.listChanges(oldCampaign, toCampaign(entry)));
    }

    private static AuditEntry getEntry(List<AuditEntry> auditLog, long version) {
        return auditLog.get(Math.toIntExact(version - 1));
    }

    private static Campaign toCampaign(AuditEntry entry) {
        return entry.definition().toCampaign(entry.budgetMicros());
    }
}
