package com.saltmarsh.node.warmup;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Macro;
import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.campaign.NoticeUrls;
import com.saltmarsh.campaign.Targeting;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Draws campaigns and requests from a few values of each field, so that every common rule both admits and excludes some.
 * The compiler omits a branch that it has not seen taken, and must compile the method again when a request takes it.
 */
final class SyntheticMarket {
    private static final int DOMAIN_COUNT = 40;
    private static final int SEGMENT_COUNT = 60;
    private static final int DEAL_COUNT = 12;
    private static final int ADVERTISER_COUNT = 20;
    private static final int SEAT_COUNT = 3;
    private static final List<String> COUNTRIES = List.of("USA", "GBR", "DEU", "CAN", "FR");
    private static final List<String> LANGUAGES = List.of("en", "en", "de");
    private static final List<String> CATEGORIES = List.of("IAB1", "IAB7", "IAB7-1", "IAB12", "IAB25-3");
    private static final List<String> APP_PREFIXES = List.of("com.app", "com.app", "12345", "id12345");
    private static final List<Integer> WIDTHS = List.of(300, 300, 320, 728);
    private static final List<Integer> DEVICE_TYPES = List.of(2, 3, 4, 5);
    private static final Instant FAR_FUTURE = Instant.parse("9999-01-01T00:00:00Z");

    private static final List<String> PRIVACY_MEMBERS = Stream.concat(
                    Collections.nCopies(24, "'us_privacy':'1YNN'").stream(),
                    Stream.of(
                            "'us_privacy':'1YYN'",
                            "'gpp_sid':[7]",
                            "'gpc':'1'",
                            "'lgpd':1",
                            "'s22580':1",
                            "'dsa':{'dsarequired':1}",
                            "'dsa':{'dsarequired':2}"))
            .map(member -> member.replace('\'', '"'))
            .toList();

    private static final List<String> IMPRESSION_MEMBERS = Stream.of(
                    "'qty':{'multiplier':1.0}",
                    "'qty':{'multiplier':14.2}",
                    "'ext':{'billing_id':['1']}",
                    "'ext':{'billing_id':[1,2]}",
                    "'ext':{'excluded_creatives':[{'buyer_creative_id':'creative-0'}]}",
                    "'ext':{'excluded_creatives':[{'buyer_creative_id':'creative-1'}]}",
                    "'ext':{'excluded_creatives':[{'buyer_creative_id':'creative-9'}]}",
                    "'displaymanagerver':'1.0'")
            .map(member -> member.replace('\'', '"'))
            .toList();

    private static final List<String> BANNER_MARKUPS = List.of(
            "<a href=\"https://a.example/click\"><img src=\"https://a.example/a.png?p=${AUCTION_PRICE}\"></a>",
            "<script src=\"https://a.example/a.js\"></script>",
            "<iframe src=\"http://a.example/a.html\"></iframe>");

    private static final List<String> VIDEO_ADS =
            List.of("<Wrapper><VASTAdTagURI><![CDATA[https://a.example/a.xml]]></VASTAdTagURI></Wrapper>", """
            <InLine><Creatives><Creative><Linear><MediaFiles>
            <MediaFile delivery="progressive" type="video/mp4" bitrate="2000">https://a.example/a.mp4</MediaFile>
            </MediaFiles></Linear></Creative></Creatives></InLine>""");

    private static final NoticeUrls NOTICE_URLS =
            new NoticeUrls("https://a.example/?b=" + Macro.BID_ID + "&r=" + Macro.CACHEBUSTER, "", "");
    private static final Creative NATIVE_TEMPLATE = new Creative(
                    "native", Creative.Format.NATIVE, 0, 0, 0, "", "", "", List.of())
            .withNativeAd(new NativeAd(
                    "Title",
                    "https://a.example",
                    List.of(new NativeAd.Image(3, "https://a.example/a.png", 600, 314, "")),
                    List.of(new NativeAd.Data(1, "Sponsor"))));

    private final SplittableRandom random = new SplittableRandom(1);

