package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CampaignDefinitionTest {
    private final Campaign campaign = CampaignJson.parse("""
            {"id": "old", "advertiser_id": "acme", "budget_micros": 5, "bid_price_micros": 2500, "max_bid_price_micros": 2500,
             "targeting": {"domains": ["#N/A"]}, "creatives": [
             {"id": "b", "width": 1, "height": 1, "markup": "<img src=http://a.example>", "advertiser_domain": "a.example"},
             {"id": "v", "format": "video", "duration_seconds": 6, "mime_type": "video/mp4", "markup": "<VAST version='3.0'/>"}]}""");

    /** The bytes in which release 0.1.0 stored {@link #campaign}. */
    private final CampaignDefinition storedDefinition = new CampaignDefinition(
            "old",
            2500,
            2500,
            Long.MAX_VALUE,
            Base64.getDecoder()
                    .decode(
                            "AQNvbGQEYWNtZQAAxBPEEwAAAAABBCNOL0EAAAIBYgABAQAAAAlhLmV4YW1wbGUAAXYBAAAGCXZpZGVvL21wNAAAAA=="),
            Base64.getDecoder().decode("GjxpbWcgc3JjPWh0dHA6Ly9hLmV4YW1wbGU+FTxWQVNUIHZlcnNpb249JzMuMCcvPg=="));

    @Test
    void givesBiddersTheMarkupFactsOfVersion1Campaign() {
        List<Creative> creatives = CampaignCodec.decode(
                        storedDefinition.withoutMarkup().matchingBytes())
                .creatives();

        assertThat(creatives.getFirst().facts().hasInsecureResource()).isTrue();
        assertThat(creatives.getLast().facts().vastProtocol()).isEqualTo(3);
    }

    @Test
    void decodesOneCreativeWithoutAllocatingForTargetingOrOtherMarkup() {
        String domains = IntStream.range(0, 5_000)
                .mapToObj("\"site-%d.example\""::formatted)
                .collect(Collectors.joining(","));
        Campaign large = CampaignJson.parse("""
                {"id": "large", "advertiser_id": "acme", "seat": "s", "budget_micros": 5, "bid_price_micros": 2500,
                 "targeting": {"deal_ids": ["d"], "countries": ["USA"], "domains": [%s], "device_types": [2], "segments": ["x"]},
                 "creatives": [
                 {"id": "a", "width": 1, "height": 1, "markup": "%s", "advertiser_domain": "a.example"},
                 {"id": "b", "width": 2, "height": 2, "markup": "second", "advertiser_domain": "b.example"}]}""".formatted(domains, "x".repeat(100_000)));
        CampaignDefinition definition = CampaignDefinition.of(large);
        Campaign decoded = definition.decodeForResponse(1);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        definition.decodeForResponse(1);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(decoded.id()).isEqualTo("large");
        assertThat(decoded.seat()).isEqualTo("s");
        assertThat(decoded.creatives().get(1)).isEqualTo(large.creatives().get(1));
        assertThat(allocatedBytes).isLessThan(10_000);
    }

    @Test
    void treatsImportOfVersion1CampaignAsUnchanged() {
        assertThat(storedDefinition.toCampaign(5)).isEqualTo(campaign);
        assertThat(storedDefinition.hasSameContent(CampaignDefinition.of(campaign)))
                .isTrue();
    }

    @Test
    void derivesTheFactsOfVersion2CampaignAgain() {
        CampaignDefinition expected = CampaignDefinition.of(CampaignJson.parse("""
                {"id": "old", "advertiser_id": "acme", "seat": "s", "budget_micros": 5, "bid_price_micros": 2500,
                 "creatives": [{"id": "b", "width": 1, "height": 1, "markup": "<table background=a.png>", "language": "en"}]}"""));
        // Release 0.2.0 wrote these bytes, and found no image in the markup.
        byte[] storedBytes = Base64.getDecoder()
                .decode("AgNvbGQEYWNtZQAAxBPEEwAABQAAAAAAAQFiAAEBAAAAAAAAAmVuAAAAAQAAAAAAAAAAAAAAAXM=");

        var upgraded = new CampaignDefinition("old", 2500, 2500, Long.MAX_VALUE, storedBytes, expected.markupBytes());

        assertThat(upgraded.hasSameContent(expected)).isTrue();
        assertThat(upgraded.toCampaign(5).creatives().getFirst().facts().hasImage())
                .isTrue();
    }
}
