package com.saltmarsh.campaign;

import com.saltmarsh.campaign.MarkupFacts.Delivery;
import com.saltmarsh.campaign.MarkupFacts.MediaFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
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
 * Derives {@link MarkupFacts} from HTML or VAST. The parsers accept malformed markup, and resolve no external entity.
 * Stored facts are not derived again, so a change of the result needs a new version of {@link CampaignCodec}.
 */
final class MarkupAnalyzer {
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

    private static final Pattern FRAMEWORK_NAME = Pattern.compile("\\p{Alpha}++");
    private static final Pattern DURATION = Pattern.compile("(\\d\\d?):(\\d\\d?):(\\d{1,3}(?:\\.\\d{1,3})?)");
    private static final Set<String> MEDIA_URL_ELEMENTS = Set.of("mediafile", "vastadtaguri", "vastadtagurl");

    /** The elements whose content a vendor defines, so that VAST's names mean nothing in it. */
    private static final Set<String> EXTENSION_ELEMENTS =
            Set.of("extensions", "extension", "creativeextensions", "creativeextension", "adparameters");

    /** Longer than every name of VAST. A parent's name is read once for each child. */
    private static final int MAX_NAME_LENGTH = 64;

    /** The elements whose text is a link or a description. A player requests the URL in any other. */
    private static final Pattern UNFETCHED_ELEMENT = Pattern.compile(
            ".*clickthrough|adsystem|adtitle|description|advertiser|adservingid|universaladid|category");

    private final HtmlScanner html = new HtmlScanner();
    private final Set<MediaFile> mediaFiles = new LinkedHashSet<>();
    private final Set<Long> mediaUrlHashes = new LinkedHashSet<>();
    private final Set<String> nonLinearApiFrameworks = new LinkedHashSet<>();
    private final Set<Element> extensionElements = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Element> xhtmlElements = Collections.newSetFromMap(new IdentityHashMap<>());
    private int linearDurationMillis;
    private String vastVersion = "";
    private boolean hasInsecureUrl;
    private boolean isWrapper;
    private boolean hasLinear;
    private boolean hasNonLinear;
    private boolean isSkippable;

    private MarkupAnalyzer() {}

    /** Markup that {@link CampaignValidator} refuses for its length is not parsed. */
    static MarkupFacts analyzeMarkup(Creative.Format format, String markup) {
        try {
            return parseMarkup(format, markup);
        } catch (RuntimeException _) {
            // jsoup fails on some deeply nested markup, and a stored campaign must load all the same.
            return MarkupFacts.UNPARSABLE;
        }
    }

    private static MarkupFacts parseMarkup(Creative.Format format, String markup) {
        var analyzer = new MarkupAnalyzer();
        if (markup.length() <= CampaignValidator.MAX_MARKUP_BYTES) {
            switch (format) {
                case BANNER, NATIVE -> analyzer.html.scanHtml(markup);
                case VIDEO ->
                    Jsoup.parse(markup, Parser.xmlParser()).getAllElements().forEach(analyzer::scanVastElement);
            }
        }
        return analyzer.createFacts();
    }

    /** Parents come before their children. */
    private void scanVastElement(Element element) {
        String name = getLocalName(element);
        Element parent = element.parent();
        if (EXTENSION_ELEMENTS.contains(name) || extensionElements.contains(parent)) {
            extensionElements.add(element);
        } else if (parent != null) {
            scanStructure(element, name, getLocalName(parent));
        }
        if (xhtmlElements.contains(parent)) {
            xhtmlElements.add(element);
            html.scanXhtmlElement(element);
        } else if (name.equals("htmlresource")) {
            xhtmlElements.add(element);
            html.scanHtml(element.wholeOwnText());
        }
        hasInsecureUrl |= HtmlScanner.isInsecureUrl(element.wholeOwnText()) && isFetched(element);
    }

    private void scanStructure(Element element, String name, String parentName) {
        switch (name) {
            case "vast" -> vastVersion = parseVersion(element.attr("version"));
            case "videoadservingtemplate" -> vastVersion = "1.0";
            case "wrapper" -> isWrapper = true;
            // VAST 1.0 calls a linear ad Video.
            case "linear", "video" -> {
                hasLinear = true;
                isSkippable |= !element.attr("skipoffset").isBlank();
            }
            case "duration" -> {
                if (parentName.equals("linear") || parentName.equals("video")) {
                    linearDurationMillis = Math.max(linearDurationMillis, parseDurationMillis(element.ownText()));
                }
            }
            // A wrapper has NonLinearAds with at most trackers.
            case "nonlinearads" -> hasNonLinear |= isWrapper;
            case "nonlinear" -> {
                hasNonLinear = true;
                nonLinearApiFrameworks.add(parseApiFramework(element));
            }
            case "mediafile" -> mediaFiles.add(parseMediaFile(element));
            default -> {}
        }
        // VAST 1.0 puts each URL in an element of its own.
        if (MEDIA_URL_ELEMENTS.contains(name.equals("url") ? parentName : name)) {
            addMediaUrl(element.ownText());
        }
    }

    private static boolean isFetched(Element element) {
        // VAST 1.0 puts each URL in an element of its own.
        Element parent = element.parent();
        Element owner = element.nameIs("url") && parent != null ? parent : element;
        return !UNFETCHED_ELEMENT.matcher(getLocalName(owner)).matches();
    }

    private static String getLocalName(Element element) {
        return element.tagName().length() > MAX_NAME_LENGTH
                ? ""
                : element.tag().localName().toLowerCase(Locale.ROOT);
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
                List.copyOf(nonLinearApiFrameworks),
                linearDurationMillis);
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
                parseApiFramework(element),
                switch (element.attr("delivery").strip().toLowerCase(Locale.ROOT)) {
                    case "streaming" -> Delivery.STREAMING;
                    case "progressive" -> Delivery.PROGRESSIVE;
                    default -> Delivery.UNKNOWN;
                });
    }

    /** Omits a version, as in {@code VPAID 2.0}. */
    private static String parseApiFramework(Element element) {
        Matcher name = FRAMEWORK_NAME.matcher(element.attr("apiFramework"));
        return name.find() ? name.group().toUpperCase(Locale.ROOT) : "";
    }

    private static int parseDurationMillis(String text) {
        Matcher time = DURATION.matcher(text);
        return time.lookingAt()
                ? (int) Duration.parse("PT%sH%sM%sS".formatted(time.group(1), time.group(2), time.group(3)))
                        .toMillis()
                : 0;
    }

    private static int parseBitrate(Element element, String attributeName, int defaultKbps) {
        Matcher bitrate = BITRATE.matcher(element.attr(attributeName));
        return bitrate.lookingAt() ? Integer.parseInt(bitrate.group(1)) : defaultKbps;
    }
}
