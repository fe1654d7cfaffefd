package com.saltmarsh.openrtb;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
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
        for (String pointer : List.of("/id", "/impid", "/dealid", "/cid", "/crid", "/adomain/0", "/cat/0")) {
            assertThat(bid.at(pointer).textValue()).as(pointer).isEqualTo(text);
        }
        assertThat(bid.get("adm").textValue()).isEqualTo(creative.markup());
        assertThat(bid.get("price").decimalValue()).isEqualByComparingTo(BigDecimal.valueOf(priceMicros, 3));
        assertThat(response.at("/seatbid/0/bid/1").toString())
                .contains("\"price\":2.5,")
                .doesNotContain("dealid");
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
