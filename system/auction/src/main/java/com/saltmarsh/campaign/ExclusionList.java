package com.saltmarsh.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** A list of excluded values that campaigns share by its id. */
public record ExclusionList(String id, ExclusionSet.Type type, List<String> values) {
    public static final int MAX_VALUE_COUNT = 100_000;
    public static final int MAX_BYTES = 8 << 20;

    /** Reads the public JSON form, or throws {@link InvalidCampaignException}. The body need not repeat {@code id}. */
    public static ExclusionList fromTree(String id, JsonNode tree) {
        return JsonFields.readRoot(
                tree,
                fields -> {
                    fields.requireFields("type", "values");
                    String bodyId = fields.readString("id");
                    return new ExclusionList(
                            bodyId.isEmpty() ? id : bodyId,
                            fields.readEnum("type", ExclusionSet.Type.SEGMENTS),
                            fields.readStrings("values"));
                },
                list -> list.id.equals(id)
                        ? CampaignValidator.validateList(list)
                        : List.of(FieldError.of("id", list.id, "must equal id=%s in the path".formatted(id))));
    }

    public ObjectNode toTree() {
        ObjectNode tree = JsonNodeFactory.instance.objectNode().put("id", id).put("type", type.getLabel());
        values.forEach(tree.putArray("values")::add);
        return tree;
    }
}
