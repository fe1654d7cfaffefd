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

    /** Applies a JSON merge patch (RFC 7396). */
    public static ObjectNode applyPatch(ObjectNode campaign, ObjectNode patch) {
        ObjectNode result = campaign.deepCopy();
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

    private static void mergeFields(ObjectNode target, JsonNode patch) {
        patch.forEachEntry((name, value) -> {
            if (value.isObject() && target.get(name) instanceof ObjectNode child) {
                mergeFields(child, value);
            } else {
                target.set(name, value);
            }
        });
    }

    private static void addChanges(String path, JsonNode oldValue, JsonNode newValue, ArrayNode changes) {
        if (newValue.isObject()) {
            Set<String> names = new LinkedHashSet<>();
            newValue.fieldNames().forEachRemaining(names::add);
            oldValue.fieldNames().forEachRemaining(names::add);
            for (String name : names) {
                addChanges(
                        path.isEmpty() ? name : path + "." + name, oldValue.path(name), newValue.path(name), changes);
            }
        } else if (newValue.path(0).isObject()) {
            for (int index = 0; index < Math.max(oldValue.size(), newValue.size()); index++) {
                addChanges(path + "[" + index + "]", oldValue.path(index), newValue.path(index), changes);
            }
        } else if (!newValue.equals(oldValue)) {
            ObjectNode change = changes.addObject().put("field", path);
            change.set("old", oldValue.isMissingNode() ? null : oldValue);
            change.set("new", newValue.isMissingNode() ? null : newValue);
        }
    }
}
