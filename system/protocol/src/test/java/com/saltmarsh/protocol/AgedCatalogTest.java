package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgedCatalogTest {
    private static final long BUDGET_MICROS = 1_000_000_000;

    private final InMemoryCluster cluster = new InMemoryCluster();

    /** No node could store or walk each of the larger number of revisions. */
    @ParameterizedTest
    @ValueSource(longs = {Integer.MAX_VALUE, 1L << 50})
    void replicatesEditAfterManyRevisions(long revision) {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.putCampaign("unedited", 1000, BUDGET_MICROS);
        cluster.putCampaign("repriced", 2000, BUDGET_MICROS);
        LedgerSnapshot snapshot = cluster.wallet.getLedger().captureSnapshot();
        Catalog catalog = snapshot.campaigns().catalog();
        catalog.putEntry(new CatalogEntry(1, revision, catalog.getEntry(1).definition()));
        cluster.startWallet(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(snapshot)));
        cluster.electWallet();
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(2000);
        assertThat(cluster.sendRequest("repriced")).isEqualTo("repriced at 2000");

        cluster.putCampaign("repriced", 3000, BUDGET_MICROS);
        cluster.runMillis(2000);

        assertThat(cluster.wallet.getLedger().isDefinitionBound(1)).isTrue();
        assertThat(cluster.sendRequest("repriced")).isEqualTo("repriced at 3000");
        assertThat(cluster.sendRequest("unedited")).isEqualTo("unedited at 1000");
    }
}
