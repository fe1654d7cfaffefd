package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.SubmissionParser;
import com.saltmarsh.admin.format.SubmittedCampaign;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The endpoints of single campaigns and their list. A campaign's entity tag is its version in the audit log. */
final class CampaignEndpoints {

    private record StoredCampaign(CampaignDefinition definition, long budgetMicros, long version) {
        Campaign decodeCampaign() {
            return definition.toCampaign(budgetMicros);
        }
    }

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;
    private final DeliveryMonitor delivery;

    CampaignEndpoints(LedgerClient ledgerClient, CampaignWriter writer, DeliveryMonitor delivery) {
        this.delivery = delivery;
        this.ledgerClient = ledgerClient;
        this.writer = writer;
    }

    /** Returns the filter of the query parameters {@code advertiser_id} and {@code status}. */
    static Predicate<Campaign> parseFilter(HttpExchange exchange) {
        String advertiserId = exchange.getQueryParameter("advertiser_id");
        String status = Exchanges.getChoice(exchange, "status", "", "active", "paused");
        return campaign -> (advertiserId == null || campaign.advertiserId().equals(advertiserId))
                && (status.isEmpty() || campaign.status().name().equalsIgnoreCase(status));
    }

    void listCampaigns(HttpExchange exchange) {
        Predicate<Campaign> filter = parseFilter(exchange);
        int pageSize = Exchanges.getPageSize(exchange);
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode page = body.putArray("campaigns");
        ObjectNode deliveries = body.putObject("delivery");
        var describer = delivery.createDescriber(campaigns.getAccounts());
        for (int index = Exchanges.getPageToken(exchange, 0, campaigns.size()); index < campaigns.size(); index++) {
            Campaign campaign = campaigns.getCampaign(index);
            if (filter.test(campaign)) {
                if (page.size() == pageSize) {
                    body.put("next_page_token", Integer.toString(index));
                    break;
                }
                page.add(CampaignJson.toTree(campaign));
                deliveries.set(campaign.id(), describer.apply(campaign, index));
            }
        }
        Exchanges.sendJson(exchange, 200, body);
    }

    void getCampaign(HttpExchange exchange) {
        StoredCampaign stored = readCampaign(ledgerClient.requireCampaignIndex(exchange.getPathParameter("id")));
        sendCampaign(exchange, 200, stored.decodeCampaign(), stored.version());
    }

    void putCampaign(HttpExchange exchange) throws InterruptedException {
        SubmittedCampaign submitted = parseCampaign(exchange);
        Campaign campaign = submitted.definition().toCampaign(submitted.budgetMicros());
        long expectedVersion = CampaignChange.ANY_VERSION;
        if (submitted.exportVersion() != null
                || exchange.getHeader("If-Match") != null
                || exchange.getHeader("If-None-Match") != null) {
            int index = ledgerClient.readLedger(ledger -> ledger.getCampaigns().findIndex(campaign.id()));
            expectedVersion = index < 0 ? 0 : readCampaign(index).version();
            checkPreconditions(exchange, expectedVersion);
            if (ledgerClient.readLocalLedger(ledger -> submitted.checkFreshness(ledger.getCampaigns()))
                    != SubmittedCampaign.Freshness.CURRENT) {
                throw new HttpProblem(409, submitted.describeConflict());
            }
        }
        List<CampaignChange> changes = List.of(CampaignChange.of(campaign, expectedVersion));
        CampaignsPut result = writer.commitChanges(exchange, changes);
        writer.awaitBinding(changes, result);
        sendWrittenCampaign(exchange, campaign, result);
    }

    void pauseCampaign(HttpExchange exchange) throws InterruptedException {
        setStatus(exchange, Campaign.Status.PAUSED);
    }

    void resumeCampaign(HttpExchange exchange) throws InterruptedException {
        setStatus(exchange, Campaign.Status.ACTIVE);
    }

