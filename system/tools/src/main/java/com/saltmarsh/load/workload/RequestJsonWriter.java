package com.saltmarsh.load.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.load.workload.Restrictions.Privacy;
import com.saltmarsh.wire.WireWriter;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Renders requests as OpenRTB 2.6 JSON. Each placement's members are encoded once. The rest is concatenated, which is
 * safe because generated ids hold no character that JSON escapes.
 */
final class RequestJsonWriter {
    /** In the order of {@link Market#DEVICE_TYPES}. */
    private static final List<String> USER_AGENTS = List.of(
            "Mozilla/5.0 (Linux; Android 15; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0 Mobile Safari/537.36",
            "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0 Safari/537.36",
            "Mozilla/5.0 (iPad; CPU OS 18_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148",
            "Mozilla/5.0 (SMART-TV; Linux; Tizen 8.0) AppleWebKit/537.36 (KHTML, like Gecko) TV Safari/537.36");

    /** Each value is a JSON object without its closing brace. */
    private final IdentityHashMap<AdPlacement, byte[]> prefixesByPlacement = new IdentityHashMap<>();

    RequestJsonWriter(List<AdPlacement> placements) {
        for (AdPlacement placement : placements) {
            String json = buildPlacementJson(placement).toString();
            prefixesByPlacement.put(
                    placement, json.substring(0, json.length() - 1).getBytes(ISO_8859_1));
        }
    }

    void writeRequest(GeneratedRequest request, WireWriter output) {
        byte[] prefix = Objects.requireNonNull(prefixesByPlacement.get(request.placement()));
        output.writeRaw(prefix, 0, prefix.length);
        String id = request.formatId();
        writeText(
                ",\"id\":\"" + id + "\",\"source\":{\"fd\":1,\"tid\":\"t-" + id + "\"},\"device\":{\"ua\":\""
                        + USER_AGENTS.get(Market.DEVICE_TYPES.indexOf(request.deviceType()))
                        + "\",\"ip\":\"198.51.100." + (request.id() & 0xFF)
                        + "\",\"language\":\"en\",\"js\":1,\"dnt\":0,\"connectiontype\":2,\"devicetype\":"
                        + request.deviceType()
                        + formatDeviceSignal(request.placement().restrictions().privacy())
                        + ",\"geo\":{\"type\":2,\"country\":\"" + request.country() + "\"}},\"user\":{\"id\":\"u-" + id
                        + "\",\"data\":[{\"id\":\"audiences.example\",\"segment\":[{\"id\":\""
                        + String.join("\"},{\"id\":\"", request.segments()) + "\"}]}]}}",
                output);
    }

    private static String formatDeviceSignal(Privacy privacy) {
        return switch (privacy) {
            case LIMIT_AD_TRACKING -> ",\"lmt\":1";
            case TRACKING_DENIED -> ",\"ext\":{\"atts\":2}";
            default -> "";
        };
    }

