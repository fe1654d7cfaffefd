package com.saltmarsh.campaign;

import java.util.ArrayList;
import java.util.List;

/**
 * One ad of a campaign. A banner has {@code width} and {@code height}; a video has {@code durationSeconds} and
 * {@code mimeType}; a native creative has {@code nativeAd} instead of markup. An absent number is 0, and an absent string is empty.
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
        MarkupFacts facts,
        NoticeUrls noticeUrls,
        NativeAd nativeAd) {

    private static final String CATEGORY_SEPARATORS = ",;|";

    /** The kind of impression that a creative fits. */
    public enum Format {
        BANNER,
        VIDEO,
        NATIVE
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

    /** Creates a creative without notice URLs and native assets. */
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
            CreativeMetadata metadata,
            MarkupFacts facts) {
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
                facts,
                NoticeUrls.NONE,
                NativeAd.NONE);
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
        List<String> codes = new ArrayList<>(categories.size());
        for (String category : categories) {
            int start = 0;
            for (int end = 0; end <= category.length(); end++) {
                if (end == category.length() || CATEGORY_SEPARATORS.indexOf(category.charAt(end)) >= 0) {
                    String code = category.substring(start, end).strip();
                    if (!code.isEmpty()) {
                        codes.add(code);
                    }
                    start = end + 1;
                }
            }
        }
        return codes;
    }

    /** Returns the creative with facts that are derived from its markup again. */
    public Creative deriveFacts() {
        return new Creative(
                        id,
                        format,
                        width,
                        height,
                        durationSeconds,
                        mimeType,
                        markup,
                        advertiserDomain,
                        categories,
                        metadata)
                .withNoticeUrls(noticeUrls)
                .withNativeAd(nativeAd);
    }

    public Creative withNoticeUrls(NoticeUrls newUrls) {
        return new Creative(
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
                facts,
                newUrls,
                nativeAd);
    }

    public Creative withNativeAd(NativeAd newAd) {
        return new Creative(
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
                facts,
                noticeUrls,
                newAd);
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
                facts,
                noticeUrls,
                nativeAd);
    }
}
