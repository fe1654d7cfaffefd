package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The admin API acknowledges an exclusion once every lease has confirmed its catalog version. */
class ExclusionBindingTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void startCluster() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        putList("other.example");
        putCampaign(List.of());
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(1000);
        assertThat(cluster.sendRequest("news")).isEqualTo("sale at 100");
    }

    @Test
    void confirmsListOnlyOnceTheBidderHasIt() {
        assertConfirmationAwaitsBidder(() -> putList("news.example"));
    }

    @Test
    void confirmsCampaignsExclusionOnlyOnceTheBidderHasIt() {
        assertConfirmationAwaitsBidder(() -> putCampaign(List.of("news.example")));
    }

    private void assertConfirmationAwaitsBidder(Runnable edit) {
        // A bidder applies catalog entries only when it is polled.
        Bidder bidder = cluster.bidder;
        cluster.bidder = null;
        edit.run();
        cluster.runMillis(400);
        assertThat(cluster.cell.getStatus().catalogVersion()).isEqualTo(3);
        assertThat(getConfirmedVersion()).isEqualTo(2);

        cluster.bidder = bidder;
        cluster.runMillis(400);
        assertThat(getConfirmedVersion()).isEqualTo(3);
        assertThat(cluster.sendRequest("news")).isEqualTo("no-match");
        assertThat(cluster.sendRequest("sport")).isEqualTo("sale at 100");
    }

    private long getConfirmedVersion() {
        return cluster.wallet
                .getLedger()
                .getLeaseTable()
                .getLeases()
                .iterator()
                .next()
                .getProgress()
                .catalogVersion();
    }

    private void putCampaign(List<String> excludedDomains) {
        cluster.putCampaign(
                "sale",
                100,
                100,
                1_000_000,
                Targeting.ANY.withExclusions(new Exclusions(excludedDomains, List.of(), List.of(), List.of("unsafe"))));
    }

    private void putList(String domain) {
        var definition =
                CampaignDefinition.ofList(new ExclusionList("unsafe", ExclusionSet.Type.DOMAINS, List.of(domain)));
        cluster.applyCommand(new PutCampaigns(
                0, 0, List.of(new CampaignChange(definition, 0, CampaignChange.ANY_VERSION)), "test", 0));
    }
}
