package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs public sample requests, which are kept outside the repository, through the parser and the index. */
class ExchangeSamplesTest {
    private static final Path SAMPLE_DIRECTORY = Path.of("../../../shared/openrtb-samples");

    private static final String VAST_MARKUP =
            "<VAST version='2.0'><Ad><InLine><Creatives><Creative><Linear/></Creative></Creatives></InLine></Ad></VAST>";

    private record Buyer(String id, long priceMicros, String targeting) {}

    private static final List<Buyer> BUYERS = List.of(
            new Buyer("any", 100, "{}"),
            new Buyer("country", 200, "{\"countries\": [\"GBR\", \"NL\"]}"),
            new Buyer("segment", 300, "{\"segments\": [\"12341318394918\"]}"),
            new Buyer("app", 400, "{\"domains\": [\"com.mobsmith.rfmv2\"], \"device_types\": [1]}"),
            new Buyer("deal", 500, "{\"deal_ids\": [\"1452f.eadb4.7aaa\", \"XY-Agency2-0001\"]}"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bsm-openrtb/breq.banner.json                    | test
            bsm-openrtb/breq.exp.json                       | segment 300x250 300
            bsm-openrtb/breq.native.json                    | no-match
            bsm-openrtb/breq.video.json                     | deal video 5300, deal video 3500, tie video 2000
            iab-openrtb-2.6/6.2.1-simple-banner.json        | any 300x250 100
            iab-openrtb-2.6/6.2.2-expandable-creative.json  | any 300x250 100
            iab-openrtb-2.6/6.2.3-mobile.json               | any 728x90 500
            iab-openrtb-2.6/6.2.4-video.json                | segment video 300
            iab-openrtb-2.6/6.2.5-pmp-direct-deal.json      | no-match
            prebid-server/all-ext.json                      | any 300x250 100
            prebid-server/device-sua.json                   | any 300x250 100
            prebid-server/dooh.json                         | no-match
            prebid-server/interstitial-no-size.json         | no-match
            prebid-server/ortb-2.5-to-2.6-upconvert.json    | any 300x600 100
            prebid-server/ortb-2.6-to-2.5-downconvert.json  | no-match
            prebid-server/preferred-media-type.json         | any 300x250 100
            prebid-server/simple.json                       | any 300x250 100
            prebid-server/skadn.json                        | any 300x600 100
            prebid-server/source-schain.json                | any 300x250 100
            rtbkit/BidSwitchAdX.json                        | no-match
            rtbkit/BidSwitchPrivateDeal.json                | any 300x250 100
            rtbkit/BidSwitchVideoAd.json                    | any video 100
            rtbkit/casale_bid_request.json                  | no-match
            rtbkit/gumgum_bid_request.json                  | any 728x90 130
            rtbkit/mopub_bid_request.json                   | any 300x250 650
            rtbkit/nexage_bid_request.json                  | any 300x250 100
            rtbkit/openrtb1_req.json                        | imp[0].id: is required
            rtbkit/openrtb_2_2_req_imp.json                 | any 100x123 151
            rtbkit/openrtb_2_2_req_video.json               | no-match
            rtbkit/openrtb_wseat_req.json                   | no-match
            rtbkit/rubicon_banner1.json                     | country 300x250 200
            rtbkit/rubicon_banner3.json                     | app 320x50 400
            rtbkit/rubicon_desktop.json                     | no-match
            rtbkit/rubicon_mobile_app.json                  | no-match
            rtbkit/smaato_bid_request.json                  | no-match
            """)
    void givesTheExpectedResult(String fileName, String expected) throws IOException {
        assumeTrue(Files.isDirectory(SAMPLE_DIRECTORY), "optional: needs the exchanges' sample requests");

        assertThat(runAuction(Files.readAllBytes(SAMPLE_DIRECTORY.resolve(fileName))))
                .isEqualTo(expected);
    }

    private static String runAuction(byte[] body) {
        BidRequest request;
        try {
            request = new BidRequestParser().parse(body, 0, body.length);
        } catch (InvalidRequestException e) {
            return e.getMessage();
        }
        CampaignIndex campaignIndex = createIndex();
        campaignIndex.loadRequest(request, 0);
        var results = new StringJoiner(", ");
        for (int index = 0; index < request.impressions().size(); index++) {
            results.add(describeWinner(campaignIndex.match(index)));
        }
        return request.test() ? "test" : results.toString();
    }

    private static String describeWinner(MatchCursor cursor) {
        if (!cursor.next()) {
            return "no-match";
        }
        String winner = BUYERS.get(cursor.campaignIndex()).id();
        String creative = List.of("300x250", "300x600", "728x90", "320x50", "100x123", "video")
                .get(cursor.creativeIndex());
        long priceMicros = cursor.priceMicros();
        return (cursor.next() && cursor.priceMicros() == priceMicros ? "tie" : winner) + " " + creative + " "
                + priceMicros;
    }

    private static CampaignIndex createIndex() {
        var index = new CampaignIndex(1);
        for (Buyer buyer : BUYERS) {
            index.put(BUYERS.indexOf(buyer), CampaignJson.parse("""
                    {"id": "%s", "advertiser_id": "acme", "budget_micros": 1, "bid_price_micros": %d,
                     "max_bid_price_micros": 10000, "targeting": %s, "creatives": [
                      {"id": "0", "markup": "m", "width": 300, "height": 250},
                      {"id": "1", "markup": "m", "width": 300, "height": 600},
                      {"id": "2", "markup": "m", "width": 728, "height": 90},
                      {"id": "3", "markup": "m", "width": 320, "height": 50},
                      {"id": "4", "markup": "m", "width": 100, "height": 123},
                      {"id": "5", "markup": "%s", "format": "video", "duration_seconds": 30, "mime_type": "video/mp4"}]}
                    """.formatted(
                            buyer.id(), buyer.priceMicros(), buyer.targeting(), VAST_MARKUP)));
        }
        return index;
    }
}
