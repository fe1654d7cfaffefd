package com.saltmarsh.cli;

import static com.saltmarsh.cli.CampaignText.formatCpm;
import static com.saltmarsh.cli.CampaignText.formatDollars;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh campaign} that only read. */
final class CampaignQueryCommands {
    private CampaignQueryCommands() {}

    /** The options that select campaigns. */
    static final class FilterOptions {
        @Option(names = "--advertiser", paramLabel = "ID", description = "Only this advertiser's campaigns.")
        private @Nullable String advertiserId;

        @Option(names = "--status", paramLabel = "STATUS", description = "Only active or only paused campaigns.")
        private @Nullable String status;

        @Option(
                names = "--state",
                paramLabel = "STATE",
                description = "Only campaigns with this STATUS in 'campaign list'.")
        private @Nullable String state;

        @Option(
                names = "--search",
                paramLabel = "WORDS",
                description = "Only campaigns with each word in their name, id or advertiser.")
        private @Nullable String search;

        String formatParameters() {
            return AdminApiCommand.formatParameter("advertiser_id", advertiserId)
                    + AdminApiCommand.formatParameter("status", status)
                    + AdminApiCommand.formatParameter("state", state)
                    + AdminApiCommand.formatParameter("search", search);
        }
    }

    @Command(
            name = "get",
            description = "Show a campaign.",
            footer = {"", "Example:", "  saltmarsh campaign get spring-sale --json"})
    static final class Get extends SingleCampaignCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            printCampaign(getCampaign(client));
        }
    }

    @Command(
            name = "list",
            description = {
                "List campaigns with their spend rate over the last 10 s.",
                "STATUS is active, not_started, daily_budget_reached, exhausted, paused or ended. --status selects by the stored status, so active includes all that are not paused.",
                "EXPECTED is the spend that an even schedule has reached. TODAY is the spend of the campaign's local day."
            },
            footer = {"", "Example:", "  saltmarsh campaign list --advertiser acme --status paused --all"})
    static final class ListAll extends AdminApiCommand {
        @Mixin
        private FilterOptions filter;

        @Option(
                names = "--sort",
                paramLabel = "KEY",
                description =
                        "created, name, spent, spend_rate, budget, budget_used, pace (furthest behind the schedule first) or end_time; --sort=-KEY descends. Default: created.")
        private @Nullable String sort;

        @Mixin
        private PageOptions pages;

        @Override
        void runCommand(AdminClient client) throws IOException {
            var table =
                    new TextTable("ID", "ADVERTISER", "STATUS", "BUDGET", "SPENT", "EXPECTED", "TODAY", "RATE", "BID");
            pages.readEntries(
                    client,
                    "/v1/campaigns",
                    filter.formatParameters() + formatParameter("sort", sort),
                    "campaigns",
                    (campaign, page) -> {
                        JsonNode delivery =
                                page.path("delivery").path(campaign.path("id").asText());
                        if (isJson) {
                            output.println(((ObjectNode) campaign).<JsonNode>set("delivery", delivery));
                            return;
                        }
                        JsonNode rate = delivery.path("spend_micros_per_second");
                        table.addRow(
                                campaign.path("id").asText(),
                                campaign.path("advertiser_id").asText(),
                                delivery.path("state").asText(),
                                formatDollars(campaign.path("budget_micros")),
                                formatDollars(delivery.path("spent_micros"))
                                        + (delivery.path("stale").asBoolean() ? " (stale)" : ""),
                                CampaignText.formatAmount(delivery, "expected_spent_micros"),
                                formatDollars(delivery.path("today_spent_micros"))
                                        + (campaign.has("daily_budget_micros")
                                                ? " of " + formatDollars(campaign.path("daily_budget_micros"))
                                                : ""),
                                rate.isMissingNode() ? "-" : formatDollars(rate) + "/s",
                                formatCpm(campaign.path("bid_price_micros")));
                    });
            output.print(isJson ? "" : table);
        }
    }

    @Command(
            name = "audit",
            description = "List changes, newest first, with the token's name and the old and new values.",
            footer = {"", "Example:", "  saltmarsh campaign audit spring-sale --limit 10"})
    static final class Audit extends AdminApiCommand {
        @Parameters(paramLabel = "ID", arity = "0..1", description = "A campaign's id. Default: all campaigns.")
        private @Nullable String campaignId;

        @Mixin
        private PageOptions pages;

        @Override
        void runCommand(AdminClient client) throws IOException {
            var table = new TextTable("VERSION", "TIME", "TOKEN", "CAMPAIGN", "ACTION", "CHANGES");
            BiConsumer<JsonNode, JsonNode> addRow = (entry, _) -> table.addRow(
                    entry.path("version"),
                    entry.path("time").asText(),
                    entry.path("token_name").asText(),
                    entry.has("list_id")
                            ? "list " + entry.path("list_id").asText()
                            : entry.path("campaign_id").asText(),
                    entry.path("action").asText(),
                    CampaignText.formatChanges(entry));
            pages.readEntries(
                    client,
                    "/v1/audit",
                    formatParameter("campaign_id", campaignId),
                    "entries",
                    isJson ? (entry, _) -> output.println(entry) : addRow);
            output.print(isJson ? "" : table);
        }
    }

    @Command(
            name = "explain",
            description = "Say why a campaign is not spending.",
            footer = {"", "Example:", "  saltmarsh campaign explain spring-sale"})
    static final class Explain extends SingleCampaignCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode explanation = client.getJson(formatCampaignPath(campaignId) + "/explain");
            if (isJson) {
                output.println(explanation);
                return;
            }
            for (JsonNode reason : explanation.path("reasons")) {
                output.println(reason.path("code").asText() + ": "
                        + reason.path("message").asText());
            }
            if (explanation.path("reasons").isEmpty()) {
                output.println("Nothing prevents the campaign from spending.");
            }
            JsonNode sample = explanation.path("sample");
            output.printf(
                    "Spent %s of %s%s.%n",
                    formatDollars(explanation.path("spent_micros")),
                    formatDollars(explanation.path("budget_micros")),
                    explanation.path("stale").asBoolean() ? " (stale)" : "");
            output.printf(
                    "Recent impressions: %s sampled, %s matching (%s below the floor, %s outbid, %s winning or tied).%n",
                    sample.path("impressions"),
                    sample.path("matching"),
                    sample.path("below_floor"),
                    sample.path("outbid"),
                    sample.path("winning"));
        }
    }
}