    /** Uses compare-and-set, so that a concurrent change of another field is not overwritten. */
    private void setStatus(HttpExchange exchange, Campaign.Status status) throws InterruptedException {
        int index = ledgerClient.requireCampaignIndex(exchange.getPathParameter("id"));
        CampaignWriter.retryOnVersionMismatch(() -> {
            StoredCampaign stored = readCampaign(index);
            checkPreconditions(exchange, stored.version());
            Campaign campaign = stored.decodeCampaign().withStatus(status);
            List<CampaignChange> changes = List.of(CampaignChange.of(campaign, stored.version()));
            CampaignsPut result = writer.commitChanges(exchange, changes);
            writer.awaitStatusBinding(changes);
            // An earlier decrease may have been refused meanwhile.
            long budgetMicros = readCampaign(index).budgetMicros();
            sendWrittenCampaign(exchange, changes.getFirst().definition().toCampaign(budgetMicros), result);
        });
    }

    private void sendWrittenCampaign(HttpExchange exchange, Campaign campaign, CampaignsPut result) {
        List<AuditEntry> entries = result.changes();
        if (entries.isEmpty()) {
            StoredCampaign stored = readCampaign(ledgerClient.requireLocalCampaignIndex(campaign.id()));
            sendCampaign(exchange, 200, stored.decodeCampaign(), stored.version());
        } else {
            AuditEntry entry = entries.getFirst();
            sendCampaign(exchange, entry.previousVersion() == 0 ? 201 : 200, campaign, entry.version());
        }
    }

    private StoredCampaign readCampaign(int index) {
        return ledgerClient.readLocalLedger(ledger -> new StoredCampaign(
                ledger.getCampaigns().getDefinition(index),
                ledger.getCampaigns().getAccounts().get(index, Field.REQUESTED_BUDGET),
                ledger.getCampaigns().getAccounts().get(index, Field.VERSION)));
    }

    /** Evaluates the conditional headers of RFC 9110. {@code version} is 0 if the campaign does not exist. */
    private static void checkPreconditions(HttpExchange exchange, long version) {
        String id = exchange.getPathParameter("id");
        String ifMatch = exchange.getHeader("If-Match");
        if (ifMatch != null && !matchesVersion(ifMatch, version)) {
            String actual = version == 0 ? "does not exist" : "has ETag=" + formatEntityTag(version);
            throw new HttpProblem(412, "If-Match=%s does not hold: campaign %s %s".formatted(ifMatch, id, actual));
        }
        String ifNoneMatch = exchange.getHeader("If-None-Match");
        if (ifNoneMatch != null && matchesVersion(ifNoneMatch.replace("W/", ""), version)) {
            throw new HttpProblem(412, "campaign %s already exists".formatted(id));
        }
    }

    private static boolean matchesVersion(String entityTags, long version) {
        return version != 0
                && (entityTags.equals("*")
                        || List.of(entityTags.split("\\s*,\\s*")).contains(formatEntityTag(version)));
    }

    private SubmittedCampaign parseCampaign(HttpExchange exchange) {
        var submissions = new SubmissionParser(
                id -> ImportEndpoints.findCampaign(ledgerClient.copyLedger().getCampaigns(), id),
                Exchanges.getBoolean(exchange, "confirm_high_price"));
        try {
            SubmittedCampaign campaign = submissions.parseCampaign(exchange.getBody());
            String bodyId = campaign.definition().id();
            String pathId = exchange.getPathParameter("id");
            if (!bodyId.equals(pathId)) {
                throw new HttpProblem(400, "id=%s in the body must equal id=%s in the path".formatted(bodyId, pathId));
            }
            return campaign;
        } catch (InvalidCampaignException exception) {
            List<Map<String, String>> errors = exception.errors().stream()
                    .map(error -> Map.of("field", error.path(), "message", error.message()))
                    .toList();
            throw new HttpProblem(400, String.valueOf(exception.getMessage()), Map.of("errors", errors));
        }
    }

    private static void sendCampaign(HttpExchange exchange, int status, Campaign campaign, long version) {
        exchange.setHeader("ETag", formatEntityTag(version));
        Exchanges.sendJson(exchange, status, CampaignJson.toTree(campaign));
    }

    private static String formatEntityTag(long version) {
        return "\"" + version + "\"";
    }
}
