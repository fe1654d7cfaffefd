package com.saltmarsh.openrtb;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;

class BidResponseWriterTest {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final BidResponseWriter writer = new BidResponseWriter();

    @Property(tries = 300, seed = "1")
    void preservesTextAndPrice(
            @ForAll("createTexts") String text,
            @ForAll @LongRange(min = 1, max = CampaignValidator.MAX_PRICE_MICROS) long priceMicros)
            throws IOException {
        var creative =
                new Creative(text, Creative.Format.BANNER, 300, 250, 0, "", text.repeat(500), text, List.of(text));
        var template = CreativeTemplate.of(
                new Campaign(
                        text, "acme", Campaign.Status.ACTIVE, 1, 1, 1, null, null, Targeting.ANY, List.of(creative)),
                0);

        writer.begin(text);
        writer.addBid(text, text, priceMicros, text, template);
        writer.addBid("second", "2", 2500, "", template);
        writer.end();

        JsonNode response = MAPPER.readTree(writer.array(), 0, writer.size());
        JsonNode bid = response.at("/seatbid/0/bid/0");
        assertThat(response.get("id").textValue()).isEqualTo(text);
        for (String pointer : List.of("/id", "/impid", "/dealid", "/cid", "/crid", "/cat/0")) {
            assertThat(bid.at(pointer).textValue()).as(pointer).isEqualTo(text);
        }
        assertThat(bid.at("/adomain/0").asText()).isEqualTo(creative.getAdvertiserHost());
        assertThat(bid.get("adm").textValue()).isEqualTo(creative.markup());
        assertThat(bid.get("price").decimalValue()).isEqualByComparingTo(BigDecimal.valueOf(priceMicros, 3));
        assertThat(response.at("/seatbid/0/bid/1").toString())
                .contains("\"price\":2.5,")
                .doesNotContain("dealid");
    }

    @Example
    void expandsOwnMacrosInMarkupAndNoticeUrlsOnly() throws IOException {
        Campaign campaign = CampaignCodec.decode(CampaignCodec.encode(CampaignJson.parse("""
                {"id": "a b&<$1", "advertiser_id": "acme", "budget_micros": 1, "bid_price_micros": 1,
                 "creatives": [{"id": "${SALTMARSH_BID_ID}", "width": 1, "height": 2,
                   "markup": "${SALTMARSH_BID_ID}${SALTMARSH_CAMPAIGN_ID} é ${AUCTION_ID}",
                   "win_notice_url": "https://t.example/?b=${SALTMARSH_BID_ID}&p=${AUCTION_PRICE}",
                   "loss_notice_url": "https://t.example/${SALTMARSH_CACHEBUSTER}"}]}""")));
        var template = CreativeTemplate.of(campaign, 0);
        writer.begin("r");
        writer.addBid("bid-1-1", "1", 1, "", template);
        writer.addBid("bid-1-2", "2", 1, "", template);
        writer.end();

        JsonNode bids = MAPPER.readTree(writer.array(), 0, writer.size()).at("/seatbid/0/bid");
        assertThat(bids.at("/1/adm").asText()).isEqualTo("bid-1-2a%20b%26%3C%241 é ${AUCTION_ID}");
        assertThat(bids.at("/0/nurl").asText()).isEqualTo("https://t.example/?b=bid-1-1&p=${AUCTION_PRICE}");
        assertThat(bids.at("/0/crid").asText()).isEqualTo("${SALTMARSH_BID_ID}");
        assertThat(bids.findValuesAsText("lurl"))
                .doesNotHaveDuplicates()
                .hasSize(2)
                .allMatch(url -> url.matches("https://t.example/\\d+"));
        assertThat(bids.findValues("burl")).isEmpty();
    }

    @Example
    void writesDeclaredFieldsAndOneSeatBidPerSeat() throws IOException {
        String json = """
                {"id": "c", "advertiser_id": "acme", "budget_micros": 1, "bid_price_micros": 1, "seat": "%s",
                 "creatives": [
                  {"id": "b", "width": 1, "height": 2, "markup": "m", "advertiser_domain": "https://Acme.example/sale",
                   "categories": ["483"], "category_taxonomy": 6, "attributes": [1, 2], "api_frameworks": [5],
                   "language": "en", "app_bundle": "com.acme"},
                  {"id": "v", "format": "video", "duration_seconds": 15, "mime_type": "video/mp4", "language": "pt-BR",
                   "markup": "<VAST version='3.0'><Ad><InLine><Linear skipoffset='00:00:05'/></InLine></Ad></VAST>"}]}""";
        Campaign seated = CampaignJson.parse(json.formatted("agency"));

        writer.begin("r");
        writer.addBid("a", "1", 1, "", CreativeTemplate.of(seated, 0));
        writer.addBid("b", "2", 1, "", CreativeTemplate.of(seated, 1));
        writer.addBid("c", "3", 1, "", CreativeTemplate.of(CampaignJson.parse(json.formatted("")), 0));
        writer.end();

        JsonNode seatBids = MAPPER.readTree(writer.array(), 0, writer.size()).get("seatbid");
        assertThat(seatBids)
                .extracting(seatBid -> seatBid.path("seat").textValue())
                .containsExactly("agency", null);
        assertThat(seatBids.at("/0/bid/0")).isEqualTo(MAPPER.readTree("""
                {"id": "a", "impid": "1", "price": 0.001, "cid": "c", "crid": "b", "adm": "m",
                 "adomain": ["acme.example"], "cat": ["483"], "cattax": 6, "attr": [1, 2], "apis": [5], "api": 5,
                 "language": "en", "bundle": "com.acme", "mtype": 1, "w": 1, "h": 2}"""));
        assertThat(seatBids.at("/0/bid/1").toString())
                .contains("\"attr\":[16]", "\"langb\":\"pt-BR\"", "\"protocol\":3", "\"dur\":15");
        assertThat(seatBids.at("/1/bid/0/id").textValue()).isEqualTo("c");
    }

    @Provide
    Arbitrary<String> createTexts() {
        return Arbitraries.of("a", "\"", "\\", "\n", "\0", "é", "😀", "</script>")
                .list()
                .ofMinSize(1)
                .ofMaxSize(5)
                .map(parts -> String.join("", parts));
    }
}
