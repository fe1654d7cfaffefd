package com.saltmarsh.admin.format;

import com.saltmarsh.protocol.ledger.CampaignField;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A column of the campaign CSV format, and the JSON field that it holds. */
enum CsvColumn {
    ID(Parent.CAMPAIGN, "id", Type.TEXT, "campaign_id"),
    NAME(Parent.CAMPAIGN, "name", Type.TEXT, "campaign_name"),
    ADVERTISER_ID(Parent.CAMPAIGN, "advertiser_id", Type.TEXT),
    SEAT(Parent.CAMPAIGN, "seat", Type.TEXT),
    STATUS(Parent.CAMPAIGN, "status", Type.TEXT),
    BUDGET_USD(Parent.CAMPAIGN, "budget_micros", Type.DOLLARS),
    DAILY_BUDGET_USD(Parent.CAMPAIGN, "daily_budget_micros", Type.DOLLARS),
    PACING(Parent.CAMPAIGN, "pacing", Type.TEXT),
    BID_CPM_USD(Parent.CAMPAIGN, "bid_price_micros", Type.CPM),
    MAX_BID_CPM_USD(Parent.CAMPAIGN, "max_bid_price_micros", Type.CPM),
    /** Precedes the times, which are read in it. */
    TIME_ZONE(Parent.CAMPAIGN, "time_zone", Type.TEXT),
    START_TIME(Parent.CAMPAIGN, "start_time", Type.START_TIME, "start_date"),
    END_TIME(Parent.CAMPAIGN, "end_time", Type.END_TIME, "end_date"),
    DEAL_IDS(Parent.TARGETING, "deal_ids", Type.TEXT_LIST),
    COUNTRIES(Parent.TARGETING, "countries", Type.TEXT_LIST),
    DOMAINS(Parent.TARGETING, "domains", Type.TEXT_LIST),
    DEVICE_TYPES(Parent.TARGETING, "device_types", Type.DEVICE_TYPE_LIST),
    SEGMENTS(Parent.TARGETING, "segments", Type.TEXT_LIST),
    EXCLUDED_DOMAINS(Parent.TARGETING, "excluded_domains", Type.TEXT_LIST),
    EXCLUDED_COUNTRIES(Parent.TARGETING, "excluded_countries", Type.TEXT_LIST),
    EXCLUDED_SEGMENTS(Parent.TARGETING, "excluded_segments", Type.TEXT_LIST),
    EXCLUDED_LIST_IDS(Parent.TARGETING, "excluded_list_ids", Type.TEXT_LIST),
    CREATIVE_ID(Parent.CREATIVE, "id", Type.TEXT),
    FORMAT(Parent.CREATIVE, "format", Type.TEXT),
    WIDTH(Parent.CREATIVE, "width", Type.INTEGER),
    HEIGHT(Parent.CREATIVE, "height", Type.INTEGER),
    DURATION_SECONDS(Parent.CREATIVE, "duration_seconds", Type.INTEGER),
    MIME_TYPE(Parent.CREATIVE, "mime_type", Type.TEXT),
    ADVERTISER_DOMAIN(Parent.CREATIVE, "advertiser_domain", Type.TEXT),
    CATEGORIES(Parent.CREATIVE, "categories", Type.TEXT_LIST),
    CATEGORY_TAXONOMY(Parent.CREATIVE, "category_taxonomy", Type.INTEGER),
    ATTRIBUTES(Parent.CREATIVE, "attributes", Type.INTEGER_LIST),
    LANGUAGE(Parent.CREATIVE, "language", Type.TEXT),
    APP_BUNDLE(Parent.CREATIVE, "app_bundle", Type.TEXT),
    MIME_TYPES(Parent.CREATIVE, "mime_types", Type.TEXT_LIST),
    API_FRAMEWORKS(Parent.CREATIVE, "api_frameworks", Type.INTEGER_LIST),
    WIN_NOTICE_URL(Parent.CREATIVE, "win_notice_url", Type.TEXT),
    BILLING_NOTICE_URL(Parent.CREATIVE, "billing_notice_url", Type.TEXT),
    LOSS_NOTICE_URL(Parent.CREATIVE, "loss_notice_url", Type.TEXT),
    NATIVE(Parent.CREATIVE, "native", Type.JSON_OBJECT),
    MARKUP(Parent.CREATIVE, "markup", Type.TEXT),
    VERSION(Parent.CAMPAIGN, ExportVersion.FIELD_NAME, Type.TEXT);

    /** The JSON object that has the field. */
    enum Parent {
        CAMPAIGN,
        TARGETING,
        CREATIVE
    }

    enum Type {
        TEXT,
        JSON_OBJECT,
        TEXT_LIST,
        INTEGER,
        INTEGER_LIST,
        DEVICE_TYPE_LIST,
        DOLLARS,
        CPM,
        START_TIME,
        END_TIME
    }

    final Parent parent;
    final String fieldName;
    final Type type;
    private final String alternativeHeader;

    CsvColumn(Parent parent, String fieldName, Type type) {
        this(parent, fieldName, type, null);
    }

    CsvColumn(Parent parent, String fieldName, Type type, @Nullable String alternativeHeader) {
        this.parent = parent;
        this.fieldName = fieldName;
        this.type = type;
        this.alternativeHeader = alternativeHeader == null ? name() : alternativeHeader;
    }

    String getHeader() {
        return name().toLowerCase(Locale.ROOT);
    }

    Optional<CampaignField> findCampaignField() {
        return Optional.ofNullable(
                switch (this) {
                    case ID, VERSION -> null;
                    case BUDGET_USD -> CampaignField.BUDGET;
                    case DAILY_BUDGET_USD -> CampaignField.DAILY_BUDGET;
                    case BID_CPM_USD, MAX_BID_CPM_USD -> CampaignField.PRICES;
                    case START_TIME, END_TIME -> CampaignField.SCHEDULE;
                    case EXCLUDED_DOMAINS, EXCLUDED_COUNTRIES, EXCLUDED_SEGMENTS, EXCLUDED_LIST_IDS ->
                        CampaignField.EXCLUSIONS;
                    default -> parent == Parent.CREATIVE ? CampaignField.CREATIVES : CampaignField.valueOf(name());
                });
    }

    /** Ignores letter case, spaces and punctuation, so that "Budget (USD)" is {@code budget_usd}. */
    static @Nullable CsvColumn findByHeader(String header) {
        if (isComment(header)) {
            return null;
        }
        String letters = header.replaceAll("[^\\p{L}\\p{N}]", "");
        for (CsvColumn column : values()) {
            if (column.name().replace("_", "").equalsIgnoreCase(letters)
                    || column.alternativeHeader.replace("_", "").equalsIgnoreCase(letters)) {
                return column;
            }
        }
        return null;
    }

    static boolean isComment(String header) {
        return header.startsWith("#");
    }

    static @Nullable CsvColumn findByField(Parent parent, String fieldName) {
        for (CsvColumn column : values()) {
            if (column.parent == parent && column.fieldName.equals(fieldName)) {
                return column;
            }
        }
        return null;
    }
}
