package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.TestRequests;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeCatalogTest {
    private static final int CAMPAIGN_COUNT = 200;
    private static final int DOMAIN_COUNT = 5000;

    /** Allocation is an upper bound on memory that does not depend on the collector. */
    @Test
    void allocatesInProportionToTheListsAndNotToTheirCrossProduct() {
        List<String> domains = IntStream.range(0, CAMPAIGN_COUNT + DOMAIN_COUNT)
                .mapToObj("site%d.example"::formatted)
                .toList();
        var index = new CampaignIndex(1);
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int offset = 0; offset < CAMPAIGN_COUNT; offset++) {
            index.put(offset, createCampaign(1000 + offset, domains.subList(offset, offset + DOMAIN_COUNT)));
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(allocatedBytes / CAMPAIGN_COUNT / DOMAIN_COUNT).isLessThan(120);
        index.loadRequest(TestRequests.parseRequest("""
                {'id': 'r', 'imp': [{'id': '1', 'banner': {'w': 1, 'h': 1}}], 'site': {'domain': 'site77.example'},
                 'device': {'devicetype': 2, 'geo': {'country': 'US'}}}"""), 0);
        MatchCursor cursor = index.match(0);
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.campaignIndex()).isEqualTo(77);
    }

    private static Campaign createCampaign(long priceMicros, List<String> domains) {
        List<Creative> creatives = IntStream.rangeClosed(1, 4)
                .mapToObj(width -> new Creative("c", Creative.Format.BANNER, width, 1, 0, "", "", "", List.of()))
                .toList();
        var targeting = new Targeting(List.of(), List.of("US", "CA"), domains, List.of(2, 4), List.of());
        return new Campaign(
                "id", "advertiser", Campaign.Status.ACTIVE, 1, priceMicros, 90_000, null, null, targeting, creatives);
    }
}
