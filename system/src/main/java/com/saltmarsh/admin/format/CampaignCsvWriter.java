package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Dollars;
import java.io.IOException;
import java.io.Writer;
import java.util.Arrays;
import org.apache.commons.csv.CSVPrinter;

/** Writes the format of {@link CampaignCsvReader}. Only a campaign's first row has its budget, so the column sums. */
public final class CampaignCsvWriter {
    private final CSVPrinter printer;

    public CampaignCsvWriter(Writer output) throws IOException {
        printer = CsvText.openPrinter(
                output,
                Arrays.stream(CsvColumn.values()).map(CsvColumn::getHeader).toList());
    }

    public void writeCampaign(Campaign campaign) throws IOException {
        JsonNode tree = CampaignJson.toTree(campaign);
        JsonNode sharedFields = tree;
        for (JsonNode creative : tree.path("creatives")) {
            for (CsvColumn column : CsvColumn.values()) {
                JsonNode parent = switch (column.parent) {
                    case CAMPAIGN -> column == CsvColumn.ID ? tree : sharedFields;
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
            case TEXT -> CsvText.encodeText(value.asText());
            case TEXT_LIST, INTEGER_LIST ->
                CsvText.encodeList(value.valueStream().map(JsonNode::asText).toList());
            case INTEGER, TIME -> value.asText();
            case DOLLARS -> Dollars.TOTAL.formatMicros(value.asLong());
            case CPM -> Dollars.CPM.formatMicros(value.asLong());
        };
    }
}
