package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code saltmarsh campaign} that change one campaign. */
final class CampaignEditCommands {
    private CampaignEditCommands() {}

    @Command(
            name = "create",
            description = "Create a campaign. Fails if the id exists.",
            sortOptions = false,
            abbreviateSynopsis = true,
            footer = {
                "",
                "Examples:",
                "  saltmarsh campaign create spring-sale --advertiser acme --budget 500 \\",
                "    --bid-cpm 2.50 --countries US,CA --size 300x250 --markup '<b>Sale</b>'",
                "  saltmarsh campaign create march --file march.json --budget 3100 --pacing even \\",
                "    --time-zone America/New_York --start-time 2027-03-01 --end-time 2027-03-31",
                "  saltmarsh campaign create trailer --file video-campaign.json"
            })
    static final class Create extends SingleCampaignCommand {
        @Mixin
        private CampaignFieldOptions fields;

        @Mixin
        private HighPriceOption highPrice;

        @Override
        void runCommand(AdminClient client) throws IOException {
            ObjectNode campaign =
                    fields.applyOptions(JsonNodeFactory.instance.objectNode().put("id", campaignId));
            if (!Stream.of("advertiser_id", "budget_micros", "bid_price_micros", "creatives")
                    .allMatch(campaign::has)) {
                throw new UsageException(
                        "a new campaign needs --advertiser, --budget, --bid-cpm, --size and --markup, or their fields in --file");
            }
            Map<String, String> headers = Map.of("Content-Type", "application/json", "If-None-Match", "*");
            // The version shows that this creation follows any earlier pause of its id.
            String query =
                    "?" + highPrice.formatParameter() + formatParameter("list_version", client.fetchListVersion());
            printCampaign(requestCampaign(client, "PUT", query, headers, campaign.toString()));
        }
    }

    @Command(
            name = "update",
            description =
                    "Change some fields of a campaign; an empty value resets a field. Fails rather than overwrite a concurrent change.",
            sortOptions = false,
            abbreviateSynopsis = true,
            footer = {
                "",
                "Examples:",
                "  saltmarsh campaign update spring-sale --budget 750 --if-match 12",
                "  saltmarsh campaign update spring-sale --countries '' --end-time 2027-06-01"
            })
    static final class Update extends SingleCampaignCommand {
        @Mixin
        private CampaignFieldOptions fields;

        @Mixin
        private HighPriceOption highPrice;

        @Option(
                names = "--if-match",
                paramLabel = "VERSION",
                description = "Fail unless the campaign still has the version that 'campaign get' showed.")
        private @Nullable String expectedVersion;

        @Override
        void runCommand(AdminClient client) throws IOException {
            if (expectedVersion != null && !expectedVersion.matches("\\d+(\\.\\d+)?")) {
                throw new UsageException(
                        "--if-match=%s must be a version that 'campaign get' showed, such as 12 or 12.3"
                                .formatted(expectedVersion));
            }
            VersionedCampaign current = getCampaign(client);
            ObjectNode campaign = fields.applyOptions((ObjectNode) current.fields());
            String entityTag = '"' + Objects.toString(expectedVersion, current.version()) + '"';
            Map<String, String> headers = Map.of("Content-Type", "application/json", "If-Match", entityTag);
            printCampaign(
                    requestCampaign(client, "PUT", "?" + highPrice.formatParameter(), headers, campaign.toString()));
        }
    }

    @Command(
            name = "pause",
            description = "Pause a campaign. No request sent after the command succeeds gets its bid.",
            footer = {"", "Example:", "  saltmarsh campaign pause spring-sale"})
    static final class Pause extends SingleCampaignCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            printCampaign(requestCampaign(client, "POST", ":pause", Map.of(), ""));
        }
    }

    @Command(
            name = "resume",
            description = "Let a paused campaign bid again. Fails rather than undo a concurrent pause.",
            footer = {"", "Example:", "  saltmarsh campaign resume spring-sale"})
    static final class Resume extends SingleCampaignCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            String entityTag = '"' + getCampaign(client).version() + '"';
            printCampaign(requestCampaign(client, "POST", ":resume", Map.of("If-Match", entityTag), ""));
        }
    }
}
