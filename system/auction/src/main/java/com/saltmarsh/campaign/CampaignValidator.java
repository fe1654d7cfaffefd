package com.saltmarsh.campaign;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules and size limits that every stored campaign satisfies, whatever format it arrived in. */
public final class CampaignValidator {
    public static final long MAX_PRICE_MICROS = 1_000_000_000_000L;
    public static final int MAX_ID_LENGTH = 128;
    public static final int MAX_VALUE_LENGTH = 256;
    public static final int MAX_TARGETING_VALUES = 10_000;
    public static final int MAX_CREATIVES = 64;
    public static final int MAX_CATEGORIES = 64;
    public static final int MAX_METADATA_VALUES = 64;
    public static final int MAX_DIMENSION_PIXELS = 32_767;
    public static final int MAX_DURATION_SECONDS = 86_400;

    /** The limit on the result of {@link CampaignCodec#encode}, which bounds every message that holds a campaign. */
    public static final int MAX_ENCODED_BYTES = 1024 * 1024;

    public static final int MAX_MARKUP_BYTES = 256 * 1024;

    public static final int MAX_URL_LENGTH = 2048;

    /** Bounds how much a text grows in a bid. */
    public static final int MAX_MACROS = 256;

    private static final Pattern HTTP_URL = Pattern.compile("(?i)https?://(?![/?#])[!-~&&[^\"<>]]++");
    public static final int MAX_EXCLUDED_LISTS = 32;
    public static final int MAX_NATIVE_ASSETS = 16;
    public static final int MAX_NATIVE_TEXT_LENGTH = 1024;

    /** A host name or an app bundle. */
    public static final Pattern HOST = Pattern.compile("\\w[\\w-]*+(\\.[\\w-]++)*+");

    private static final int MAX_LIST_ERRORS = 100;
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");
    private static final Pattern LANGUAGE_TAG = Pattern.compile("\\p{Alpha}{2,3}(-\\p{Alnum}{1,8}){0,8}");
    private static final Pattern MIME_TYPE = Pattern.compile("[\\w.+-]{1,127}/[\\w.+-]{1,127}");
    private static final Pattern APP_BUNDLE = Pattern.compile("\\w[\\w.-]{0,255}");

    private final List<FieldError> errors = new ArrayList<>();

    private final Function<String, @Nullable Campaign> findStoredCampaign;

    private CampaignValidator(Function<String, @Nullable Campaign> findStoredCampaign) {
        this.findStoredCampaign = findStoredCampaign;
    }

    /** Returns every error of {@code campaign}; the list is empty when it is valid. */
    public static List<FieldError> validate(Campaign campaign) {
        return validate(campaign, _ -> null);
    }

    /** Validates an edit. A campaign that an earlier release stored may exceed {@link #MAX_ENCODED_BYTES}, and may stay that large. */
    static List<FieldError> validate(Campaign campaign, Function<String, @Nullable Campaign> findStoredCampaign) {
        var validator = new CampaignValidator(findStoredCampaign);
        validator.checkCampaign(campaign);
        return List.copyOf(validator.errors);
    }

    private void checkCampaign(Campaign campaign) {
        checkId("id", campaign.id());
        checkName("advertiser_id", campaign.advertiserId(), MAX_ID_LENGTH);
        if (!campaign.name().isEmpty()) {
            checkValue("name", campaign.name());
        }
        if (!campaign.seat().isEmpty()) {
            checkName("seat", campaign.seat(), MAX_ID_LENGTH);
        }
        checkRange("budget_micros", campaign.budgetMicros(), 1, Long.MAX_VALUE);
        checkRange("bid_price_micros", campaign.bidPriceMicros(), 1, MAX_PRICE_MICROS);
        if (campaign.maxBidPriceMicros() < campaign.bidPriceMicros()) {
            addError(
                    "max_bid_price_micros",
                    campaign.maxBidPriceMicros(),
                    "must be at least bid_price_micros=" + campaign.bidPriceMicros());
        } else if (campaign.maxBidPriceMicros() > campaign.bidPriceMicros()) {
            checkRange("max_bid_price_micros", campaign.maxBidPriceMicros(), 1, MAX_PRICE_MICROS);
        }
        Instant startTime = campaign.startTime();
        Instant endTime = campaign.endTime();
        checkTime("start_time", startTime);
        checkTime("end_time", endTime);
        if (startTime != null && endTime != null && !endTime.isAfter(startTime)) {
            addError("end_time", endTime, "must be after start_time=" + startTime);
        }
        if (campaign.pacing().isEven() && endTime == null && !campaign.pacing().hasDailyBudget()) {
            addError(
                    "pacing",
                    "even",
                    "needs end_time or a daily budget, to know the period over which to spread the budget");
        }
        checkTargeting(campaign.targeting());
        checkCreatives(campaign.creatives());
        if (errors.isEmpty()) {
            checkEncodedSize(campaign);
        }
    }

