package com.saltmarsh.cli;

import static com.saltmarsh.cli.CampaignText.formatAmount;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.http.ApiJson;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh spend}, which is also {@code saltmarsh campaign spend}. */
@Command(
        name = "spend",
        description = "Show the spend of one campaign or of all. Fails if a report is more than 2 s old.",
        footer = {"", "Examples:", "  saltmarsh spend spring-sale", "  saltmarsh spend --allow-stale --json"})
final class SpendCommand extends AdminApiCommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "A campaign's id. Default: all campaigns.")
    private @Nullable String campaignId;

    @Option(names = "--allow-stale", description = "Show the last known figures of a stale report.")
    private boolean allowStale;

    @Override
    void runCommand(AdminClient client) throws IOException {
        String target =
                (campaignId == null ? "/v1" : formatCampaignPath(campaignId)) + "/spend?allow_stale=" + allowStale;
        var table = new TextTable(
                "CAMPAIGN",
                "BUDGET",
                "SPENT",
                "LEASED",
                "IN_DOUBT",
                "AVAILABLE",
                "PRESUMED",
                "TODAY",
                "EXPECTED",
                "AS_OF");
        int staleCount = 0;
        try (MappingIterator<JsonNode> reports =
                ApiJson.MAPPER.readerFor(JsonNode.class).readValues(client.openStream(target))) {
            while (reports.hasNextValue()) {
                JsonNode report = reports.nextValue();
                staleCount += report.path("stale").asBoolean() ? 1 : 0;
                if (isJson) {
                    output.println(report);
                } else {
                    addRow(report, table);
                }
            }
        }
        output.print(isJson ? "" : table);
        if (staleCount > 0 && !allowStale) {
            throw new IOException(
                    "stale reports: %d; --allow-stale shows their last known figures".formatted(staleCount));
        }
    }

    private static void addRow(JsonNode report, TextTable table) {
        table.addRow(
                report.path("campaign_id").asText(),
                formatAmount(report, "budget_micros"),
                formatAmount(report, "spent_micros"),
                formatAmount(report, "leased_micros"),
                formatAmount(report, "in_doubt_micros"),
                formatAmount(report, "available_micros"),
                formatAmount(report, "presumed_micros"),
                formatAmount(report, "today_spent_micros"),
                formatAmount(report, "expected_spent_micros"),
                report.path("as_of").asText("-") + (report.path("stale").asBoolean() ? " (stale)" : ""));
    }
}
