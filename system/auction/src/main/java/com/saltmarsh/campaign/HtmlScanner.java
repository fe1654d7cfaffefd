package com.saltmarsh.campaign;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Attribute;
import org.jsoup.nodes.Element;

/** Accumulates what HTML fragments load and run. It fetches nothing, so it cannot see what a script loads in turn. */
final class HtmlScanner {
    private static final int MAX_SRCDOC_DEPTH = 4;

    /** The name of a start or end tag of one of HTML's formatting elements. */
    private static final Pattern FORMATTING_TAG_NAME = Pattern.compile(
            "(</?)(a|b|big|code|em|font|i|nobr|s|small|strike|strong|tt|u)(?=[\\x00-\\x20/>])",
            Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

    private static final String ANCHOR_NAME = "x-anchor";

    private static final Set<String> URL_ATTRIBUTES =
            Set.of("src", "href", "xlink:href", "poster", "background", "data", "codebase");
    private static final Set<String> IMAGE_ATTRIBUTES = Set.of("poster", "background");
    private static final Pattern IMAGE_TYPE = compilePattern("\\s*+image");
    private static final Set<String> HYPERLINK_ELEMENTS = Set.of("a", ANCHOR_NAME, "area", "base");
    private static final Pattern FETCHED_RELATION =
            compilePattern("stylesheet|icon|preload|prefetch|prerender|manifest");
    private static final Pattern FETCHED_PARAMETER = compilePattern("movie|src|url");
    private static final Pattern INSECURE_URL = compilePattern("[\\x00-\\x20]*+http:");
    /** A URL that does not take the scheme of a base element. */
    private static final Pattern INDEPENDENT_URL = compilePattern("\\s*+(#|[a-z][a-z\\d+.-]*+:)");

    private static final String RELATIVE_URL = "(?!" + INDEPENDENT_URL.pattern() + ")";
    private static final Pattern RELATIVE_CANDIDATE = compilePattern("(^|,\\s|\\s[\\d.]*+[wx]?,)" + RELATIVE_URL);
    private static final Pattern RELATIVE_STYLE =
            compilePattern("(url\\(\\s*+['\"]?+|(@import|image-set\\()\\s*+['\"])" + RELATIVE_URL);
    private static final Pattern DOCUMENT_URL_PREFIX =
            compilePattern("\\s*+data:(text/html|application/xhtml|image/svg)[^,]*+,");
    private static final Pattern PERCENT_ESCAPE = compilePattern("%(\\p{XDigit}{2})");
    private static final Set<String> FRAME_ELEMENTS = Set.of("iframe", "frame", "object", "embed");

    private static final Pattern INSECURE_CANDIDATE = compilePattern("(^|\\s|\\s[\\d.]*+[wx]?,)http:");
    private static final Pattern INSECURE_REFRESH = compilePattern("[;,=][\\s'\"]*+http:");
    private static final Pattern SCRIPT_URL = compilePattern("\\s*+javascript:");
    private static final Pattern MRAID_URL = compilePattern("(^|/)mraid\\.js($|\\?)");

    /** A URL as a function's argument or in {@code @import}. Those of w3.org are in {@code @namespace}. */
    private static final Pattern INSECURE_STYLE =
            compilePattern("(\\(\\s*+['\"]?|(,|@import)\\s*+['\"])\\s*+http://(?!www\\.w3\\.org/)");

    private static final Pattern STYLE_COMMENT = compilePattern("(?s)/\\*.*?(\\*/|$)");
    private static final Pattern STYLE_IMAGE = compilePattern("url\\(|image-set\\(");

    /** A literal that a script loads. Other literals, such as a {@code clickTag}, may be links. */
    private static final Pattern INSECURE_SCRIPT =
            compilePattern("\\b(src['\"]?\\s*+[=:,]|(url|fetch|import|sendBeacon)\\s*+\\()[\\s\\\\'\"`]*+http:\\\\?/");

    boolean hasInsecureResource;
    boolean hasScript;
    boolean hasIframe;
    boolean hasImage;
    boolean usesMraid;
    private boolean hasInsecureBase;

    static boolean isInsecureUrl(String url) {
        return INSECURE_URL.matcher(url).lookingAt();
    }

    void scanHtml(String html) {
        scanDocument(html, 0);
    }

    /** Scans one element of XHTML that another parser has read, without its children. */
    void scanXhtmlElement(Element element) {
        scanWithAttributes(element, 0);
    }

    private void scanDocument(String html, int frameDepth) {
        for (Element element : Jsoup.parse(renameFormattingTags(html)).getAllElements()) {
            scanWithAttributes(element, frameDepth);
        }
    }

    private void scanWithAttributes(Element element, int frameDepth) {
        scanElement(element);
        for (Attribute attribute : element.attributes()) {
            scanAttribute(element, attribute.getKey().toLowerCase(Locale.ROOT), attribute.getValue());
        }
        String innerDocument = frameDepth < MAX_SRCDOC_DEPTH ? findInnerDocument(element) : "";
        if (!innerDocument.isEmpty()) {
            scanDocument(innerDocument, frameDepth + 1);
        }
    }

    /** Returns the document in a frame's {@code srcdoc} or {@code data:} URL, or an empty string. */
    private static String findInnerDocument(Element element) {
        if (element.hasAttr("srcdoc") || !FRAME_ELEMENTS.contains(element.normalName())) {
            return element.attr("srcdoc");
        }
        String url = element.attr(element.nameIs("object") ? "data" : "src");
        Matcher prefix = DOCUMENT_URL_PREFIX.matcher(url);
        if (!prefix.lookingAt()) {
            return "";
        }
        String content = PERCENT_ESCAPE
                .matcher(url.substring(prefix.end()))
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
        return prefix.group().toLowerCase(Locale.ROOT).endsWith("base64,")
                ? new String(Base64.getMimeDecoder().decode(content), StandardCharsets.UTF_8)
                : content;
    }

    /**
     * An HTML parser copies each unclosed formatting element, with its attributes, into every later paragraph, so the
     * tree can be quadratic in the markup. It copies no other element, and the copies load nothing new.
     */
    private static String renameFormattingTags(String html) {
        return FORMATTING_TAG_NAME
                .matcher(html)
                .replaceAll(tag -> tag.group(2).equalsIgnoreCase("a") ? "$1" + ANCHOR_NAME : "$1span");
    }

    private void scanElement(Element element) {
        switch (element.normalName()) {
            case "script" -> {
                scanScript(element.data() + element.ownText());
                usesMraid |= MRAID_URL.matcher(element.attr("src").strip()).find();
            }
            case "style" -> scanStyle(element.data() + element.ownText());
            case "base" -> hasInsecureBase |= isInsecureUrl(element.attr("href"));
            case "iframe", "frame" -> hasIframe = true;
            case "img", "svg" -> hasImage = true;
            case "input", "object", "embed" ->
                hasImage |= IMAGE_TYPE.matcher(element.attr("type")).lookingAt();
            case "param" ->
                hasInsecureResource |=
                        FETCHED_PARAMETER.matcher(element.attr("name")).matches()
                                && isInsecureUrl(element.attr("value"));
            case "meta" ->
                hasInsecureResource |= element.attr("http-equiv").equalsIgnoreCase("refresh")
                        && INSECURE_REFRESH.matcher(element.attr("content")).find();
            default -> {}
        }
    }

    private void scanAttribute(Element element, String name, String value) {
        if (name.startsWith("on")
                || (URL_ATTRIBUTES.contains(name) && SCRIPT_URL.matcher(value).lookingAt())) {
            scanScript(value);
        } else if (name.equals("style")) {
            scanStyle(value);
        } else if (name.equals("srcset") || name.equals("imagesrcset")) {
            hasInsecureResource |= INSECURE_CANDIDATE.matcher(value).find()
                    || (hasInsecureBase && RELATIVE_CANDIDATE.matcher(value).find());
        } else if (URL_ATTRIBUTES.contains(name) && !isHyperlink(element)) {
            hasImage |= IMAGE_ATTRIBUTES.contains(name) && !value.isBlank();
            // Resolving each URL instead would cost the length of the base for each.
            hasInsecureResource |= isInsecureUrl(value)
                    || (hasInsecureBase && !INDEPENDENT_URL.matcher(value).lookingAt());
        }
    }

    private void scanScript(String script) {
        hasScript = true;
        hasInsecureResource |= INSECURE_SCRIPT.matcher(script).find();
    }

    private void scanStyle(String style) {
        String rules = STYLE_COMMENT.matcher(style).replaceAll("");
        hasImage |= STYLE_IMAGE.matcher(rules).find();
        hasInsecureResource |= INSECURE_STYLE.matcher(rules).find()
                || (hasInsecureBase && RELATIVE_STYLE.matcher(rules).find());
    }

    private static boolean isHyperlink(Element element) {
        return element.nameIs("link")
                ? !FETCHED_RELATION.matcher(element.attr("rel")).find()
                : HYPERLINK_ELEMENTS.contains(element.normalName());
    }

    private static Pattern compilePattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    }
}
