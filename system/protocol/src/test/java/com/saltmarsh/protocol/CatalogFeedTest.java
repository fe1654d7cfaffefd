package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that the gateway has, and that wait behind an import on their way to the bidder. */
class CatalogFeedTest {
    private static final long BUDGET = 1_000_000_000;
    private static final int IMPORT_SIZE = 5000;

    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void startCluster() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.putCampaign("edited", 1000, BUDGET);
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(2000);
    }

    @ParameterizedTest
    @ValueSource(longs = {999, 1001})
    void campaignBidsAtItsOldPriceUntilTheBidderHasTheNewOne(long priceMicros) {
        assertThat(cluster.sendRequest("edited")).isEqualTo("edited at 1000");
        for (int index = 0; index < IMPORT_SIZE; index++) {
            cluster.putCampaign("other-" + index, 1000, BUDGET);
        }
        cluster.putCampaign("edited", priceMicros, BUDGET);
        cluster.runMillis(1);
        while (cluster.cell.getStatus().catalogVersion() < IMPORT_SIZE + 2) {
            cluster.runMillis(1);
        }

        assertThat(cluster.sendRequest("edited")).isEqualTo("edited at 1000");
        cluster.runMillis(500);
        assertThat(cluster.sendRequest("edited")).isEqualTo("edited at " + priceMicros);
    }

    @Test
    void pacedFeedSendsAnImportOfLongListsWithinThreeSeconds() {
        var catalog = new Catalog();
        cluster.putCampaign(
                "long",
                1000,
                1000,
                BUDGET,
                new Targeting(
                        List.of(),
                        List.of(),
                        IntStream.range(0, 4000)
                                .mapToObj("site-%d.example"::formatted)
                                .toList(),
                        List.of(),
                        List.of()));
        CampaignDefinition definition =
                cluster.wallet.getLedger().getCampaigns().getDefinition(1);
        for (int index = 0; index < 2000; index++) {
            catalog.applyChange(new CatalogEntry(index, index + 1, definition));
        }
        var connection = new RecordingConnection();
        var feed = new CatalogFeed(connection, CatalogFeed.createDeltaCache(), 0);
        feed.onRequest(new CatalogRequest(0, 0));

        long nowNanos = 0;
        while (!feed.isFollowerCurrent(catalog)) {
            nowNanos += feed.getNanosUntilDelta(catalog, true, nowNanos);
            feed.sendDelta(catalog, nowNanos);
            CatalogDelta delta = connection.takeMessages(CatalogDelta.class).getFirst();
            feed.onRequest(new CatalogRequest(delta.getEntries().getLast().revision(), 0));
        }

        assertThat(Duration.ofNanos(nowNanos)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
    }
}
