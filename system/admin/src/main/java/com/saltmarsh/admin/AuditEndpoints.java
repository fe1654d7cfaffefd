package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.protocol.ledger.CampaignTable;
import java.time.Instant;
import java.util.function.LongFunction;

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
        AuditLog auditLog = campaigns.getAuditLog();
        LongFunction<AuditArchive.Row> rowReader =
                ledgerClient.getHistory().getAuditArchive().createReader(auditLog);
        long latestVersion = campaignId == null
                ? auditLog.getLastVersion()
                : campaigns.getAccounts().get(campaignIndex, Field.VERSION);
        long version = Exchanges.getPageToken(exchange, latestVersion, auditLog.getLastVersion());
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        var page = new JsonPage(body.putArray("entries"), pageSize);
        while (version > 0 && !page.isFull()) {
            AuditArchive.Row entry = rowReader.apply(version);
            if (campaignId != null && entry.campaignIndex() != campaignIndex) {
                throw new HttpProblem(400, "page_token=%d is not from campaign_id=%s".formatted(version, campaignId));
            }
            String entryId = campaigns.getDefinition(entry.campaignIndex()).id();
            boolean isList = ListCodec.isListEntryId(entryId);
            page.addEntry(body.objectNode()
                    .put("version", version)
                    .put("time", Instant.ofEpochMilli(entry.timeMillis()).toString())
                    .put("token_name", entry.tokenName())
                    .put(isList ? "list_id" : "campaign_id", isList ? ListCodec.toListId(entryId) : entryId)
                    .put("action", entry.previousVersion() == 0 ? "create" : "update")
                    .putRawValue("changes", new RawValue(entry.changesJson())));
            version = campaignId == null ? version - 1 : entry.previousVersion();
        }
        if (version > 0) {
            body.put("next_page_token", Long.toString(version));
        }
        Exchanges.sendJson(exchange, 200, body);
    }
}
