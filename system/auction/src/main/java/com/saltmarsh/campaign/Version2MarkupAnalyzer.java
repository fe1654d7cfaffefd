package com.saltmarsh.campaign;

import com.saltmarsh.campaign.MarkupFacts.Delivery;
import com.saltmarsh.campaign.MarkupFacts.MediaFile;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;

/**
 * Derives the {@link MarkupFacts} of version 2 of {@link CampaignCodec}, which the checksums in exports of release 0.2.0 cover.
 * Its results must not change, and nothing bids by them.
 */
final class Version2MarkupAnalyzer {
    private record ProtocolCodes(int inline, int wrapper) {}

    /** The AdCOM 1.0 list "Creative Subtypes - Audio/Video". */
    private static final Map<String, ProtocolCodes> PROTOCOLS_BY_VERSION = Map.of(
            "1.0", new ProtocolCodes(1, 4),
            "2.0", new ProtocolCodes(2, 5),
            "3.0", new ProtocolCodes(3, 6),
            "4.0", new ProtocolCodes(7, 8),
            "4.1", new ProtocolCodes(11, 12),
            "4.2", new ProtocolCodes(13, 14),
            "4.3", new ProtocolCodes(15, 16));

    private static final Pattern VERSION = Pattern.compile("\\s*+(\\d++)(?:\\.(\\d++))?");
    private static final Pattern BITRATE = Pattern.compile("\\s*+(\\d{1,9})");

    /** The elements whose text is a link or a description. A player requests the URL in any other. */
    private static final Pattern UNFETCHED_ELEMENT = Pattern.compile(
            ".*clickthrough|adsystem|adtitle|description|advertiser|adservingid|universaladid|category");

    private final Version2HtmlScanner html = new Version2HtmlScanner();
    private final Set<MediaFile> mediaFiles = new LinkedHashSet<>();
    private final Set<Long> mediaUrlHashes = new LinkedHashSet<>();
    private String vastVersion = "";
    private boolean hasInsecureUrl;
    private boolean isWrapper;
    private boolean hasLinear;
    private boolean hasNonLinear;
    private boolean isSkippable;

    private Version2MarkupAnalyzer() {}

    static MarkupFacts analyzeMarkup(Creative.Format format, String markup) {
        var analyzer = new Version2MarkupAnalyzer();
        try {
            switch (format) {
                case BANNER, NATIVE -> analyzer.html.scanHtml(markup);
                case VIDEO ->
                    Jsoup.parse(markup, Parser.xmlParser()).getAllElements().forEach(analyzer::scanVastElement);
            }
        } catch (RuntimeException _) {
            // Release 0.2.0 could not store this markup, so no checksum covers it.
            return MarkupFacts.UNPARSABLE;
        }
        return analyzer.createFacts();
    }

    private void scanVastElement(Element element) {
        switch (getLocalName(element)) {
            case "vast" -> vastVersion = parseVersion(element.attr("version"));
            case "videoadservingtemplate" -> vastVersion = "1.0";
            case "wrapper" -> isWrapper = true;
            // VAST 1.0 calls a linear ad Video.
            case "linear", "video" -> {
                hasLinear = true;
                isSkippable |= !element.attr("skipoffset").isBlank();
            }
            // A wrapper has NonLinearAds with trackers only.
            case "nonlinearads" -> hasNonLinear |= element.childrenSize() > 0;
            case "nonlinear" -> hasNonLinear = true;
            case "mediafile" -> {
                mediaFiles.add(parseMediaFile(element));
                addMediaUrl(element.ownText());
            }
            case "vastadtaguri", "vastadtagurl" -> addMediaUrl(element.ownText());
            case "htmlresource" -> html.scanHtml(element.wholeOwnText());
            default -> {}
        }
        hasInsecureUrl |= Version2HtmlScanner.isInsecureUrl(element.wholeOwnText()) && isFetched(element);
    }

    private static boolean isFetched(Element element) {
        // VAST 1.0 puts each URL in an element of its own.
        Element parent = element.parent();
        Element owner = element.nameIs("url") && parent != null ? parent : element;
        return !UNFETCHED_ELEMENT.matcher(getLocalName(owner)).matches();
    }

    private static String getLocalName(Element element) {
        return element.tag().localName().toLowerCase(Locale.ROOT);
    }

    private void addMediaUrl(String url) {
        if (!url.isEmpty()) {
            mediaUrlHashes.add(
                    UUID.nameUUIDFromBytes(url.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits());
        }
    }

    private MarkupFacts createFacts() {
        return new MarkupFacts(
                hasInsecureUrl || html.hasInsecureResource,
                html.hasScript,
                html.hasIframe,
                html.hasImage,
                html.usesMraid,
                findVastProtocol(),
                hasLinear,
                hasNonLinear,
                isSkippable,
                List.copyOf(mediaFiles),
                List.copyOf(mediaUrlHashes),
                List.of(),
                0);
    }

    private int findVastProtocol() {
        ProtocolCodes codes = PROTOCOLS_BY_VERSION.get(vastVersion);
        if (codes == null) {
            return MarkupFacts.UNKNOWN_PROTOCOL;
        }
        return isWrapper ? codes.wrapper() : codes.inline();
    }

    /** Returns the major and minor version: {@code 2} and {@code 2.0.1} are both {@code 2.0}. */
    private static String parseVersion(String text) {
        Matcher version = VERSION.matcher(text);
        return version.lookingAt() ? version.group(1) + "." + Objects.requireNonNullElse(version.group(2), "0") : "";
    }

    private static MediaFile parseMediaFile(Element element) {
        int bitrateKbps = parseBitrate(element, "bitrate", 0);
        int minBitrateKbps = parseBitrate(element, "minBitrate", bitrateKbps);
        int maxBitrateKbps = parseBitrate(element, "maxBitrate", Math.max(bitrateKbps, minBitrateKbps));
        return new MediaFile(
                element.attr("type").strip().toLowerCase(Locale.ROOT),
                minBitrateKbps == 0 ? maxBitrateKbps : minBitrateKbps,
                maxBitrateKbps,
                element.attr("apiFramework").strip().toUpperCase(Locale.ROOT),
                switch (element.attr("delivery").strip().toLowerCase(Locale.ROOT)) {
                    case "streaming" -> Delivery.STREAMING;
                    case "progressive" -> Delivery.PROGRESSIVE;
                    default -> Delivery.UNKNOWN;
                });
    }

    private static int parseBitrate(Element element, String attributeName, int defaultKbps) {
        Matcher bitrate = BITRATE.matcher(element.attr(attributeName));
        return bitrate.lookingAt() ? Integer.parseInt(bitrate.group(1)) : defaultKbps;
    }
}
