package com.saltmarsh.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.campaign.Dollars;

/** Renders the admin API's campaigns and changes for a terminal, with amounts in dollars. */
final class CampaignText {
    private static final int MAX_VALUE_LENGTH = 200;

    private CampaignText() {}

    static String formatDollars(JsonNode micros) {
        return "$" + Dollars.TOTAL.formatMicros(micros.asLong());
    }

    /** Returns a dash if {@code parent} lacks {@code field}. */
    static String formatAmount(JsonNode parent, String field) {
        return parent.has(field) ? formatDollars(parent.path(field)) : "-";
    }

    static String formatCpm(JsonNode micros) {
        return "$" + Dollars.CPM.formatMicros(micros.asLong()) + " CPM";
    }

    static String formatCampaign(JsonNode campaign, String version) {
        var table = new TextTable("version", version);
        campaign.forEachEntry((field, value) -> {
            switch (field) {
                case "targeting" -> value.forEachEntry((name, list) -> table.addRow(name, formatValue(name, list)));
                case "creatives" -> value.forEach(creative -> table.addRow("creative", formatValue(field, creative)));
                default -> table.addRow(formatFieldName(field), formatValue(field, value));
            }
        });
        return table.toString().stripTrailing();
    }

    /** Summarizes an audit entry or a difference of a dry run. */
    static String formatChanges(JsonNode entry) {
        boolean isCreation = entry.path("action").asText().equals("create");
        return entry.path("changes")
                .valueStream()
                .filter(change -> !isCreation || isStatedValue(change))
                .map(change -> {
                    String field = change.path("field").asText();
                    String oldValue = isCreation ? "" : formatValue(field, change.path("old")) + " -> ";
                    return formatFieldName(field) + ": " + oldValue + formatValue(field, change.path("new"));
                })
                .collect(joining("; "));
    }

    /** The table has a column for the id, and an empty list is the default. */
    private static boolean isStatedValue(JsonNode change) {
        JsonNode value = change.path("new");
        return !change.path("field").asText().equals("id") && !(value.isArray() && value.isEmpty());
    }

    private static String formatFieldName(String field) {
        return field.replace("_micros", "");
    }

    static String formatValue(String field, JsonNode value) {
        if (value.isNull() || (value.isArray() && value.isEmpty())) {
            return "-";
        }
        if (field.endsWith("_micros")) {
            return field.endsWith("price_micros") ? formatCpm(value) : formatDollars(value);
        }
        String text = value.isArray()
                ? value.valueStream()
                        .map(element -> formatValue(field, element))
                        .collect(joining(", "))
                : value.isObject() ? value.toString() : value.asText();
        return text.length() <= MAX_VALUE_LENGTH ? text : text.substring(0, MAX_VALUE_LENGTH) + "...";
    }
}
