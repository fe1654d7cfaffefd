package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.campaign.ExclusionList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes the change of a shared list for the audit log. */
final class ListChanges {
    private static final int MAX_LISTED_VALUE_COUNT = 1000;

    private ListChanges() {}

    /** A list that does not exist is null. */
    static ArrayNode describeChanges(@Nullable ExclusionList oldList, @Nullable ExclusionList newList) {
        ArrayNode changes = JsonNodeFactory.instance.arrayNode();
        String oldType = oldList == null ? null : oldList.type().getLabel();
        String newType = newList == null ? null : newList.type().getLabel();
        if (!Objects.equals(oldType, newType)) {
            changes.addObject().put("field", "type").put("old", oldType).put("new", newType);
        }
        List<String> oldValues = oldList == null ? List.of() : oldList.values();
        List<String> newValues = newList == null ? List.of() : newList.values();
        changes.addObject()
                .put("field", "value_count")
                .put("old", oldValues.size())
                .put("new", newValues.size());
        addDifference("added_values", newValues, oldValues, changes);
        addDifference("removed_values", oldValues, newValues, changes);
        return changes;
    }

    private static void addDifference(String field, List<String> values, List<String> otherValues, ArrayNode changes) {
        Set<String> otherSet = new HashSet<>(otherValues);
        List<String> difference = values.stream()
                .filter(value -> !otherSet.contains(value))
                .limit(MAX_LISTED_VALUE_COUNT)
                .toList();
        if (!difference.isEmpty()) {
            difference.forEach(
                    changes.addObject().put("field", field).putNull("old").putArray("new")::add);
        }
    }
}