    private void checkEncodedSize(Campaign campaign) {
        int byteCount = CampaignCodec.encode(campaign).length;
        Campaign stored = byteCount > MAX_ENCODED_BYTES ? findStoredCampaign.apply(campaign.id()) : null;
        if (stored == null || countPartBytes(campaign) > countPartBytes(stored)) {
            checkByteCount("campaign", byteCount, MAX_ENCODED_BYTES);
        }
    }

    /** Omits the fields other than targeting and creatives, which have small limits of their own. */
    private static int countPartBytes(Campaign campaign) {
        return CampaignCodec.encode(new Campaign(
                        "",
                        "",
                        Campaign.Status.ACTIVE,
                        0,
                        0,
                        0,
                        null,
                        null,
                        campaign.targeting(),
                        campaign.creatives()))
                .length;
    }

    private void checkTargeting(Targeting targeting) {
        checkList("targeting.deal_ids", targeting.dealIds(), MAX_TARGETING_VALUES, this::checkValue);
        checkList("targeting.countries", targeting.countries(), MAX_TARGETING_VALUES, this::checkCountry);
        checkList("targeting.domains", targeting.domains(), MAX_TARGETING_VALUES, this::checkValue);
        checkList("targeting.device_types", targeting.deviceTypes(), MAX_TARGETING_VALUES, this::checkCode);
        checkList("targeting.segments", targeting.segments(), MAX_TARGETING_VALUES, this::checkValue);
        Exclusions exclusions = targeting.exclusions();
        checkList("targeting.excluded_domains", exclusions.domains(), MAX_TARGETING_VALUES, this::checkExcludedDomain);
        checkList("targeting.excluded_countries", exclusions.countries(), MAX_TARGETING_VALUES, this::checkCountry);
        checkList("targeting.excluded_segments", exclusions.segments(), MAX_TARGETING_VALUES, this::checkValue);
        checkList("targeting.excluded_list_ids", exclusions.listIds(), MAX_EXCLUDED_LISTS, this::checkId);
    }

    private void checkCountry(String path, String code) {
        if (Countries.findIndex(code) == Countries.UNKNOWN) {
            addError(path, code, "must be an ISO 3166-1 alpha-2 or alpha-3 code");
        }
    }

    /** A value that no request can have, such as a wildcard, would silently exclude nothing. */
    private void checkExcludedDomain(String path, String domain) {
        checkValue(path, domain);
        if (!Domains.isWithoutPath(domain)
                || !HOST.matcher(Domains.getHost(domain)).matches()) {
            addError(
                    path,
                    domain,
                    "must be a domain without a path or a wildcard, which covers its subdomains, or an app bundle");
        }
    }

    private void checkId(String path, String id) {
        checkName(path, id, MAX_ID_LENGTH);
        if (id.equals(".") || id.equals("..")) {
            addError(path, id, "must not be a dot segment of a URL path");
        }
    }

    /** Returns the first errors of {@code list}. */
    static List<FieldError> validateList(ExclusionList list) {
        var validator = new CampaignValidator(_ -> null);
        validator.checkId("id", list.id());
        validator.checkList(
                "values",
                list.values(),
                ExclusionList.MAX_VALUE_COUNT,
                switch (list.type()) {
                    case DOMAINS -> validator::checkExcludedDomain;
                    case COUNTRIES -> validator::checkCountry;
                    case SEGMENTS -> validator::checkValue;
                });
        int byteCount = list.values().stream()
                .mapToInt(value -> value.getBytes(StandardCharsets.UTF_8).length)
                .sum();
        validator.checkByteCount("values", byteCount, ExclusionList.MAX_BYTES);
        return validator.errors.stream().limit(MAX_LIST_ERRORS).toList();
    }

