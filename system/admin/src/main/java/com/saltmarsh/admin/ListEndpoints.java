package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.CampaignPreconditions.Target;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.WriteVersion;
import com.saltmarsh.protocol.model.CampaignDefinition;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shared exclusion lists. Each is an entry of the campaign table, and is written as a campaign is; see {@link ListCodec}. */
final class ListEndpoints {
    private static final int MAX_BODY_BYTES = 2 * ExclusionList.MAX_BYTES;

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;
    private final CampaignList campaignList;

    ListEndpoints(LedgerClient ledgerClient, CampaignWriter writer, CampaignList campaignList) {
        this.ledgerClient = ledgerClient;
        this.writer = writer;
        this.campaignList = campaignList;
    }

    static boolean hasList(CampaignTable campaigns, String listId) {
        int index = campaigns.findIndex(ListCodec.toEntryId(listId));
        return index >= 0 && !campaigns.getDefinition(index).isDeletedList();
    }

    void addRoutes(Router router) {
        router.addRoute("GET", "/v1/lists", READ_ONLY, this::listLists)
                .addRoute("GET", "/v1/lists/{id}", READ_ONLY, this::getList)
                .addRoute("PUT", "/v1/lists/{id}", ADMIN, MAX_BODY_BYTES, this::putList)
                .addRoute("DELETE", "/v1/lists/{id}", ADMIN, this::deleteList);
    }

    private void listLists(HttpExchange exchange) {
        writer.recoverCampaigns();
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        Object2IntMap<String> userCounts = campaignList.countListUsers(campaigns);
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode lists = body.putArray("lists");
        for (int index : campaigns.getCatalog().getListIndexes()) {
            CampaignDefinition definition = campaigns.getDefinition(index);
            ExclusionSet set = ListCodec.decodeSet(definition.matchingBytes());
            if (set != null) {
                String id = ListCodec.toListId(definition.id());
                lists.add(summarizeList(id, set.getType(), set.size()).put("campaign_count", userCounts.getInt(id)));
            }
        }
        Exchanges.sendJson(exchange, 200, body);
    }

    private void getList(HttpExchange exchange) {
        writer.recoverCampaigns();
        String id = exchange.getPathParameter("id");
        Target target = readTarget(id);
        ExclusionList list = requireList(id, target);
        setEntityTag(exchange, target.version(), target.suffix());
        Exchanges.sendJson(exchange, 200, list.toTree());
    }

    private void putList(HttpExchange exchange) throws InterruptedException {
        ExclusionList list = parseList(exchange);
        CampaignDefinition definition = CampaignDefinition.ofList(list);
        CampaignsPut result = writeList(exchange, target -> {
            ExclusionList stored = decodeList(target);
            if (stored != null && "*".equals(exchange.getHeader("If-None-Match"))) {
                throw new HttpProblem(412, "list %s already exists".formatted(list.id()));
            }
            // Like a pause, a write that only adds values cannot undo a later one, so it needs no version.
            boolean removesValues = stored != null
                    && (stored.type() != list.type() || !new HashSet<>(list.values()).containsAll(stored.values()));
            if (removesValues || exchange.getHeader("If-Match") != null) {
                requireVersion(exchange, target);
            }
            return definition;
        });
        boolean isCreated = result.changes().stream()
                .anyMatch(entry -> entry.previousVersion() == 0
                        || entry.definitions().getFirst().isDeletedList());
        var version = new WriteVersion(
                result.states().getFirst().version(), result.changes().isEmpty() ? result.lastTouchNumber() : 0);
        setEntityTag(
                exchange,
                version,
                ledgerClient.readLocalLedger(ledger -> ledger.getCampaigns().getVersionSuffix()));
        Exchanges.sendJson(
                exchange,
                isCreated ? 201 : 200,
                summarizeList(list.id(), list.type(), list.values().size()));
    }

    private void deleteList(HttpExchange exchange) throws InterruptedException {
        String id = exchange.getPathParameter("id");
        var _ = writeList(exchange, target -> {
            var _ = requireList(id, target);
            if (exchange.getHeader("If-Match") != null) {
                requireVersion(exchange, target);
            }
            CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
            int userCount = campaignList.countListUsers(campaigns).getInt(id);
            if (userCount > 0) {
                throw new HttpProblem(
                        409,
                        "list %s is in the excluded_list_ids of campaign_count=%d; remove it there first. GET /v1/campaigns?excluded_list_id= finds them"
                                .formatted(id, userCount));
            }
            requireNoPendingRemoval(campaigns, id);
            return CampaignDefinition.ofDeletedList(id);
        });
        Exchanges.sendJson(exchange, 200, JsonNodeFactory.instance.objectNode().put("deleted", id));
    }

    private static void requireNoPendingRemoval(CampaignTable campaigns, String listId) {
        for (int index = 0; index < campaigns.size(); index++) {
            if (campaigns.streamUndoDefinitions(index).anyMatch(definition -> definition.usesList(listId))) {
                throw new HttpProblem(
                        409,
                        "list %s returns to campaign %s if its pending budget decrease is refused; retry when that edit has ended"
                                .formatted(
                                        listId, campaigns.getDefinition(index).id()));
            }
        }
    }

    /** Commits the result of {@code planner} only if the list still has the version that it saw. */
    private CampaignsPut writeList(HttpExchange exchange, Function<Target, CampaignDefinition> planner)
            throws InterruptedException {
        // A restore merges edits field by field, and a list has no fields.
        if (ledgerClient.readLedger(ledger -> ledger.getPendingRestore().isPending())) {
            throw new HttpProblem(503, "lists cannot change while a restore is pending; finish the restore first");
        }
        return writer.applyChanges(exchange, () -> {
            Target target = readTarget(exchange.getPathParameter("id"));
            return List.of(new CampaignChange(planner.apply(target), 0, 0).withExpectedVersion(target.version()));
        });
    }

    private Target readTarget(String id) {
        return ledgerClient.readLedger(ledger -> Target.read(ledger.getCampaigns(), ListCodec.toEntryId(id)));
    }

    private static @Nullable ExclusionList decodeList(Target target) {
        return target.state() == null ? null : target.state().definition().toList();
    }

    private static ExclusionList requireList(String id, Target target) {
        ExclusionList list = decodeList(target);
        if (list == null) {
            throw new HttpProblem(404, "no list has id=" + id);
        }
        return list;
    }

    private static void requireVersion(HttpExchange exchange, Target target) {
        String subject = "list " + exchange.getPathParameter("id");
        if (target.state() == null || target.state().definition().isDeletedList()) {
            throw new HttpProblem(412, "If-Match does not hold, because %s does not exist".formatted(subject));
        }
        EntityTags.requireVersion(
                exchange,
                subject,
                CampaignPreconditions.formatVersion(target.version(), target.suffix()),
                "the ETag of its GET");
    }

    private static ExclusionList parseList(HttpExchange exchange) {
        byte[] body = exchange.getBody();
        try {
            return ExclusionList.fromTree(exchange.getPathParameter("id"), CampaignJson.readTree(body, 0, body.length));
        } catch (InvalidCampaignException exception) {
            throw Exchanges.createProblem(exception);
        }
    }

    private static ObjectNode summarizeList(String id, ExclusionSet.Type type, int valueCount) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("id", id)
                .put("type", type.getLabel())
                .put("value_count", valueCount);
    }

    private static void setEntityTag(HttpExchange exchange, WriteVersion version, String suffix) {
        exchange.setHeader("ETag", EntityTags.formatTag(CampaignPreconditions.formatVersion(version, suffix)));
    }
}
