package com.saltmarsh.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingTest {
    private static Campaign parseCampaign(String fields) {
        return CampaignJson.parse("""
                {"id": "c", "advertiser_id": "a", "budget_micros": 9000000, "bid_price_micros": 2500, %s,
                 "creatives": [{"id": "b", "width": 300, "height": 250, "markup": "<a></a>"}]}""".formatted(fields));
    }

    @Test
    void roundTripsThroughJsonAndBinary() {
        Campaign campaign =
                parseCampaign("\"pacing\": \"even\", \"daily_budget_micros\": 7, \"time_zone\": \"Asia/Tokyo\"");

        assertThat(campaign.pacing()).isEqualTo(new Pacing(Pacing.Mode.EVEN, 7, "Asia/Tokyo"));
        assertThat(CampaignJson.parse(CampaignJson.format(campaign))).isEqualTo(campaign);
        assertThat(CampaignCodec.decode(CampaignCodec.encode(campaign))).isEqualTo(campaign);
        byte[] pausedBytes = CampaignCodec.encode(campaign.withStatus(Campaign.Status.PAUSED));
        assertThat(CampaignCodec.decodeHead(new EncodedCampaign(pausedBytes).omitPart(CampaignPart.CREATIVES)))
                .isEqualTo(campaign.withStatus(Campaign.Status.PAUSED).withCreatives(List.of()));
    }

    @Test
    void explicitDefaultsEqualAbsentFields() {
        assertThat(parseCampaign("\"pacing\": \"asap\", \"daily_budget_micros\": null, \"time_zone\": \"utc\"")
                        .pacing())
                .isEqualTo(Pacing.DEFAULT);
    }

    @Test
    void decodesZoneThatTheDatabaseLacks() {
        Campaign campaign = parseCampaign("\"seat\": \"s\"").withPacing(new Pacing(Pacing.Mode.ASAP, 1, "Mars/Gale"));

        assertThat(CampaignCodec.decode(CampaignCodec.encode(campaign))).isEqualTo(campaign);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            america/new york | America/New_York
            ' Europe/Kyiv '  | Europe/Kyiv
            US/Eastern       | US/Eastern
            Z                | UTC
            +00:00           | UTC
            GMT+2            | UTC+02:00
            UTC -3:30        | UTC-03:30
            +0545            | UTC+05:45
            UTC+01:02:03     | UTC+01:02:03
            Etc/GMT+2        | Etc/GMT+2
            """)
    void normalizesZone(String text, String expectedZone) {
        String zone =
                parseCampaign("\"time_zone\": \"%s\"".formatted(text)).pacing().timeZone();

        assertThat(zone).isEqualTo(expectedZone);
        assertThat(ZoneId.of(zone).getId()).isEqualTo(expectedZone);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "pacing": "even"                     | pacing: value=even needs end_time or a daily budget
            "pacing": "smooth"                   | must be one of [asap, even]
            "daily_budget_micros": 0             | daily_budget_micros: value=0 must be positive; omit it
            "daily_budget_micros": -1            | daily_budget_micros: value=-1 must be positive
            "daily_budget_micros": "5"           | daily_budget_micros: value="5" must be a 64-bit integer
            "time_zone": "UTC+19"                | time_zone: value="UTC+19" must be an IANA time zone
            "time_zone": ""                      | must be an IANA time zone
            "time_zone": 2                       | time_zone: value=2 must be a string
            "time_zone": "PST"                   | did you mean America/Los_Angeles?
            "time_zone": "(UTC-05:00) Eastern Time (US & Canada)" | did you mean America/New_York?
            "time_zone": "Sao Paulo"             | did you mean America/Sao_Paulo?
            "time_zone": "Asia/Berlin"           | did you mean Europe/Berlin?
            """)
    void namesFieldAndRemedy(String fields, String expectedMessage) {
        assertThatThrownBy(() -> parseCampaign(fields))
                .isInstanceOf(InvalidCampaignException.class)
                .hasMessageContaining(expectedMessage);
    }
}
