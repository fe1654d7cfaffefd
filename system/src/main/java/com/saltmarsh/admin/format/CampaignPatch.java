package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies and computes differences between the JSON forms of campaigns. */
public final class CampaignPatch {
    private CampaignPatch() {}

    /** Applies a JSON merge patch (RFC 7396). A maximum price that equals the bid price keeps following it. */
    public static ObjectNode applyPatch(ObjectNode campaign, ObjectNode patch) {
        ObjectNode result = campaign.deepCopy();
        removeDefaultMaxPrice(result);
        mergeFields(result, patch);
        return result;
    }

    /** Returns one object with {@code field}, {@code old} and {@code new} for each field that differs. */
    public static ArrayNode listChanges(@Nullable Campaign oldCampaign, Campaign newCampaign) {
        ArrayNode changes = JsonNodeFactory.instance.arrayNode();
        JsonNode oldTree = oldCampaign == null ? MissingNode.getInstance() : CampaignJson.toTree(oldCampaign);
        addChanges("", oldTree, CampaignJson.toTree(newCampaign), changes);
        return changes;
    }

    static void removeDefaultMaxPrice(ObjectNode campaign) {
        if (campaign.path("max_bid_price_micros").equals(campaign.path("bid_price_micros"))) {
            campaign.remove("max_bid_price_micros");
        }
    }

    private static void mergeFields(ObjectNode target, JsonNode patch) {
        patch.forEachEntry((name, value) -> {
            if (value.isObject() && target.get(name) instanceof ObjectNode child) {
                mergeFields(child, value);
            } else {
                target.set(name, value);
            }
        });
    }

    private static void addChanges(String pathPrefix, JsonNode oldObject, JsonNode newObject, ArrayNode changes) {
        Set<String> names = new LinkedHashSet<>();
        newObject.fieldNames().forEachRemaining(names::add);
        oldObject.fieldNames().forEachRemaining(names::add);
        for (String name : names) {
            if (newObject.path(name).isObject()) {
                addChanges(pathPrefix + name + ".", oldObject.path(name), newObject.path(name), changes);
            } else if (!newObject.path(name).equals(oldObject.path(name))) {
                ObjectNode change = changes.addObject().put("field", pathPrefix + name);
                change.set("old", oldObject.get(name));
                change.set("new", newObject.get(name));
            }
        }
    }
}