    private static void writeText(String text, WireWriter output) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        output.writeRaw(bytes, 0, bytes.length);
    }

    private static ObjectNode buildPlacementJson(AdPlacement placement) {
        Restrictions restrictions = placement.restrictions();
        ObjectNode request = JsonNodeFactory.instance.objectNode().put("at", 1);
        request.putArray("cur").add("USD");
        fillImpression(request.putArray("imp").addObject(), placement);
        ObjectNode channel = request.putObject(placement.inApp() ? "app" : "site")
                .put("id", "inventory-" + placement.index())
                .put(placement.inApp() ? "bundle" : "domain", placement.domain())
                .put(placement.inApp() ? "storeurl" : "page", "https://" + placement.domain() + "/topics/latest");
        channel.putArray("cat").add("IAB12");
        channel.putObject("publisher").put("id", "publisher-" + placement.index());
        placement.blockedCategories().forEach(request.putArray("bcat")::add);
        placement.blockedAdvertiserDomains().forEach(request.putArray("badv")::add);
        if (restrictions.omitsSiteDomain() && !placement.inApp()) {
            channel.put("page", "https://www." + placement.domain() + "/topics/latest")
                    .remove("domain");
        }
        ObjectNode regulations =
                request.putObject("regs").put("coppa", restrictions.privacy() == Privacy.COPPA ? 1 : 0);
        if (restrictions.privacy() == Privacy.GDPR) {
            regulations.put("gdpr", 1);
        } else {
            regulations
                    .putObject("ext")
                    .put("gdpr", restrictions.privacy() == Privacy.GDPR_EXTENSION ? 1 : 0)
                    .put("us_privacy", "1YNN");
        }
        if (restrictions.privacy() == Privacy.GLOBAL_PRIVACY_CONTROL) {
            regulations.withObjectProperty("ext").put("gpc", "1");
        } else if (restrictions.privacy() == Privacy.LGPD) {
            regulations.withObjectProperty("ext").put("lgpd", true);
        }
        putExtension(request, restrictions.extension());
        putList(request, "wseat", restrictions.allowedSeats());
        putList(request, "bseat", restrictions.blockedSeats());
        putList(request, "wlang", restrictions.allowedLanguages());
        putList(request, "acat", restrictions.allowedCategories());
        putList(request, "bapp", restrictions.blockedApps());
        return request;
    }

    private static void putExtension(ObjectNode request, Restrictions.Extension extension) {
        switch (extension) {
            case NONE -> {}
            case DSA_OPTIONAL -> request.withObject("/regs/ext/dsa").put("dsarequired", 1);
            case DSA_REQUIRED -> request.withObject("/regs/ext/dsa").put("dsarequired", 2);
            case ONE_BILLING_ID -> putList(request.withObject("/imp/0/ext"), "billing_id", List.of("101"));
            case TWO_BILLING_IDS -> putList(request.withObject("/imp/0/ext"), "billing_id", List.of("101", "102"));
            case DIRECTED_AT_MINORS -> request.withObject("/regs/ext").put("s22580", 1);
            case PRODUCT_FEED -> request.putObject("prodfeed").put("domain", "store.example");
            case EXCLUDED_CREATIVES -> {
                ArrayNode creatives = request.withArray("/imp/0/ext/excluded_creatives");
                Restrictions.EXCLUDED_CREATIVE_IDS.forEach(
                        id -> creatives.addObject().put("buyer_creative_id", id));
            }
        }
    }

    private static void fillImpression(ObjectNode impression, AdPlacement placement) {
        Restrictions restrictions = placement.restrictions();
        impression
                .put("id", GeneratedRequest.IMPRESSION_ID)
                .put("tagid", "slot-" + placement.index())
                .put("secure", restrictions.isSecure() ? 1 : 0);
        putFloor(impression, placement.floorMicros());
        AdPlacement.Video video = placement.video();
        ObjectNode media = impression.putObject(video == null ? "banner" : "video");
        if (video == null) {
            ArrayNode formats = media.put("pos", 1).putArray("format");
            placement
                    .bannerSizes()
                    .forEach(size -> formats.addObject().put("w", size.width()).put("h", size.height()));
            putList(media, "btype", restrictions.blockedBannerTypes());
            putList(media, "mimes", restrictions.bannerMimeTypes());
        } else {
            media.put("w", 1280)
                    .put("h", 720)
                    .put("linearity", 1)
                    .put("minduration", video.minDurationSeconds())
                    .put("maxduration", video.maxDurationSeconds());
            video.mimeTypes().forEach(media.putArray("mimes")::add);
            putList(media, "protocols", restrictions.videoProtocols());
            putNonZero(media, "minbitrate", restrictions.minBitrateKbps());
            putNonZero(media, "maxbitrate", restrictions.maxBitrateKbps());
        }
        putList(media, "battr", restrictions.blockedAttributes());
        putList(media, "api", restrictions.apiFrameworks());
        PlacementFeatures.NativeSlot slot = placement.features().nativeSlot();
        if (slot != null) {
            fillNative(impression.putObject("native"), slot, restrictions);
        }
        if (!placement.deals().isEmpty()) {
            ArrayNode deals = impression
                    .putObject("pmp")
                    .put("private_auction", placement.privateAuction() ? 1 : 0)
                    .putArray("deals");
            placement.deals().forEach(deal -> fillDeal(deals.addObject(), deal));
        }
    }

    private static void fillNative(ObjectNode node, PlacementFeatures.NativeSlot slot, Restrictions restrictions) {
        ObjectNode request = node.objectNode().put("ver", "1.2").put("plcmttype", 1);
        ArrayNode assets = request.putArray("assets");
        assets.addObject()
                .put("id", slot.titleId())
                .put("required", 1)
                .putObject("title")
                .put("len", slot.maxTitleLength());
        assets.addObject()
                .put("id", slot.getImageId())
                .put("required", 1)
                .putObject("img")
                .put("type", 3)
                .put("wmin", slot.minImageWidth())
                .put("hmin", 100);
        assets.addObject()
                .put("id", slot.getSponsorId())
                .putObject("data")
                .put("type", 1)
                .put("len", slot.maxSponsorLength());
        node.set("request", slot.isString() ? node.textNode(request.toString()) : request);
        putList(node, "battr", restrictions.blockedAttributes());
        putList(node, "api", restrictions.apiFrameworks());
    }

    private static void fillDeal(ObjectNode node, AdPlacement.Deal deal) {
        node.put("id", deal.id());
        if (deal.floorMicros() > 0) {
            putFloor(node, deal.floorMicros());
        }
        if (deal.isFixedPrice()) {
            node.put("at", 3);
        }
        putList(node, "wseat", deal.allowedSeats());
        putList(node, "wadomain", deal.allowedAdvertiserDomains());
    }

    private static void putList(ObjectNode parent, String name, List<?> values) {
        if (!values.isEmpty()) {
            parent.putPOJO(name, values);
        }
    }

    private static void putNonZero(ObjectNode parent, String name, int value) {
        if (value != 0) {
            parent.put(name, value);
        }
    }

    private static void putFloor(ObjectNode parent, long floorMicros) {
        parent.put("bidfloor", BigDecimal.valueOf(floorMicros, 3)).put("bidfloorcur", "USD");
    }
}
