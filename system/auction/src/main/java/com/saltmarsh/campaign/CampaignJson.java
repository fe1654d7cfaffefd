package com.saltmarsh.campaign;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The public JSON form of a campaign. Reading validates, and throws {@link InvalidCampaignException}. An unknown or
 * duplicate field is an error, because a misspelled targeting list would otherwise match every request.
 */
public final class CampaignJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private CampaignJson() {}

    public static Campaign parse(String json) {
        return parse(json.getBytes(StandardCharsets.UTF_8));
    }

    public static Campaign parse(byte[] json) {
        return fromTree(readTree(json, 0, json.length), _ -> null, _ -> List.of());
    }

    public static JsonNode readTree(byte[] json, int offset, int length) {
        try {
            return MAPPER.readTree(json, offset, length);
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException syntaxError
                    ? JsonErrors.describeError(syntaxError)
                    : e.getMessage();
            throw new InvalidCampaignException(List.of(new FieldError("campaign", "malformed JSON: " + cause)));
        }
    }

    /** Parses a field that a cell or an option gives as JSON, or throws {@link IllegalArgumentException} with the broken rule. */
    public static JsonNode parseObject(String json) {
        try {
            if (MAPPER.readTree(json) instanceof ObjectNode object) {
                return object;
            }
            throw new IllegalArgumentException("must be a JSON object");
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(
                    "must be a JSON object: " + JsonErrors.describeError(exception), exception);
        }
    }

    /** Also applies {@code extraRules}. The exception has the first error of every invalid field. */
    public static Campaign fromTree(
            JsonNode tree,
            Function<String, @Nullable Campaign> findStoredCampaign,
            Function<Campaign, List<FieldError>> extraRules) {
        return JsonFields.readRoot(tree, CampaignJson::readCampaign, campaign -> {
            List<FieldError> errors = new ArrayList<>(CampaignValidator.validate(campaign, findStoredCampaign));
            errors.addAll(extraRules.apply(campaign));
            return errors;
        });
    }

    /** Returns the campaign as one line of JSON. */
    public static String format(Campaign campaign) {
        return toTree(campaign).toString();
    }

    public static ObjectNode toTree(Campaign campaign) {
        ObjectNode tree = MAPPER.createObjectNode().put("id", campaign.id());
        putOptionalString(tree, "name", campaign.name());
        tree.put("advertiser_id", campaign.advertiserId())
                .put("status", campaign.status().name().toLowerCase(Locale.ROOT))
                .put("budget_micros", campaign.budgetMicros())
                .put("bid_price_micros", campaign.bidPriceMicros());
        // A default that was written out would stay behind when the reader edits the price and sends the campaign back.
        if (campaign.isMaximumSet()) {
            tree.put("max_bid_price_micros", campaign.maxBidPriceMicros());
        }
        putOptionalString(tree, "seat", campaign.seat());
        if (campaign.startTime() != null) {
            tree.put("start_time", campaign.startTime().toString());
        }
        if (campaign.endTime() != null) {
            tree.put("end_time", campaign.endTime().toString());
        }
        writePacing(campaign.pacing(), tree);
        writeTargeting(campaign.targeting(), tree.putObject("targeting"));
        ArrayNode creatives = tree.putArray("creatives");
        campaign.creatives().forEach(creative -> writeCreative(creative, creatives.addObject()));
        return tree;
    }

    private static Campaign readCampaign(JsonFields fields) {
        fields.requireFields("id", "advertiser_id", "budget_micros", "bid_price_micros", "creatives");
        long bidPriceMicros = fields.readLong("bid_price_micros", 0);
        return new Campaign(
                fields.readString("id"),
                fields.readString("advertiser_id"),
                fields.readEnum("status", Campaign.Status.ACTIVE),
                fields.readLong("budget_micros", 0),
                bidPriceMicros,
                fields.readLong("max_bid_price_micros", bidPriceMicros),
                fields.readTime("start_time"),
                fields.readTime("end_time"),
                fields.readObject("targeting", CampaignJson::readTargeting, Targeting.ANY),
                fields.readObjects("creatives", CampaignJson::readCreative),
                fields.readString("seat"),
                false,
                fields.readString("name"),
                readPacing(fields));
    }

    private static Pacing readPacing(JsonFields fields) {
        return new Pacing(
                fields.readEnum("pacing", Pacing.Mode.ASAP),
                fields.readLimit("daily_budget_micros"),
                fields.readTimeZone("time_zone"));
    }

    /** Writes only what is set, so a client of an earlier release sees no new field in its campaigns. */
    private static void writePacing(Pacing pacing, ObjectNode tree) {
        if (pacing.isEven()) {
            tree.put("pacing", "even");
        }
        if (pacing.hasDailyBudget()) {
            tree.put("daily_budget_micros", pacing.dailyBudgetMicros());
        }
        if (!pacing.timeZone().equals(TimeZones.UTC)) {
            tree.put("time_zone", pacing.timeZone());
        }
    }

    private static Targeting readTargeting(JsonFields fields) {
        return new Targeting(
                fields.readStrings("deal_ids"),
                fields.readStrings("countries"),
                fields.readStrings("domains"),
                fields.readDeviceTypes("device_types"),
                fields.readStrings("segments"),
                new Exclusions(
                        fields.readStrings("excluded_domains"),
                        fields.readStrings("excluded_countries"),
                        fields.readStrings("excluded_segments"),
                        fields.readStrings("excluded_list_ids")));
    }

    private static Creative readCreative(JsonFields fields) {
        fields.requireFields("id");
        String id = fields.readString("id");
        Creative.Format format = fields.readEnum("format", Creative.Format.BANNER);
        switch (format) {
            case BANNER -> fields.requireFields("markup", "width", "height");
            case VIDEO -> fields.requireFields("markup", "duration_seconds", "mime_type");
            case NATIVE -> fields.requireFields("native");
        }
        return new Creative(
                        id,
                        format,
                        fields.readInt("width", 0),
                        fields.readInt("height", 0),
                        fields.readInt("duration_seconds", 0),
                        fields.readString("mime_type"),
                        fields.readString("markup"),
                        fields.readString("advertiser_domain"),
                        fields.readStrings("categories"),
                        readMetadata(fields))
                .withNoticeUrls(new NoticeUrls(
                        fields.readString("win_notice_url"),
                        fields.readString("billing_notice_url"),
                        fields.readString("loss_notice_url")))
                .withNativeAd(fields.readObject("native", NativeAdJson::readAd, NativeAd.NONE));
    }

    private static CreativeMetadata readMetadata(JsonFields fields) {
        return new CreativeMetadata(
                fields.readInts("attributes"),
                fields.readString("language"),
                fields.readString("app_bundle"),
                fields.readStrings("mime_types"),
                fields.readInts("api_frameworks"),
                fields.readInt("category_taxonomy", CreativeMetadata.DEFAULT_TAXONOMY));
    }

    private static void writeTargeting(Targeting targeting, ObjectNode tree) {
        targeting.dealIds().forEach(tree.putArray("deal_ids")::add);
        targeting.countries().forEach(tree.putArray("countries")::add);
        targeting.domains().forEach(tree.putArray("domains")::add);
        targeting.deviceTypes().forEach(tree.putArray("device_types")::add);
        targeting.segments().forEach(tree.putArray("segments")::add);
        putOptionalStrings(tree, "excluded_domains", targeting.exclusions().domains());
        putOptionalStrings(tree, "excluded_countries", targeting.exclusions().countries());
        putOptionalStrings(tree, "excluded_segments", targeting.exclusions().segments());
        putOptionalStrings(tree, "excluded_list_ids", targeting.exclusions().listIds());
    }

    private static void putOptionalStrings(ObjectNode tree, String name, List<String> values) {
        if (!values.isEmpty()) {
            values.forEach(tree.putArray(name)::add);
        }
    }

    private static void writeCreative(Creative creative, ObjectNode tree) {
        tree.put("id", creative.id()).put("format", creative.format().name().toLowerCase(Locale.ROOT));
        if (creative.width() != 0 || creative.height() != 0) {
            tree.put("width", creative.width()).put("height", creative.height());
        }
        if (creative.durationSeconds() != 0) {
            tree.put("duration_seconds", creative.durationSeconds());
        }
        putOptionalString(tree, "mime_type", creative.mimeType());
        if (creative.format() == Creative.Format.NATIVE) {
            NativeAdJson.writeAd(creative.nativeAd(), tree.putObject("native"));
        } else {
            tree.put("markup", creative.markup());
        }
        putOptionalString(tree, "advertiser_domain", creative.advertiserDomain());
        creative.categories().forEach(tree.putArray("categories")::add);
        writeMetadata(creative.metadata(), tree);
        putOptionalString(tree, "win_notice_url", creative.noticeUrls().winUrl());
        putOptionalString(tree, "billing_notice_url", creative.noticeUrls().billingUrl());
        putOptionalString(tree, "loss_notice_url", creative.noticeUrls().lossUrl());
    }

    /** Writes only what is declared. */
    private static void writeMetadata(CreativeMetadata metadata, ObjectNode tree) {
        if (metadata.categoryTaxonomy() != CreativeMetadata.DEFAULT_TAXONOMY) {
            tree.put("category_taxonomy", metadata.categoryTaxonomy());
        }
        metadata.attributes()
                .forEach(code -> tree.withArrayProperty("attributes").add(code));
        putOptionalString(tree, "language", metadata.language());
        putOptionalString(tree, "app_bundle", metadata.appBundle());
        putOptionalStrings(tree, "mime_types", metadata.mimeTypes());
        metadata.apiFrameworks()
                .forEach(code -> tree.withArrayProperty("api_frameworks").add(code));
    }

    private static void putOptionalString(ObjectNode tree, String name, String value) {
        if (!value.isEmpty()) {
            tree.put(name, value);
        }
    }
}
