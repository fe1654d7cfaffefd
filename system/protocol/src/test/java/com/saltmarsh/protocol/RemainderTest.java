package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whether a nearly spent campaign can bid depends on the impression's price, not on the campaign's bid price. */
class RemainderTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void startCluster() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.startGateway();
        cluster.startBidder();
    }

    @Test
    void remaindersBelowTheFloorDoNotHideAFundedCampaign() {
        for (int index = 0; index < 400; index++) {
            cluster.putCampaign("spent-" + index, 1000, 4000, 2000, targetDeals());
        }
        cluster.runMillis(2000);
        assertThat(sendImpression("\"bidfloor\":3")).isEqualTo("budget");

        cluster.putCampaign("funded", 1000, 4000, 1_000_000_000, targetDeals());
        cluster.runMillis(500);

        for (int index = 0; index < 20; index++) {
            assertThat(sendImpression("\"bidfloor\":3")).isEqualTo("funded at 3000");
        }
    }

    @Test
    void remainderBidsOnTheBestDealThatItCanPayUntilItIsSpent() {
        cluster.putCampaign("deals", 5000, 5000, 2500, targetDeals("high", "low"));
        cluster.runMillis(2000);
        String deals = """
                "pmp":{"deals":[{"id":"high","at":3,"bidfloor":4},{"id":"low","at":3,"bidfloor":1}]}""";

        assertThat(sendImpression(deals)).isEqualTo("deals at 1000");
        assertThat(sendImpression(deals)).isEqualTo("deals at 1000");
        assertThat(sendImpression(deals)).isEqualTo("budget");

        cluster.putCampaign("deals", 5000, 5000, 6000, targetDeals("high", "low"));
        cluster.runMillis(500);
        assertThat(sendImpression(deals)).isEqualTo("deals at 4000");
    }

    @Test
    void lastBidsOfThreeCampaignsLeaveNoImpressionWithoutABid() {
        for (int index = 0; index < 3; index++) {
            cluster.putCampaign("last-" + index, 2000, 2000, 2000, targetDeals());
        }
        cluster.putCampaign("funded", 1000, 1000, 1_000_000_000, targetDeals());
        cluster.runMillis(2000);
        List<String> impressions = IntStream.range(0, 6)
                .mapToObj("{\"id\":\"%d\",\"banner\":{\"w\":300,\"h\":250}}"::formatted)
                .toList();

        cluster.sendBody("{\"id\":\"r\",\"imp\":%s}".formatted(impressions));
        cluster.runMillis(500);

        assertThat(cluster.wallet.getLedger().getSpendReport(3, 0).spentMicros())
                .isEqualTo(3000);
    }

    @Test
    void floorIsPaidFromMoneyThatIsSplitBetweenTheCellAndTheWallet() {
        cluster.putCampaign("split", 1000, 4000, 6000, targetDeals());
        cluster.runMillis(2000);

        cluster.sendBody("""
   {"id":"r","imp":[{"id":"1","banner":{"w":300,"h":250},"bidfloor":3},
                    {"id":"2","banner":{"w":300,"h":250},"bidfloor":3}]}""");
        cluster.runMillis(500);

        assertThat(cluster.wallet.getLedger().getSpendReport(0, 0).spentMicros())
                .isEqualTo(6000);
    }

    private static Targeting targetDeals(String... dealIds) {
        return new Targeting(List.of(dealIds), List.of(), List.of(), List.of(), List.of());
    }

    private String sendImpression(String fields) {
        return cluster.sendBody("""
                {"id":"r","imp":[{"id":"1","banner":{"w":300,"h":250},%s}]}""".formatted(fields));
    }
}
