package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.auction.CampaignExplainer.Decision;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.TestRequests;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each row adds JSON members to a request and to a campaign that bids 2.50 CPM up to a maximum of 4. The expected result
 * is a price in micros or the code of a rule. The index and the explanation must both give it.
 */
class RequestRestrictionsTest {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
            .build();
    private static final String MEDIA_FILE =
            "<MediaFile type='video/mp4' delivery='progressive' bitrate='2000'>https://cdn.example/a.mp4</MediaFile>";

    private final ObjectNode campaign = parseMembers("""
            id: 'c', advertiser_id: 'acme', budget_micros: 1, bid_price_micros: 2500, max_bid_price_micros: 4000,
            creatives: [{id: 'c1', width: 300, height: 250, markup: 'text', advertiser_domain: 'www.acme.example'}]""");
    private final ObjectNode creative = (ObjectNode) campaign.at("/creatives/0");
    private final ObjectNode request = parseMembers("id: 'r', imp: [{id: '1', banner: {w: 300, h: 250}}]");
    private final ObjectNode impression = (ObjectNode) request.at("/imp/0");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            badv: ['acme.example']               |                                                  | badv
            badv: ['WWW.Acme.example']           | advertiser_domain: 'acme.example'                | badv
            badv: ['https://acme.example/']      | advertiser_domain: 'eu.shop.acme.example'        | badv
            badv: ['acme.example.']              | advertiser_domain: 'https://acme.example:8/a?b'  | badv
            badv: ['BÜCHER.example']             | advertiser_domain: 'xn--bcher-kva.example'       | badv
            badv: ['me.example', 'a.acme.example'] |                                                | 2500
            bapp: ['com.Acme']                   | app_bundle: 'com.acme'                           | bapp
            bapp: ['id987654321']                | app_bundle: '987654321'                          | bapp
            bapp: [987654321]                    | app_bundle: 'ID987654321'                        | bapp
            bapp: ['idle.game', 'id', 'id1']     | app_bundle: 'le.game'                            | 2500
            bapp: ['id']                         |                                                  | 2500
            badv: ['acme.example']               | advertiser_domain: null                          | 2500
            regs: {ext: {dsa: {dsarequired: 2}}} |                                                  | dsa
            regs: {dsa: {dsarequired: '3'}}      |                                                  | dsa
            regs: {ext: {dsa: {dsarequired: 'yes'}}} |                                              | dsa
            regs: {ext: {dsa: '{"dsarequired":2}'}} |                                               | dsa
            regs: {ext: {dsa: {dsarequired: 1, pubrender: 2}}} |                                    | 2500
            regs: {dsa: [], ext: {dsa: {dsarequired: 0}}} |                                         | 2500
            regs: {ext: {s22580: 1}}             |                                                  | s22580
            regs: {ext: {s22580: 0}}             |                                                  | 2500
            prodfeed: {domain: 'store.example'}  |                                                  | prodfeed
            prodfeed: null                       |                                                  | 2500
            bapp: ['com.acme', '']               |                                                  | 2500
            bcat: ['IAB7']                       | categories: ['IAB7-39']                          | bcat
            bcat: ['IAB7-39', 'IAB70']           | categories: ['IAB7']                             | 2500
            bcat: ['483'], cattax: 6             | categories: ['IAB7']                             | cattax
            bcat: ['IAB7']                       | categories: ['483'], category_taxonomy: 6        | cattax
            bcat: ['1'], cattax: 6               | categories: ['483'], category_taxonomy: 6        | 2500
            bcat: ['483'], cattax: 6             |                                                  | 2500
            cattax: 6                            | categories: ['IAB7']                             | 2500
            acat: ['IAB7']                       | categories: ['IAB7-39']                          | 2500
            acat: ['IAB7']                       | categories: ['IAB7', 'IAB8']                     | acat
            acat: ['IAB7']                       |                                                  | acat
            wlang: ['de', 'EN']                  | language: 'en-GB'                                | 2500
            wlang: ['de']                        | language: 'en'                                   | wlang
            wlang: ['en']                        |                                                  | wlang
            wlangb: ['en-GB']                    | language: 'en-GB'                                | 2500
            wlangb: ['en-GB']                    | language: 'en'                                   | wlang
            wlang: [], acat: [], wseat: []       |                                                  | 2500
            device: {js: 0}                      | markup: '<script>a()</script>'                   | js
            device: {js: 0}                      |                                                  | 2500
            cur: ['EUR']                         |                                                  | cur
            bcat: 'IAB1,IAB7'                    | categories: ['IAB7']                             | bcat
            bcat: 'IAB1 IAB7'                    | categories: ['IAB7']                             | bcat
            bcat: ['IAB7']                       | categories: ['IAB7 ']                            | bcat
            bcat: ['IAB7']                       | categories: ['IAB8;IAB7']                        | bcat
            bcat: '["IAB1","IAB7"]'              | categories: ['IAB7']                             | bcat
            bcat: ['IAB1, IAB7']                 | categories: ['IAB7']                             | bcat
            bcat: ['Real Estate', 'IAB1,IAB70']  | categories: ['Real', 'IAB7']                     | 2500
            badv: 'a.example,acme.example'       |                                                  | badv
            device: {js: 'false'}                | markup: '<script>a()</script>'                   | js
            device: {js: true}                   | markup: '<script>a()</script>'                   | 2500
            """)
    void appliesListsOfTheRequest(String requestMembers, String creativeMembers, String expected) {
        addMembers(request, requestMembers);
        addMembers(creative, creativeMembers);

        assertResult(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            wseat: ['a', 'b']                                    | seat: 'b'                               | 2500
            wseat: ['a']                                         | seat: 'b'                               | wseat
            wseat: ['a']                                         |                                         | wseat
            bseat: [7]                                           | seat: '7'                               | bseat
            bseat: ['a']                                         |                                         | 2500
            site: {domain: 'www.news.example'}                   | targeting: {domains: ['news.example']}  | 2500
            site: {domain: 'a.example'}                          | targeting: {domains: ['www.a.example']} | 2500
            site: {page: 'https://www.news.example/a'}           | targeting: {domains: ['news.example']}  | 2500
            site: {domain: 'a.example', page: '//news.example/'} | targeting: {domains: ['news.example']}  | domains
            site: {domain: 'a.example'}                          | targeting: {domains: ['a.example/b']}   | domains
            site: {domain: 'a.example'}                          | targeting: {domains: ['//a.example/']}  | 2500
            site: {domain: 'm.news.example'}                     | targeting: {domains: ['news.example']}  | domains
            device: {geo: {country: 'de'}}                       | targeting: {countries: ['USA']}         | countries
            device: {devicetype: 2}                              | targeting: {device_types: [4]}          | device_types
            """)
    void appliesSeatsAndTargeting(String requestMembers, String campaignMembers, String expected) {
        addMembers(request, requestMembers);
        addMembers(campaign, campaignMembers);

        assertResult(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            regs: {coppa: 1}                                                      | privacy
            regs: {gdpr: 1}                                                       | privacy
            regs: {ext: {gdpr: '1'}}                                              | privacy
            regs: {gdpr: 0, ext: {gdpr: true}}                                    | privacy
            regs: {coppa: 'yes'}                                                  | privacy
            regs: {us_privacy: '1YYN'}                                            | privacy
            regs: {gpp_sid: [2]}                                                  | privacy
            regs: {gpp_sid: {a: 2}}                                               | privacy
            regs: {gpp_sid: '2_6'}                                                | privacy
            regs: {ext: {gpp_sid: ['7,8']}}                                       | privacy
            regs: {ext: '{"gdpr":1}'}                                             | privacy
            regs: {ext: [{gdpr: 1}]}                                              | privacy
            regs: {us_privacy: ' 1NYN'}                                           | privacy
            regs: {us_privacy: '1---', gpp_sid: '', ext: []}                      | 2500
            regs: {ext: {gpc: '1'}}                                               | privacy
            regs: {gpc: 1}                                                        | privacy
            regs: {ext: {lgpd: true}}                                             | privacy
            device: {ext: {atts: 0}}                                              | privacy
            device: {lmt: 0, ext: {atts: 2}}                                      | privacy
            device: {ext: {atts: 'denied'}}                                       | privacy
            regs: {ext: {gpc: '0', lgpd: 0}}, device: {ext: {atts: '3'}}          | 2500
            regs: {ext: {gpc: ''}}, device: {ext: 'text'}                         | 2500
            device: {lmt: 1}                                                      | privacy
            device: {dnt: 1}                                                      | privacy
            regs: {coppa: 0, gdpr: '', us_privacy: '1YNN', gpp_sid: [-1], ext: 7} | 2500
            device: {lmt: false, dnt: 0}                                          | 2500
            """)
    void usesNoSegmentsUnderPrivacySignal(String requestMembers, String expected) {
        addMembers(request, "user: {data: [{segment: [{id: 's'}]}]}, " + requestMembers);
        assertResult("2500");

        addMembers(campaign, "targeting: {segments: ['s']}");
        assertResult(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            secure: 1                       | markup: '<img src=http://cdn.example/a.png>'  | secure
            secure: 1                       | markup: '<img src=https://cdn.example/a.png>' | 2500
            secure: 1                       | markup: '<a href=http://acme.example>a</a>'   | 2500
            secure: 0                       | markup: '<img src=http://cdn.example/a.png>'  | 2500
            qty: {multiplier: 14.2}         |                                               | qty
            qty: {multiplier: 1.0000000001} |                                               | qty
            qty: {multiplier: 1.0}          |                                               | 2500
            ext: {billing_id: ['12', '34']} |                                               | billing_id
            ext: {excluded_creatives: [{buyer_creative_id: 'a'}, {buyer_creative_id: 'c1'}]} | | excluded_creatives
            ext: {excluded_creatives: [{buyer_creative_id: 'C1'}, {buyer_creative_ix: 'c1'}]} | | 2500
            ext: {billing_id: [12]}         |                                               | 2500
            ext: {billing_id: '12'}         |                                               | 2500
            ext: [{billing_id: [12, 34]}]   |                                               | 2500
            pmp: {private_auction: 1}       |                                               | private_auction
            bidfloor: 4.0001                |                                               | floor
            bidfloor: 1, bidfloorcur: 'EUR' |                                               | unusable_floor
            video: {mincpmpersec: 1}        |                                               | 2500
            banner: {w: 728, h: 90}         |                                               | format
            """)
    void appliesFieldsOfTheImpression(String impressionMembers, String creativeMembers, String expected) {
        addMembers(impression, impressionMembers);
        addMembers(creative, creativeMembers);

        assertResult(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            battr: [1, 14002]    | attributes: [2, 14002]                      | battr
            battr: [1]           | attributes: [2]                             | 2500
            btype: [1]           |                                             | btype
            btype: [2]           | markup: '<img src=//cdn.example/a.png>'     | btype
            btype: [1, 3, 4]     | markup: '<img src=//cdn.example/a.png>'     | 2500
            btype: 3             | markup: '<script>a()</script>'              | btype
            btype: [2]           | markup: '<table background=a.png>'          | btype
            btype: [2]           | markup: '<input type=image src=a.png>'      | btype
            mimes: ['image/gif'] | mime_type: 'application/javascript'         | mimes
            mimes: ['image/gif'] | mime_type: 'image/gif'                      | 2500
            btype: ['4']         | markup: '<iframe src=//a.example></iframe>' | btype
            mimes: ['image/png'] | mime_types: ['image/png', 'image/gif']      | mimes
            mimes: ['IMAGE/PNG'] | mime_types: ['image/png']                   | 2500
            mimes: ['image/png'] |                                             | 2500
            api: [3, 5]          | api_frameworks: [5]                         | 2500
            api: [3]             | api_frameworks: [5]                         | api
                                 | api_frameworks: [5]                         | api
            api: 3               | markup: '<script src=mraid.js></script>'    | 2500
            api: ['MRAID', 7]    | markup: '<script src=mraid.js></script>'    | api
            """)
    void appliesFieldsOfTheBanner(String bannerMembers, String creativeMembers, String expected) {
        addMembers(impression.get("banner"), bannerMembers);
        addMembers(creative, creativeMembers);

        assertResult(expected);
    }

    /** The second and third columns replace text in a linear VAST 3.0 ad of 20 seconds and 2,000 kbit/s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            protocols: [2]                      |          |                           | protocols
            protocols: [2, 3]                   |          |                           | 2500
            protocol: 2                         |          |                           | protocols
            protocols: '2,5'                    |          |                           | protocols
            minduration: 20.5                   |          |                           | duration
            rqddurs: [20.5]                     |          |                           | duration
            delivery: [1]                       | delivery= | id=                       | delivery
            mimes: ['video/mp4']                | /mp4     | /webm                     | mimes
            mimes: ['video/mp4']                | /mp4     | /mp4; codecs=avc1         | 2500
            mimes: ['video/mp4']                | type=    | id=                       | 2500
            api: [7]                            | type=    | apiFramework='VPAID 2.0' type= | api
            protocols: [3]                      | InLine   | Wrapper                   | protocols
            protocols: [6]                      | InLine   | Wrapper                   | 2500
            protocols: [0, 'VAST', 3]           | VAST     | div                       | protocols
            linearity: 1                        |          |                           | 2500
            linearity: 2                        |          |                           | linearity
            linearity: 1                        | Linear   | NonLinear                 | linearity
            maxbitrate: 1999                    |          |                           | bitrate
            minbitrate: 2001                    |          |                           | bitrate
            minbitrate: 2000, maxbitrate: 2000  |          |                           | 2500
            minbitrate: 3000, maxbitrate: 4000  | bitrate= | width=                    | 2500
            delivery: [1]                       |          |                           | delivery
            delivery: [2]                       |          |                           | 2500
            skip: 0                             | <Linear  | <Linear skipoffset='25%'  | skip
            battr: [16]                         | <Linear  | <Linear skipoffset='25%'  | battr
            skip: 0, battr: [16]                |          |                           | 2500
            api: [7]                            | type=    | apiFramework='VPAID' type= | api
            api: [2]                            | type=    | apiFramework='VPAID' type= | 2500
            mimes: ['video/webm']               |          |                           | mimes
            maxduration: 19, maxextended: -1    |          |                           | duration
            minduration: 21                     |          |                           | duration
            rqddurs: [15, 30]                   |          |                           | duration
            poddur: 19                          |          |                           | poddur
            poddur: 20                          |          |                           | 2500
            mincpmpersec: 0.1505                |          |                           | 3010
            mincpmpersec: 0.21                  |          |                           | floor
            mincpmpersec: 1e30                  |          |                           | unusable_floor
            durfloors: [{maxdur: 19, bidfloor: 9}, {mindur: 20, bidfloor: 3}] | |      | 3000
            durfloors: [{maxdur: 20, bidfloor: 9}, {mindur: 20, bidfloor: 3}] | |      | floor
            """)
    void appliesFieldsOfTheVideo(String videoMembers, String oldText, String newText, String expected) {
        String markup = createVast(MEDIA_FILE);
        useVideo(videoMembers, oldText == null ? markup : markup.replace(oldText, newText));

        assertResult(expected);
    }

    /** The creative declares 20 seconds. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            api: [7]        | <InLine><NonLinear apiFramework='VPAID'/>                        | api
            api: [2]        | <InLine><NonLinear apiFramework='VPAID'/>                        | 2500
            api: [7]        | <InLine><NonLinear apiFramework='VPAID'/><NonLinear/>            | 2500
            linearity: 1    | <InLine><Linear/><NonLinear apiFramework='VPAID'/>               | 2500
            linearity: 2    | <InLine><Linear/><NonLinear apiFramework='VPAID'/>               | api
            linearity: 2    | <InLine><Linear/><NonLinearAds><TrackingEvents/></NonLinearAds>  | linearity
            linearity: 2    | <Wrapper><NonLinearAds/>                                         | 2500
            protocols: [3]  | <InLine><Extensions><Extension><Wrapper/></Extension>            | 2500
            rqddurs: [20]   | <InLine><Linear><Duration>unknown</Duration>                     | 2500
            maxduration: 20 | <InLine><Linear><Duration>00:00:20.020</Duration>                | 2500
            maxduration: 20 | <InLine><Linear><Duration>00:01:00</Duration>                    | duration
            minduration: 20 | <InLine><Linear><Duration><![CDATA[ 00:00:06 ]]></Duration>      | duration
            poddur: 25      | <InLine><Linear><Duration>00:00:30</Duration>                    | poddur
            """)
    void appliesStructureOfTheVast(String videoMembers, String adContent, String expected) {
        useVideo(videoMembers, "<VAST version='3.0'><Ad>" + adContent + "</Ad></VAST>");

        assertResult(expected);
    }

    @Test
    void requiresOneMediaFileThatSatisfiesEveryLimit() {
        String markup =
                createVast(MEDIA_FILE + MEDIA_FILE.replace("mp4", "webm").replace("2000", "500"));

        useVideo("mimes: ['video/mp4'], maxbitrate: 1000", markup);
        assertResult("bitrate");
        useVideo("mimes: ['video/mp4', 'video/webm'], maxbitrate: 1000", markup);
        assertResult("2500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            wseat: ['other']                       |                             | deal_wseat
            wseat: ['ours']                        |                             | 2500
            wadomain: ['other.example']            |                             | wadomain
            wadomain: ['acme.example']             |                             | 2500
            at: 3, bidfloor: 1                     | bidfloor: 2                 | 1000
            at: 3, bidfloor: 4                     |                             | 4000
            at: 3, bidfloor: 4.001                 |                             | floor
            at: 3                                  |                             | unusable_floor
            at: 3, bidfloor: 1, mincpmpersec: 0.1  |                             | fixed_price
            at: 1, bidfloor: 1                     | bidfloor: 3                 | 2500
                                                   | bidfloor: 3                 | 3000
                                                   | video: {mincpmpersec: 0.15} | 3000
            bidfloor: 1                            | video: {mincpmpersec: 0.15} | 2500
            mincpmpersec: 0.16                     |                             | 3200
            durfloors: [{mindur: 1, bidfloor: 3}]  |                             | 3000
            mincpmpersec: 0.01, bidfloorcur: 'EUR' |                             | unusable_floor
            id: 'unknown'                          |                             | deal_ids
            """)
    void appliesTermsOfTheDeal(String dealMembers, String impressionMembers, String expected) {
        useVideo("", createVast(MEDIA_FILE));
        addMembers(campaign, "seat: 'ours', targeting: {deal_ids: ['d']}");
        addMembers(impression, "pmp: {deals: [{id: 'other', wseat: ['ours'], wadomain: ['acme.example']}, {id: 'd'}]}");
        addMembers(impression.at("/pmp/deals/1"), dealMembers);
        addMembers(impression, impressionMembers);

        assertResult(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            excluded_domains: ['bad.example']     | site: {domain: 'BAD.example.'}                          | excluded_domains
            excluded_domains: ['www.bad.example'] | site: {domain: 'a.b.bad.example'}                       | excluded_domains
            excluded_domains: ['bad.example']     | site: {domain: 'ok.example', page: '//m.bad.example/a'} | excluded_domains
            excluded_domains: ['bücher.example']  | site: {domain: 'www.xn--bcher-kva.example'}             | excluded_domains
            excluded_domains: ['com.bad']         | app: {bundle: 'com.Bad'}                                | excluded_domains
            excluded_domains: ['bad.example']     | site: {domain: ' '}                                     | excluded_domains
            excluded_domains: ['bad.example']     | site: {domain: 'notbad.example'}                        | 2500
            excluded_domains: ['a.bad.example']   | site: {domain: 'bad.example'}                           | 2500
            excluded_domains: ['com.bad']         | app: {bundle: 'com.bad.not'}                            | 2500
            excluded_domains: ['bad.example'], domains: ['bad.example'] | site: {domain: 'bad.example'}     | excluded_domains
            excluded_countries: ['fr']            | device: {geo: {country: 'FRA'}}                         | excluded_countries
            excluded_countries: ['FRA']           | device: {geo: {country: 'France'}}                      | excluded_countries
            excluded_countries: ['FRA']           |                                                         | excluded_countries
            excluded_countries: ['FRA']           | device: {geo: {country: 'de'}}                          | 2500
            excluded_segments: ['é']              | user: {data: [{segment: [{id: 'a'}, {id: 'é'}]}]}       | excluded_segments
            excluded_segments: ['a', 'b', 'c']    | user: {data: [{segment: [{id: 'b'}]}]}                  | excluded_segments
            excluded_segments: ['a']              | user: {data: [{segment: [{name: 'no id'}]}]}            | excluded_segments
            excluded_segments: ['a']              | user: {data: [{segment: [{id: 'b'}]}]}, regs: {gdpr: 1} | excluded_segments
            excluded_segments: ['a']              | user: {data: [{segment: [{id: 'A'}]}]}                  | 2500
            excluded_list_ids: ['missing']        | site: {domain: 'ok.example'}                            | excluded_list_ids
            """)
    void appliesExclusions(String targetingMembers, String requestMembers, String expected) {
        campaign.set("targeting", parseMembers(targetingMembers));
        addMembers(request, requestMembers);
        assertResult(expected);
    }

    @Test
    void usesLaterCreativeWhenTheFloorOfTheFirstIsTooHigh() {
        useVideo("mincpmpersec: 0.3", createVast(MEDIA_FILE));
        campaign.withArray("creatives").add(creative.deepCopy().put("id", "c2").put("duration_seconds", 10));

        assertResult("3000");
    }

    private static String createVast(String mediaFiles) {
        return "<VAST version='3.0'><Ad><InLine><Creatives><Creative><Linear><MediaFiles>" + mediaFiles
                + "</MediaFiles></Linear></Creative></Creatives></InLine></Ad></VAST>";
    }

    private void useVideo(String videoMembers, String markup) {
        impression.remove("banner");
        impression.set("video", parseMembers(videoMembers));
        addMembers(creative, "format: 'video', duration_seconds: 20, mime_type: 'video/mp4'");
        creative.put("markup", markup);
    }

    private void assertResult(String expected) {
        Campaign parsedCampaign = CampaignJson.parse(campaign.toString());
        BidRequest parsedRequest = TestRequests.parseRequest(request.toString());
        Decision decision = new CampaignExplainer(parsedCampaign)
                .evaluateRequest(parsedRequest)
                .getFirst();
        Rule violation = decision.violation();
        assertThat(violation == null ? String.valueOf(decision.priceMicros()) : violation.getCode())
                .isEqualTo(expected);

        var index = new CampaignIndex(1);
        index.put(0, parsedCampaign);
        index.loadRequest(parsedRequest, 0);
        MatchCursor cursor = index.match(0);
        assertThat(cursor.next() ? cursor.priceMicros() : 0).isEqualTo(violation == null ? decision.priceMicros() : 0);
    }

    private static void addMembers(JsonNode object, String members) {
        if (members != null) {
            ((ObjectNode) object).setAll(parseMembers(members));
        }
    }

    private static ObjectNode parseMembers(String members) {
        try {
            return (ObjectNode) MAPPER.readTree("{" + members + "}");
        } catch (IOException exception) {
            throw new AssertionError("members=" + members, exception);
        }
    }
}