    private void checkCreatives(List<Creative> creatives) {
        if (creatives.isEmpty()) {
            addError("creatives", "[]", "must have at least one creative");
        }
        Set<String> creativeIds = new HashSet<>();
        checkList("creatives", creatives, MAX_CREATIVES, (path, creative) -> {
            if (!creativeIds.add(creative.id())) {
                addError(path + ".id", creative.id(), "must be unique within the campaign");
            }
            checkCreative(path, creative);
        });
    }

    private void checkCreative(String path, Creative creative) {
        boolean isBanner = creative.format() == Creative.Format.BANNER;
        boolean isVideo = creative.format() == Creative.Format.VIDEO;
        checkName(path + ".id", creative.id(), MAX_ID_LENGTH);
        checkRange(path + ".width", creative.width(), isBanner ? 1 : 0, MAX_DIMENSION_PIXELS);
        checkRange(path + ".height", creative.height(), isBanner ? 1 : 0, MAX_DIMENSION_PIXELS);
        checkRange(path + ".duration_seconds", creative.durationSeconds(), isVideo ? 1 : 0, MAX_DURATION_SECONDS);
        if (isVideo || !creative.mimeType().isEmpty()) {
            checkValue(path + ".mime_type", creative.mimeType());
        }
        if (creative.format() == Creative.Format.NATIVE) {
            checkNativeAd(path + ".native", creative.nativeAd());
            if (!creative.markup().isEmpty()) {
                addError(path + ".markup", creative.markup(), "must be absent with format=native");
            }
        } else if (!creative.nativeAd().equals(NativeAd.NONE)) {
            errors.add(new FieldError(path + ".native", "needs format=native"));
        } else if (creative.markup().isEmpty()) {
            addError(path + ".markup", "\"\"", "must not be empty");
        }
        checkUnicode(path + ".markup", creative.markup());
        checkByteCount(path + ".markup", creative.markup().getBytes(StandardCharsets.UTF_8).length, MAX_MARKUP_BYTES);
        if (!creative.advertiserDomain().isEmpty()) {
            checkValue(path + ".advertiser_domain", creative.advertiserDomain());
        }
        checkList(path + ".categories", creative.categories(), MAX_CATEGORIES, this::checkValue);
        checkMetadata(path, creative.metadata());
        checkMacros(path + ".markup", creative.markup());
        checkOptionalUrl(path + ".win_notice_url", creative.noticeUrls().winUrl());
        checkOptionalUrl(path + ".billing_notice_url", creative.noticeUrls().billingUrl());
        checkOptionalUrl(path + ".loss_notice_url", creative.noticeUrls().lossUrl());
    }

    private void checkNativeAd(String path, NativeAd ad) {
        checkUrl(path + ".link_url", ad.linkUrl());
        if (!ad.title().isEmpty()) {
            checkNativeText(path + ".title", ad.title());
        } else if (ad.images().isEmpty() && ad.data().isEmpty()) {
            errors.add(new FieldError(path, "must have a title, an image or data"));
        }
        checkList(path + ".images", ad.images(), MAX_NATIVE_ASSETS, (imagePath, image) -> {
            checkCode(imagePath + ".type", image.type());
            checkUrl(imagePath + ".url", image.url());
            checkRange(imagePath + ".width", image.width(), 1, MAX_DIMENSION_PIXELS);
            checkRange(imagePath + ".height", image.height(), 1, MAX_DIMENSION_PIXELS);
            if (!image.mimeType().isEmpty()) {
                checkMimeType(imagePath + ".mime_type", image.mimeType());
            }
        });
        checkList(path + ".data", ad.data(), MAX_NATIVE_ASSETS, (dataPath, data) -> {
            checkCode(dataPath + ".type", data.type());
            checkNativeText(dataPath + ".value", data.value());
        });
    }

    /** A macro would change the length that a request limits. */
    private void checkNativeText(String path, String text) {
        checkName(path, text, MAX_NATIVE_TEXT_LENGTH);
        if (Macro.SYNTAX.matcher(text).find()) {
            addError(path, text, "must not contain a macro");
        }
    }

    private void checkMimeType(String path, String type) {
        checkSyntax(path, type, MIME_TYPE, "a MIME type, such as image/png");
    }

    private void checkOptionalUrl(String path, String url) {
        if (!url.isEmpty()) {
            checkUrl(path, url);
        }
    }