    /** Analyzing markup is slow before compilation, and only a wallet does it, so campaigns share these. */
    private final List<Creative> templates = new ArrayList<>();

    SyntheticMarket() {
        for (String markup : BANNER_MARKUPS) {
            templates.add(new Creative("banner", Creative.Format.BANNER, 1, 250, 0, "", markup, "", List.of()));
        }
        for (String ad : VIDEO_ADS) {
            String markup = "<VAST version=\"%d.0\"><Ad>%s</Ad></VAST>".formatted(templates.size(), ad);
            templates.add(new Creative("video", Creative.Format.VIDEO, 0, 0, 1, "video/mp4", markup, "", List.of()));
        }
    }

    Campaign drawCampaign(String id, long budgetPriceCount) {
        long priceMicros = random.nextLong(300, 9000);
        long maxPriceMicros = priceMicros * random.nextInt(1, 3);
        var targeting = new Targeting(
                drawNames(0.3, 2, "deal-", DEAL_COUNT),
                drawList(0.6, 2, COUNTRIES),
                drawNames(0.6, random.nextInt(50) == 0 ? 200 : 4, "site", random.nextInt(5) == 0 ? 1000 : DOMAIN_COUNT),
                drawList(0.4, 2, DEVICE_TYPES),
                drawNames(0.5, random.nextInt(1, 5), "segment-", SEGMENT_COUNT),
                new Exclusions(
                        drawNames(0.03, 8, "site", DOMAIN_COUNT),
                        drawList(0.02, 1, COUNTRIES),
                        drawNames(0.02, 4, "segment-", SEGMENT_COUNT),
                        List.of()));
        List<Creative> creatives = new ArrayList<>();
        for (int index = random.nextInt(3); index >= 0; index--) {
            creatives.add(drawCreative("creative-" + index));
        }
        return new Campaign(
                id,
                "warm-up",
                Campaign.Status.ACTIVE,
                budgetPriceCount * maxPriceMicros,
                priceMicros,
                maxPriceMicros,
                random.nextInt(4) == 0 ? Instant.EPOCH : null,
                random.nextInt(4) == 0 ? FAR_FUTURE : null,
                targeting,
                creatives,
                random.nextInt(4) == 0 ? "" : "seat-" + random.nextInt(SEAT_COUNT));
    }

