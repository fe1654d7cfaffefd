package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.saltmarsh.campaign.Dollars;
import java.io.IOException;
import java.io.Writer;
import java.util.Arrays;
import org.apache.commons.csv.CSVPrinter;

/** Writes the format of {@link CampaignCsvReader}. Only a campaign's first row has its budget, so the column sums. */
final class CampaignCsvWriter {
    private final CSVPrinter printer;

    CampaignCsvWriter(Writer output) throws IOException {
        printer = CsvText.openPrinter(
                output,
                Arrays.stream(CsvColumn.values()).map(CsvColumn::getHeader).toList());
    }

    void writeCampaign(JsonNode tree) throws IOException {
        JsonNode sharedFields = tree;
        for (JsonNode creative : tree.path("creatives")) {
            for (CsvColumn column : CsvColumn.values()) {
                JsonNode parent = switch (column.parent) {
                    case CAMPAIGN -> column == CsvColumn.ID || column == CsvColumn.VERSION ? tree : sharedFields;
                    case TARGETING -> sharedFields.path("targeting");
                    case CREATIVE -> creative;
                };
                JsonNode value = parent.path(column.fieldName);
                boolean isEmpty = !value.isValueNode() && value.isEmpty();
                printer.print(isEmpty ? null : formatCell(column, value));
            }
            printer.println();
            sharedFields = MissingNode.getInstance();
        }
    }

    private static String formatCell(CsvColumn column, JsonNode value) {
        return switch (column.type) {
            case JSON_OBJECT -> value.toString();
            case TEXT -> formatText(value);
            case TEXT_LIST, INTEGER_LIST, DEVICE_TYPE_LIST -> formatList(value);
            case INTEGER, START_TIME, END_TIME -> value.asText();
            case DOLLARS -> AmountParser.formatMicros(value.asLong(), Dollars.TOTAL);
            case CPM -> AmountParser.formatMicros(value.asLong(), Dollars.CPM);
        };
    }

    private static String formatText(JsonNode text) {
        String cell = CsvText.encodeText(text.asText());
        return AmbiguousCells.findTextViolation(cell) == null ? cell : text.toString();
    }

    private static String formatList(JsonNode list) {
        String cell =
                CsvText.encodeList(list.valueStream().map(JsonNode::asText).toList());
        return AmbiguousCells.findListViolation(cell) == null ? cell : list.toString();
    }
}