    private void checkUrl(String path, String url) {
        checkName(path, url, MAX_URL_LENGTH);
        checkSyntax(path, url, HTTP_URL, "an http:// or https:// URL in ASCII, without spaces or quotation marks");
        checkMacros(path, url);
    }

    /** A misspelled macro would reach the tracker as text. */
    private void checkMacros(String path, String text) {
        Matcher matcher = Macro.SYNTAX.matcher(text);
        for (int count = 1; matcher.find(); count++) {
            if (Macro.findByText(matcher.group()) == null) {
                addError(path, matcher.group(), "must be one of the macros " + List.of(Macro.values()));
                return;
            }
            if (count > MAX_MACROS) {
                errors.add(new FieldError(path, "must have at most %d macros".formatted(MAX_MACROS)));
                return;
            }
        }
    }

    private void checkMetadata(String path, CreativeMetadata metadata) {
        checkCode(path + ".category_taxonomy", metadata.categoryTaxonomy());
        checkList(path + ".attributes", metadata.attributes(), MAX_METADATA_VALUES, this::checkCode);
        if (!metadata.language().isEmpty()) {
            checkSyntax(
                    path + ".language",
                    metadata.language(),
                    LANGUAGE_TAG,
                    "an ISO 639-1 code or a BCP 47 tag, such as en or pt-BR");
        }
        if (!metadata.appBundle().isEmpty()) {
            checkSyntax(
                    path + ".app_bundle",
                    metadata.appBundle(),
                    APP_BUNDLE,
                    "an app's store id, such as com.example.game");
        }
        checkList(path + ".mime_types", metadata.mimeTypes(), MAX_METADATA_VALUES, this::checkMimeType);
        checkList(path + ".api_frameworks", metadata.apiFrameworks(), MAX_METADATA_VALUES, this::checkCode);
    }

    /** Exchanges define their own codes from 500, so every positive number is valid. */
    private void checkCode(String path, int code) {
        checkRange(path, code, 1, Integer.MAX_VALUE);
    }

    private void checkSyntax(String path, String value, Pattern syntax, String description) {
        if (!syntax.matcher(value).matches()) {
            addError(path, value, "must be " + description);
        }
    }

    private <T> void checkList(String path, List<T> elements, int maxSize, BiConsumer<String, T> elementCheck) {
        if (elements.size() > maxSize) {
            errors.add(new FieldError(path, "size=%d must be at most %d".formatted(elements.size(), maxSize)));
            return;
        }
        for (int index = 0; index < elements.size(); index++) {
            elementCheck.accept(path + "[" + index + "]", elements.get(index));
        }
    }

    private void checkValue(String path, String value) {
        checkName(path, value, MAX_VALUE_LENGTH);
    }

    private void checkName(String path, String value, int maxLength) {
        if (value.isBlank() || value.codePointCount(0, value.length()) > maxLength) {
            addError(path, '"' + value + '"', "must have 1 to %d characters and not be blank".formatted(maxLength));
        } else if (hasControlCharacter(value)) {
            addError(path, value.replaceAll("\\p{Cc}", "?"), "must not contain control characters");
        } else {
            checkUnicode(path, value);
        }
    }

    /** An unpaired surrogate would change when it is stored as UTF-8. */
    private void checkUnicode(String path, String value) {
        int index = 0;
        while (index < value.length()) {
            int codePoint = value.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                errors.add(new FieldError(path, "must not contain an unpaired UTF-16 surrogate"));
                return;
            }
            index += Character.charCount(codePoint);
        }
    }

    private static boolean hasControlCharacter(String value) {
        for (int index = 0; index < value.length(); index++) {
            if (Character.isISOControl(value.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private void checkByteCount(String path, int byteCount, int maxByteCount) {
        if (byteCount > maxByteCount) {
            errors.add(new FieldError(path, "size=%d bytes must be at most %d".formatted(byteCount, maxByteCount)));
        }
    }

    private void checkRange(String path, long value, long min, long max) {
        if (value < min || value > max) {
            addError(path, value, "must be between %d and %d".formatted(min, max));
        }
    }

    private void checkTime(String path, @Nullable Instant time) {
        if (time != null && (time.isBefore(Instant.EPOCH) || time.isAfter(MAX_TIME))) {
            addError(path, time, "must be in the years 1970 to 9999");
        }
    }

    private void addError(String path, Object value, String rule) {
        errors.add(FieldError.of(path, value, rule));
    }
}