    byte[] drawRequest(int index) {
        var json = new StringBuilder("{\"at\":1,\"cur\":[\"USD\"],\"imp\":[{\"id\":\"1\",\"tagid\":\"slot\"");
        appendImpression(json);
        String domain = "site" + random.nextInt(DOMAIN_COUNT);
        json.append(
                switch (random.nextInt(8)) {
                    case 0, 1 -> "}],\"app\":{\"bundle\":\"" + domain + "\",\"storeurl\":\"https://store.example/a\"";
                    case 2 -> "}],\"site\":{\"page\":\"https://www." + domain + "/topics/latest\"";
                    default ->
                        "}],\"site\":{\"domain\":\"" + domain + "\",\"page\":\"https://a.example/topics/latest\"";
                });
        json.append(",\"id\":\"inventory\",\"cat\":[\"IAB12\"],\"publisher\":{\"id\":\"publisher\"}}");
        appendList(json, "bcat", drawList(0.5, 2, CATEGORIES));
        appendList(json, "acat", drawList(0.03, 4, CATEGORIES));
        appendList(json, "badv", drawNames(0.5, 4, "advertiser", ADVERTISER_COUNT));
        json.append(drawMember(0.05, List.of("\"wlangb\":[]", "\"cattax\":1", "\"tmax\":120", "\"test\":false")));
        appendList(json, "wseat", drawNames(0.05, 2, "seat-", SEAT_COUNT));
        appendList(json, "bseat", drawNames(0.1, 1, "seat-", SEAT_COUNT));
        appendList(json, "wlang", drawList(0.1, 2, LANGUAGES));
        appendList(json, "bapp", drawNames(0.2, 2, drawElement(APP_PREFIXES), 4));
        json.append(drawMember(0.01, List.of("\"prodfeed\":{}")));
        json.append(",\"regs\":{\"coppa\":").append(drawFlag(0.03));
        String signals = "\"gdpr\":" + drawFlag(0.2) + drawMember(0.6, PRIVACY_MEMBERS);
        json.append(random.nextBoolean() ? "," + signals : ",\"ext\":{" + signals + "}");
        json.append("},\"id\":\"").append(Long.toHexString(random.nextLong())).append(index);
        json.append(
                "\",\"source\":{\"fd\":1,\"pos\":0,\"tid\":\"t\"},\"device\":{\"ua\":\"Mozilla/5.0 (X11; Linux x86_64)\"");
        json.append(",\"ip\":\"198.51.100.1\",\"language\":\"en\",\"dnt\":0,\"connectiontype\":2,\"js\":")
                .append(drawFlag(0.9));
        json.append(drawMember(0.1, List.of("\"ext\":{\"atts\":3}", "\"ext\":{\"atts\":2}")));
        json.append(",\"lmt\":")
                .append(drawFlag(0.1))
                .append(",\"devicetype\":")
                .append(drawElement(DEVICE_TYPES));
        json.append(",\"geo\":{\"type\":2,\"country\":\"").append(drawElement(COUNTRIES));
        json.append("\"}},\"user\":{\"id\":\"user\",\"data\":[{\"id\":\"data\",\"segment\":[{\"id\":\"");
        json.append(String.join("\"},{\"id\":\"", drawNames(1, random.nextInt(1, 9), "segment-", SEGMENT_COUNT)));
        String text = json.append("\"}]}]}}").toString();
        if (random.nextInt(16) == 0) {
            text = text.replace(",\"", drawElement(List.of(", \"", ",\r\n\t  \"")))
                    .replace("\":", "\" : ");
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private Creative drawCreative(String id) {
        Creative template = random.nextInt(20) == 0 ? NATIVE_TEMPLATE : drawElement(templates);
        var metadata = new CreativeMetadata(
                drawList(0.3, 2, List.of(1, 6, 8, 14)),
                random.nextInt(4) == 0 ? "" : drawElement(LANGUAGES),
                random.nextInt(4) == 0 ? drawElement(APP_PREFIXES) + random.nextInt(4) : "",
                drawList(0.3, 1, List.of("image/png", "image/gif")),
                drawList(0.1, 1, List.of(3, 5)),
                CreativeMetadata.DEFAULT_TAXONOMY);
        return new Creative(
                id,
                template.format(),
                template.width() * drawElement(WIDTHS),
                template.height(),
                template.durationSeconds() * 15 * random.nextInt(1, 4),
                template.mimeType(),
                template.markup(),
                (random.nextInt(4) == 0 ? "www.advertiser" : "advertiser") + random.nextInt(ADVERTISER_COUNT),
                drawList(0.9, 2, CATEGORIES),
                metadata,
                template.facts(),
                random.nextInt(20) == 0 ? NOTICE_URLS : NoticeUrls.NONE,
                template.nativeAd());
    }

    private void appendImpression(StringBuilder json) {
        json.append(",\"secure\":").append(drawFlag(0.7));
        appendFloor(json);
        json.append(drawMember(0.08, IMPRESSION_MEMBERS));
        if (random.nextInt(5) == 0) {
            json.append(drawMember(0.1, List.of("\"banner\":{\"w\":300,\"h\":250}")));
            json.append(",\"video\":{\"w\":1280,\"h\":720,\"linearity\":1,\"minduration\":");
            json.append(drawElement(List.of(5, 5, 20))).append(drawMember(0.9, List.of("\"maxduration\":30")));
            json.append(drawMember(0.1, List.of("\"protocol\":2", "\"skip\":1", "\"delivery\":[2]")));
            appendList(json, "mimes", drawList(1, 3, List.of("video/mp4", "video/webm")));
            appendList(json, "protocols", drawList(0.8, 6, List.of(2, 3, 6, 7, 8)));
            json.append(
                    random.nextBoolean() ? "" : ",\"minbitrate\":300,\"maxbitrate\":" + 1500 * random.nextInt(1, 4));
        } else {
            json.append(",\"banner\":{\"pos\":1,\"format\":[{\"w\":").append(drawElement(WIDTHS));
            json.append(random.nextBoolean() ? ",\"h\":250}]" : ",\"h\":250},{\"w\":728,\"h\":250}]");
            appendList(json, "btype", drawList(0.3, 1, List.of(1, 3, 4)));
            appendList(json, "mimes", drawList(0.2, 1, List.of("image/png", "image/gif")));
        }
        appendList(json, "battr", drawList(0.5, 2, List.of(1, 3, 8, 9)));
        appendList(json, "api", drawList(0.4, 3, List.of(3, 5, 7)));
        json.append('}');
        if (random.nextInt(20) == 0) {
            String request = """
            {"ver":"1.2","assets":[{"id":1,"required":1,"title":{"len":25}},\
            {"id":2,"required":1,"img":{"type":3,"wmin":%d,"hmin":100}},{"id":3,"data":{"type":%d,"len":25}}]}""".formatted(random.nextInt(800), random.nextInt(1, 3));
            json.append(",\"native\":{\"request\":")
                    .append(random.nextBoolean() ? request : '"' + request.replace("\"", "\\\"") + '"')
                    .append('}');
        }
        String separator = ",\"pmp\":{\"private_auction\":" + drawFlag(0.3) + ",\"deals\":[";
        List<String> dealIds = drawNames(0.6, random.nextInt(1, 5), "deal-", DEAL_COUNT);
        for (String dealId : dealIds) {
            json.append(separator)
                    .append("{\"id\":\"")
                    .append(dealId)
                    .append('"')
                    .append(drawMember(0.3, List.of("\"at\":3", "\"at\":3", "\"at\":1")));
            appendFloor(json);
            appendList(json, "wseat", drawNames(0.2, 2, "seat-", SEAT_COUNT));
            appendList(json, "wadomain", drawNames(0.05, 8, "advertiser", ADVERTISER_COUNT));
            json.append('}');
            separator = ",";
        }
        json.append(dealIds.isEmpty() ? "" : "]}");
    }

    /** A floor above most bid prices makes campaigns tie. */
    private void appendFloor(StringBuilder json) {
        if (random.nextInt(10) > 0) {
            json.append(",\"bidfloor\":").append(random.nextInt(random.nextInt(4) == 0 ? 15 : 2));
            json.append('.').append(random.nextInt(1, 1000)).append(",\"bidfloorcur\":\"USD\"");
        }
    }

    private static void appendList(StringBuilder json, String name, List<?> values) {
        String separator = ",\"" + name + "\":[";
        for (Object value : values) {
            json.append(separator).append(value instanceof String ? "\"" + value + "\"" : value);
            separator = ",";
        }
        json.append(values.isEmpty() ? "" : "]");
    }

    /** Returns a comma and one of {@code members} with {@code probability}, and otherwise an empty string. */
    private String drawMember(double probability, List<String> members) {
        return drawFlag(probability) == 1 ? "," + drawElement(members) : "";
    }

    /** Returns an empty list except with {@code probability}. */
    private List<String> drawNames(double probability, int drawCount, String prefix, int nameCount) {
        List<String> names = new ArrayList<>();
        for (int count = drawFlag(probability) * drawCount; count > 0; count--) {
            names.add(prefix + random.nextInt(nameCount));
        }
        return names;
    }

    private <T> List<T> drawList(double probability, int drawCount, List<T> choices) {
        List<T> values = new ArrayList<>();
        for (int count = drawFlag(probability) * drawCount; count > 0; count--) {
            values.add(drawElement(choices));
        }
        return values;
    }

    private <T> T drawElement(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private int drawFlag(double probability) {
        return random.nextDouble() < probability ? 1 : 0;
    }
}
