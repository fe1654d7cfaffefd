package com.saltmarsh.campaign;

import java.util.List;
import java.util.regex.Pattern;

/**
 * One ad of a campaign. A banner has {@code width} and {@code height}; a video has {@code durationSeconds} and
 * {@code mimeType}. An absent number is 0, and an absent string is empty.
 */
public record Creative(
        String id,
        Format format,
        int width,
        int height,
        int durationSeconds,
        String mimeType,
        String markup,
        String advertiserDomain,
        List<String> categories,
        CreativeMetadata metadata,
        MarkupFacts facts) {

    private static final Pattern CATEGORY_SEPARATOR = Pattern.compile("[,;|]");

    /** The kind of impression that a creative fits. */
    public enum Format {
        BANNER,
        VIDEO
    }

    /** Creates a creative with the facts of {@code markup}, which it parses. */
    public Creative(
            String id,
            Format format,
            int width,
            int height,
            int durationSeconds,
            String mimeType,
            String markup,
            String advertiserDomain,
            List<String> categories,
            CreativeMetadata metadata) {
        this(
                id,
                format,
                width,
                height,
                durationSeconds,
                mimeType,
                markup,
                advertiserDomain,
                categories,
                metadata,
                MarkupAnalyzer.analyzeMarkup(format, markup));
    }

    /** Creates a creative that declares no metadata. */
    public Creative(
            String id,
            Format format,
            int width,
            int height,
            int durationSeconds,
            String mimeType,
            String markup,
            String advertiserDomain,
            List<String> categories) {
        this(
                id,
                format,
                width,
                height,
                durationSeconds,
                mimeType,
                markup,
                advertiserDomain,
                categories,
                CreativeMetadata.NONE);
    }

    /** Returns the host of {@code advertiserDomain}, which may be a URL. */
    public String getAdvertiserHost() {
        return Domains.getHost(advertiserDomain);
    }

    /** Returns the codes in {@code categories}, whose values may have spaces around them or be lists, as in a CSV cell. */
    public List<String> listCategoryCodes() {
        return categories.stream()
                .flatMap(CATEGORY_SEPARATOR::splitAsStream)
                .map(String::strip)
                .filter(code -> !code.isEmpty())
                .toList();
    }

    /** Returns the creative with facts that are derived from its markup again. */
    public Creative deriveFacts() {
        return new Creative(
                id, format, width, height, durationSeconds, mimeType, markup, advertiserDomain, categories, metadata);
    }

    /** Removes or restores markup that is stored separately. The facts stay. */
    public Creative withStoredMarkup(String storedMarkup) {
        return new Creative(
                id,
                format,
                width,
                height,
                durationSeconds,
                mimeType,
                storedMarkup,
                advertiserDomain,
                categories,
                metadata,
                facts);
    }
}
