package com.saltmarsh.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.admin.format.TimeParser;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.campaign.TimeZones;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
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

    @Option(names = "--name", paramLabel = "TEXT", description = "A label for people.")
    private @Nullable String name;

    @Option(names = "--advertiser", paramLabel = "ID", description = "The advertiser's id.")
    private @Nullable String advertiserId;

    @Option(names = "--seat", paramLabel = "ID", description = "The buyer seat.")
    private @Nullable String seat;

    @Option(names = "--status", paramLabel = "STATUS", description = "active or paused.")
    private @Nullable String status;

    @Option(names = "--budget", paramLabel = "USD", description = "The total budget.")
    private @Nullable String budget;

    @Option(
            names = "--daily-budget",
            paramLabel = "USD",
            description = "A hard limit on the bids of one day in --time-zone.")
    private @Nullable String dailyBudget;

    @Option(
            names = "--pacing",
            paramLabel = "MODE",
            description =
                    "asap, or even, which spreads the budget until --end-time and the daily budget over the day. Default: asap.")
    private @Nullable String pacing;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of the day, and of times without an offset, such as America/New_York. Default: UTC.")
    private @Nullable String timeZone;

    @Option(names = "--bid-cpm", paramLabel = "USD", description = "The price of 1000 impressions.")
    private @Nullable String bidCpm;

    @Option(names = "--max-bid-cpm", paramLabel = "USD", description = "The highest floor to meet. Default: --bid-cpm.")
    private @Nullable String maxBidCpm;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "Such as 2027-01-31 (00:00 in --time-zone) or 2027-01-31T18:00:00Z.")
    private @Nullable String startTime;

    @Option(names = "--end-time", paramLabel = "TIME", description = "As --start-time. A date alone includes that day.")
    private @Nullable String endTime;

    @Option(names = "--deal-ids", paramLabel = "LIST", description = "Comma-separated deals to bid on.")
    private @Nullable String dealIds;

    @Option(names = "--countries", paramLabel = "LIST", description = "Comma-separated ISO 3166-1 codes.")
    private @Nullable String countries;

    @Option(names = "--domains", paramLabel = "LIST", description = "Comma-separated site domains and app bundles.")
    private @Nullable String domains;

    @Option(
            names = "--device-types",
            paramLabel = "LIST",
            description = "Comma-separated names or numbers, such as phone,tablet.")
    private @Nullable String deviceTypes;

    @Option(names = "--segments", paramLabel = "LIST", description = "Comma-separated user segment ids.")
    private @Nullable String segments;

    @Option(
            names = "--excluded-domains",
            paramLabel = "LIST",
            description = "Comma-separated domains, with their subdomains, and app bundles not to bid on.")
    private @Nullable String excludedDomains;

    @Option(
            names = "--excluded-countries",
            paramLabel = "LIST",
            description = "Comma-separated countries not to bid in.")
    private @Nullable String excludedCountries;

    @Option(
            names = "--excluded-segments",
            paramLabel = "LIST",
            description = "Comma-separated user segments not to bid on.")
    private @Nullable String excludedSegments;

    @Option(
            names = "--excluded-list-ids",
            paramLabel = "LIST",
            description = "Comma-separated ids of shared lists; see 'saltmarsh list'.")
    private @Nullable String excludedListIds;

    @Option(
            names = "--creative-id",
            paramLabel = "ID",
            description =
                    "The creative to add or change, and the crid of its bids. Default: the only one, or the campaign's id.")
    private @Nullable String creativeId;

    @Option(names = "--size", paramLabel = "WxH", description = "The banner creative's size in pixels.")
    private @Nullable String size;

    @Option(names = "--markup", paramLabel = "HTML", description = "The creative's markup.")
    private @Nullable String markup;

    @Option(
            names = "--native",
            paramLabel = "JSON",
            description = "Makes the creative native, with this title, link_url, images and data.")
    private @Nullable String nativeAd;

    @Option(names = "--advertiser-domain", paramLabel = "DOMAIN", description = "The creative's advertiser domain.")
    private @Nullable String advertiserDomain;

    @Option(names = "--categories", paramLabel = "LIST", description = "The creative's comma-separated IAB categories.")
    private @Nullable String categories;

    @Option(
            names = "--category-taxonomy",
            paramLabel = "N",
            description = "The AdCOM taxonomy of --categories. Default: 1, IAB 1.0.")
    private @Nullable String categoryTaxonomy;

    @Option(
            names = "--attributes",
            paramLabel = "LIST",
            description = "The creative's comma-separated AdCOM attribute numbers.")
    private @Nullable String attributes;

    @Option(names = "--language", paramLabel = "CODE", description = "The creative's language, such as en or pt-BR.")
    private @Nullable String language;

    @Option(
            names = "--app-bundle",
            paramLabel = "ID",
            description = "The store id of the app that the creative advertises.")
    private @Nullable String appBundle;

    @Option(
            names = "--mime-types",
            paramLabel = "LIST",
            description = "The comma-separated types of content that the creative loads.")
    private @Nullable String mimeTypes;

    @Option(
            names = "--api-frameworks",
            paramLabel = "LIST",
            description = "The comma-separated AdCOM API numbers that the creative requires.")
    private @Nullable String apiFrameworks;

    @Option(
            names = "--win-notice-url",
            paramLabel = "URL",
            description = "The creative's nurl, which the exchange calls when the bid wins.")
    private @Nullable String winNoticeUrl;

    @Option(
            names = "--billing-notice-url",
            paramLabel = "URL",
            description = "The creative's burl, which the exchange calls when the impression is billable.")
    private @Nullable String billingNoticeUrl;

    @Option(
            names = "--loss-notice-url",
            paramLabel = "URL",
            description = "The creative's lurl, which the exchange calls when the bid loses.")
    private @Nullable String lossNoticeUrl;

    /** Returns a copy of {@code campaign} with the options applied. */
    ObjectNode applyOptions(ObjectNode campaign) throws IOException {
        ObjectNode patch = readFile();
        setField(patch, "name", "--name", name, text -> text);
        setField(patch, "advertiser_id", "--advertiser", advertiserId, text -> text);
        setField(patch, "seat", "--seat", seat, text -> text);
        setField(patch, "status", "--status", status, text -> text);
        setField(patch, "budget_micros", "--budget", budget, Dollars.TOTAL::parseMicros);
        setField(patch, "bid_price_micros", "--bid-cpm", bidCpm, Dollars.CPM::parseMicros);
        setField(patch, "max_bid_price_micros", "--max-bid-cpm", maxBidCpm, Dollars.CPM::parseMicros);
        setField(patch, "daily_budget_micros", "--daily-budget", dailyBudget, Dollars.TOTAL::parseMicros);
        setField(patch, "pacing", "--pacing", pacing, text -> text);
        setField(patch, "time_zone", "--time-zone", timeZone, text -> text);
        ObjectNode result = CampaignPatch.applyPatch(campaign, patch);
        ZoneId zone = TimeZones.resolveZone(result.path("time_zone").asText(""));
        setField(
                result,
                "start_time",
                "--start-time",
                startTime,
                text -> TimeParser.parseSingleInterval(text, zone).start().toString());
        setField(
                result,
                "end_time",
                "--end-time",
                endTime,
                text -> TimeParser.parseSingleInterval(text, zone).end().toString());
        ObjectNode targeting = result.withObjectProperty("targeting");
        setField(targeting, "deal_ids", "--deal-ids", dealIds, CampaignFieldOptions::splitList);
        setField(targeting, "countries", "--countries", countries, CampaignFieldOptions::splitList);
        setField(targeting, "domains", "--domains", domains, CampaignFieldOptions::splitList);
        setField(targeting, "device_types", "--device-types", deviceTypes, CampaignFieldOptions::parseCodes);
        setField(targeting, "segments", "--segments", segments, CampaignFieldOptions::splitList);
        setField(targeting, "excluded_domains", "--excluded-domains", excludedDomains, CampaignFieldOptions::splitList);
        setField(
                targeting,
                "excluded_countries",
                "--excluded-countries",
                excludedCountries,
                CampaignFieldOptions::splitList);
        setField(
                targeting,
                "excluded_segments",
                "--excluded-segments",
                excludedSegments,
                CampaignFieldOptions::splitList);
        setField(
                targeting,
                "excluded_list_ids",
                "--excluded-list-ids",
                excludedListIds,
                CampaignFieldOptions::splitList);
        ObjectNode creativePatch = createCreativePatch();
        if (creativeId != null || !creativePatch.isEmpty()) {
            selectCreative(
                            result.withArrayProperty("creatives"),
                            result.path("id").asText())
                    .setAll(creativePatch);
        }
        return result;
    }

    private ObjectNode readFile() throws IOException {
        if (file == null) {
            return JSON.createObjectNode();
        }
        if (JSON.readTree(Files.readAllBytes(file)) instanceof ObjectNode fields) {
            if ((fields.hasNonNull("targeting") && !fields.path("targeting").isObject())
                    || (fields.hasNonNull("creatives")
                            && !fields.path("creatives").isArray())) {
                throw new IllegalArgumentException(
                        "--file=%s must hold targeting as an object, and creatives as an array".formatted(file));
            }
            return fields;
        }
        throw new IllegalArgumentException("--file=%s must hold one JSON object".formatted(file));
    }

    private ObjectNode createCreativePatch() {
        ObjectNode patch = JSON.createObjectNode();
        if (size != null) {
            if (!size.matches("\\d{1,5}[xX]\\d{1,5}")) {
                throw new UsageException("--size=%s must be WIDTHxHEIGHT, such as 300x250".formatted(size));
            }
            String[] dimensions = size.split("[xX]", 2);
            patch.put("width", Integer.parseInt(dimensions[0])).put("height", Integer.parseInt(dimensions[1]));
        }
        if (nativeAd != null) {
            patch.put("format", nativeAd.isEmpty() ? "banner" : "native").putNull("markup");
        }
        setField(patch, "native", "--native", nativeAd, CampaignJson::parseObject);
        setField(patch, "markup", "--markup", markup, text -> text);
        setField(patch, "advertiser_domain", "--advertiser-domain", advertiserDomain, text -> text);
        setField(patch, "categories", "--categories", categories, CampaignFieldOptions::splitList);
        setField(patch, "category_taxonomy", "--category-taxonomy", categoryTaxonomy, CampaignFieldOptions::parseCode);
        setField(patch, "attributes", "--attributes", attributes, CampaignFieldOptions::parseCodes);
        setField(patch, "win_notice_url", "--win-notice-url", winNoticeUrl, text -> text);
        setField(patch, "billing_notice_url", "--billing-notice-url", billingNoticeUrl, text -> text);
        setField(patch, "loss_notice_url", "--loss-notice-url", lossNoticeUrl, text -> text);
        setField(patch, "language", "--language", language, text -> text);
        setField(patch, "app_bundle", "--app-bundle", appBundle, text -> text);
        setField(patch, "mime_types", "--mime-types", mimeTypes, CampaignFieldOptions::splitList);
        setField(patch, "api_frameworks", "--api-frameworks", apiFrameworks, CampaignFieldOptions::parseCodes);
        return patch;
    }

    private ObjectNode selectCreative(ArrayNode creatives, String campaignId) {
        if (creativeId == null && creatives.size() > 1) {
            throw new UsageException(
                    "--creative-id is required; the creatives are " + creatives.findValuesAsText("id"));
        }
        for (JsonNode creative : creatives) {
            if (creative instanceof ObjectNode fields
                    && (creativeId == null
                            || creativeId.equals(fields.path("id").asText()))) {
                return fields;
            }
        }
        if (advertiserDomain == null) {
            System.err.println(
                    "Warning: without --advertiser-domain, bids have an empty adomain, which many exchanges reject.");
        }
        // Exchanges tell ads apart by crid alone, so the default must differ between campaigns.
        return creatives.addObject().put("id", Objects.requireNonNullElse(creativeId, campaignId));
    }

    private static void setField(
            ObjectNode parent, String field, String option, @Nullable String text, Function<String, Object> parser) {
        if (text == null) {
            return;
        }
        try {
            parent.set(field, text.isEmpty() ? JSON.nullNode() : JSON.valueToTree(parser.apply(text)));
        } catch (IllegalArgumentException exception) {
            throw new UsageException("%s=%s %s".formatted(option, text, exception.getMessage()), exception);
        }
    }

    private static List<String> splitList(String text) {
        if (text.replace(',', ' ').isBlank()) {
            throw new IllegalArgumentException("has only separators; give '' for an empty list");
        }
        return Arrays.stream(text.split(",")).map(String::strip).toList();
    }

    private static List<Object> parseCodes(String text) {
        return splitList(text).stream().map(CampaignFieldOptions::parseCode).toList();
    }

    /** Returns a number, or else the text, which the API resolves as a name or refuses. */
    private static Object parseCode(String text) {
        return text.matches("\\d{1,10}") && Long.parseLong(text) <= Integer.MAX_VALUE ? Integer.valueOf(text) : text;
    }
}
