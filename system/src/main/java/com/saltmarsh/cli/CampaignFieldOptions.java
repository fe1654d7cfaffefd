package com.saltmarsh.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.admin.format.TimeParser;
import com.saltmarsh.campaign.Dollars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set a campaign's fields. An absent option keeps its field, and an empty one resets it. */
final class CampaignFieldOptions {
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Fields in the API's JSON form. Other options override them.")
    private @Nullable Path file;

    @Option(names = "--advertiser", paramLabel = "ID", description = "The advertiser's id.")
    private @Nullable String advertiserId;

    @Option(names = "--status", paramLabel = "STATUS", description = "active or paused.")
    private @Nullable String status;

    @Option(names = "--budget", paramLabel = "USD", description = "The total budget.")
    private @Nullable String budget;

    @Option(names = "--bid-cpm", paramLabel = "USD", description = "The price of 1000 impressions.")
    private @Nullable String bidCpm;

    @Option(names = "--max-bid-cpm", paramLabel = "USD", description = "The highest floor to meet. Default: --bid-cpm.")
    private @Nullable String maxBidCpm;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "Such as 2027-01-31 (00:00 UTC) or 2027-01-31T18:00:00Z.")
    private @Nullable String startTime;

    @Option(names = "--end-time", paramLabel = "TIME", description = "In the same form as --start-time.")
    private @Nullable String endTime;

    @Option(names = "--deal-ids", paramLabel = "LIST", description = "Comma-separated deals to bid on.")
    private @Nullable String dealIds;

    @Option(names = "--countries", paramLabel = "LIST", description = "Comma-separated ISO 3166-1 codes.")
    private @Nullable String countries;

    @Option(names = "--domains", paramLabel = "LIST", description = "Comma-separated site domains and app bundles.")
    private @Nullable String domains;

    @Option(names = "--device-types", paramLabel = "LIST", description = "Comma-separated OpenRTB device types.")
    private @Nullable String deviceTypes;

    @Option(names = "--segments", paramLabel = "LIST", description = "Comma-separated user segment ids.")
    private @Nullable String segments;

    @Option(
            names = "--creative-id",
            paramLabel = "ID",
            description = "The creative to add or change. Default: the only one, or c1.")
    private @Nullable String creativeId;

    @Option(names = "--size", paramLabel = "WxH", description = "The banner creative's size in pixels.")
    private @Nullable String size;

    @Option(names = "--markup", paramLabel = "HTML", description = "The creative's markup.")
    private @Nullable String markup;

    @Option(names = "--advertiser-domain", paramLabel = "DOMAIN", description = "The creative's advertiser domain.")
    private @Nullable String advertiserDomain;

    @Option(names = "--categories", paramLabel = "LIST", description = "The creative's comma-separated IAB categories.")
    private @Nullable String categories;

    /** Returns a copy of {@code campaign} with the options applied. */
    ObjectNode applyOptions(ObjectNode campaign) throws IOException {
        ObjectNode patch = readFile();
        setField(patch, "advertiser_id", "--advertiser", advertiserId, text -> text);
        setField(patch, "status", "--status", status, text -> text);
        setField(patch, "budget_micros", "--budget", budget, Dollars.TOTAL::parseMicros);
        setField(patch, "bid_price_micros", "--bid-cpm", bidCpm, Dollars.CPM::parseMicros);
        setField(patch, "max_bid_price_micros", "--max-bid-cpm", maxBidCpm, Dollars.CPM::parseMicros);
        setField(patch, "start_time", "--start-time", startTime, CampaignFieldOptions::parseTime);
        setField(patch, "end_time", "--end-time", endTime, CampaignFieldOptions::parseTime);
        ObjectNode result = CampaignPatch.applyPatch(campaign, patch);
        ObjectNode targeting = result.withObjectProperty("targeting");
        setField(targeting, "deal_ids", "--deal-ids", dealIds, CampaignFieldOptions::splitList);
        setField(targeting, "countries", "--countries", countries, CampaignFieldOptions::splitList);
        setField(targeting, "domains", "--domains", domains, CampaignFieldOptions::splitList);
        setField(targeting, "device_types", "--device-types", deviceTypes, CampaignFieldOptions::parseIntegers);
        setField(targeting, "segments", "--segments", segments, CampaignFieldOptions::splitList);
        ObjectNode creativePatch = createCreativePatch();
        if (creativeId != null || !creativePatch.isEmpty()) {
            selectCreative(result.withArrayProperty("creatives")).setAll(creativePatch);
        }
        return result;
    }

    private ObjectNode readFile() throws IOException {
        if (file == null) {
            return JSON.createObjectNode();
        }
        if (JSON.readTree(Files.readAllBytes(file)) instanceof ObjectNode fields) {
            return fields;
        }
        throw new IllegalArgumentException("--file=%s must hold one JSON object".formatted(file));
    }

    private ObjectNode createCreativePatch() {
        ObjectNode patch = JSON.createObjectNode();
        if (size != null) {
            if (!size.matches("\\d{1,5}[xX]\\d{1,5}")) {
                throw new IllegalArgumentException("--size=%s must be WIDTHxHEIGHT, such as 300x250".formatted(size));
            }
            String[] dimensions = size.split("[xX]", 2);
            patch.put("width", Integer.parseInt(dimensions[0])).put("height", Integer.parseInt(dimensions[1]));
        }
        setField(patch, "markup", "--markup", markup, text -> text);
        setField(patch, "advertiser_domain", "--advertiser-domain", advertiserDomain, text -> text);
        setField(patch, "categories", "--categories", categories, CampaignFieldOptions::splitList);
        return patch;
    }

    private ObjectNode selectCreative(ArrayNode creatives) {
        if (creativeId == null && creatives.size() > 1) {
            throw new IllegalArgumentException(
                    "--creative-id is required; the creatives are " + creatives.findValuesAsText("id"));
        }
        for (JsonNode creative : creatives) {
            if (creative instanceof ObjectNode fields
                    && (creativeId == null
                            || creativeId.equals(fields.path("id").asText()))) {
                return fields;
            }
        }
        return creatives.addObject().put("id", Objects.requireNonNullElse(creativeId, "c1"));
    }

    private static void setField(
            ObjectNode parent, String field, String option, @Nullable String text, Function<String, Object> parser) {
        if (text == null) {
            return;
        }
        try {
            parent.set(field, text.isEmpty() ? JSON.nullNode() : JSON.valueToTree(parser.apply(text)));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("%s=%s %s".formatted(option, text, exception.getMessage()), exception);
        }
    }

    private static String parseTime(String text) {
        return TimeParser.parseSingleTime(text).toString();
    }

    private static List<String> splitList(String text) {
        return Arrays.stream(text.split(",")).map(String::strip).toList();
    }

    private static List<Integer> parseIntegers(String text) {
        if (!splitList(text).stream().allMatch(element -> element.matches("\\d{1,9}"))) {
            throw new IllegalArgumentException("must be comma-separated whole numbers");
        }
        return splitList(text).stream().map(Integer::valueOf).toList();
    }
}
