package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.openrtb.TestRequests;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NativeAuctionTest {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
            .build();
    private static final String CAMPAIGN = """
            {id: 'c', advertiser_id: 'acme', budget_micros: 1, bid_price_micros: 2500, creatives: [{
              id: 'n', format: 'native', attributes: [8], native: {
                title: 'Sale \\"😀\\"', link_url: 'https://acme.example/?b=${SALTMARSH_BID_ID}',
                images: [{type: 1, url: 'http://cdn.example/i', width: 80, height: 80},
                         {url: 'https://cdn.example/m', width: 1200, height: 627, mime_type: 'image/jpeg'}],
                data: [{type: 2, value: 'A long description'}, {type: 2, value: 'Short'}, {type: 1, value: 'Acme'}]}}]}""";

    /** The result is the answered assets' ids and contents, or the rule. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {id: 7, required: 1, title: {len: 8}}                               | 7=Sale "😀"
            {id: 7, required: 1, title: {len: 7}}                               | native_assets
            {title: {len: '90'}}, {id: 1, data: {type: 1}}                      | 0=Sale "😀" 1=Acme
            {id: 1, title: {len: 2}}, {id: 2, data: {type: 2, len: 5}}          | 2=Short
            {id: 1, title: {len: 2}}                                            | native_assets
            {id: 1, data: {type: 1}}, {id: 2, required: true, data: {type: 12}} | native_assets
            {id: 1, data: {type: 1}}, {id: 2, required: 1, video: {}}           | native_assets
            {id: 1, data: {type: 1}}, {id: 2, video: {mimes: ['video/mp4']}}    | 1=Acme
            {id: 1, img: {type: 3, wmin: 1200, hmin: 627}}                      | 1=https://cdn.example/m
            {id: 1, img: {type: 3, wmin: 1201}}                                 | native_assets
            {id: 1, img: {type: 3, w: 600, h: 627}}                             | native_assets
            {id: 1, img: {w: 600, wmin: 600, h: 627}}                           | 1=https://cdn.example/m
            {id: 1, img: {type: 1, mimes: []}}                                  | 1=http://cdn.example/i
            {id: 1, img: {mimes: ['IMAGE/JPG']}}                                | 1=https://cdn.example/m
            {id: 1, img: {type: 1, mimes: ['image/png', '']}}                   | native_assets
            {id: 1, img: {mimes: 'image/png'}}                                  | native_assets
            {id: 1, title: {len: 'short'}}                                      | native_assets
            {id: 1, title: {}, data: {type: 1}}                                 | native_assets
            {id: 1, title: {}}, {id: 1, data: {type: 1}}                        | format
            {id: 'first', title: {}}                                            | format
            {id: 1, title: {}}, 'required'                                      | format
            """)
    void answersAssetsOfStringAndOfObject(String assets, String expected) throws IOException {
        JsonNode request = MAPPER.readTree("{ver: '1.2', assets: [" + assets + "]}");
        assertThat(describeResult(createImpression(request))).isEqualTo(expected);
        assertThat(describeResult(createImpression(MAPPER.valueToTree(request.toString()))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "not JSON", "[]", "{\"assets\": 1}", "{\"assets\": [{\"title\": {}}]} x"})
    void makesNoBidAndNoErrorForUnreadableRequest(String text) throws IOException {
        assertThat(describeResult(createImpression(MAPPER.valueToTree(text)))).isEqualTo("format");
    }

    @Test
    void makesNoBidAboveTheAssetLimit() throws IOException {
        String assets = IntStream.rangeClosed(0, 64)
                .mapToObj(id -> "{id: " + id + ", title: {}}")
                .collect(Collectors.joining(","));
        assertThat(describeResult(createImpression(MAPPER.readTree("{assets: [" + assets + "]}"))))
                .isEqualTo("format");
    }

    @Test
    void appliesRestrictionsOfTheImpression() throws IOException {
        ObjectNode impression = createImpression(MAPPER.readTree("{assets: [{id: 1, title: {}}]}"));
        assertThat(describeResult(impression.deepCopy().put("secure", 1))).isEqualTo("secure");
        impression.withArray("/native/battr").add(8);
        assertThat(describeResult(impression)).isEqualTo("battr");
    }

    @Test
    void answersVersion1RequestWithItsRoot() throws IOException {
        BidRequest request = parseRequest(
                createImpression(MAPPER.readTree("{native: {assets: [{id: 4, img: {mimes: ['image/jpeg']}}]}}")));
        assertThat(renderMarkup(request)).isEqualTo(MAPPER.readTree("""
                {native: {ver: '1.2', link: {url: 'https://acme.example/?b=bid-1'},
                          assets: [{id: 4, img: {type: 3, url: 'https://cdn.example/m', w: 1200, h: 627}}]}}"""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            format: 'native'      | format: 'native', markup: 'x' | creatives[0].markup
            format: 'native'      | width: 1, height: 1           | creatives[0].native
            https://acme.example/ | javascript:                   | creatives[0].native.link_url
            SALTMARSH_BID_ID      | SALTMARSH_BIDID               | creatives[0].native.link_url
            Short                 | ${SALTMARSH_BID_ID}           | creatives[0].native.data[1].value
            width: 80,            | ``                            | creatives[0].native.images[0].width
            attributes: [8]       | win_notice_url: 'a.example'   | creatives[0].win_notice_url
            """)
    void refusesInvalidCreative(String text, String replacement, String field) {
        assertThatThrownBy(() -> CampaignJson.parse(
                        MAPPER.readTree(CAMPAIGN.replace(text, replacement)).toString()))
                .hasMessageContaining(field);
    }

    private static ObjectNode createImpression(JsonNode nativeRequest) {
        ObjectNode impression = MAPPER.createObjectNode().put("id", "1");
        impression.putObject("native").set("request", nativeRequest);
        return impression;
    }

    private static BidRequest parseRequest(ObjectNode impression) {
        return TestRequests.parseRequest("{\"id\": \"r\", \"imp\": [" + impression + "]}");
    }

    /** Passes through the JSON form and the stored one. */
    private static Campaign createCampaign() throws IOException {
        Campaign campaign = CampaignJson.parse(MAPPER.readTree(CAMPAIGN).toString());
        return CampaignJson.parse(CampaignJson.format(CampaignCodec.decode(CampaignCodec.encode(campaign))));
    }

    private static String describeResult(ObjectNode impression) throws IOException {
        BidRequest request = parseRequest(impression);
        Rule violation = new CampaignExplainer(createCampaign())
                .evaluateRequest(request)
                .getFirst()
                .violation();
        var index = new CampaignIndex(1);
        index.put(0, createCampaign());
        index.loadRequest(request, 0);
        assertThat(index.match(0).next()).isEqualTo(violation == null);
        return violation != null
                ? violation.getCode()
                : renderMarkup(request)
                        .path("assets")
                        .valueStream()
                        .map(asset ->
                                asset.path("id") + "=" + asset.at("/title/text").asText()
                                        + asset.at("/img/url").asText()
                                        + asset.at("/data/value").asText())
                        .collect(Collectors.joining(" "));
    }

    private static JsonNode renderMarkup(BidRequest request) throws IOException {
        var writer = new BidResponseWriter();
        writer.begin("r");
        writer.addBid(
                "bid-1",
                "1",
                1,
                "",
                CreativeTemplate.of(createCampaign(), 0),
                request.impressions().getFirst().nativeRequest);
        writer.end();
        var strictMapper = new JsonMapper();
        JsonNode bid = strictMapper.readTree(writer.array(), 0, writer.size()).at("/seatbid/0/bid/0");
        assertThat(bid.path("mtype").asInt()).isEqualTo(4);
        return strictMapper.readTree(bid.path("adm").textValue());
    }
}
