package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedBatch;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.DelegateMessage.GrantSettlement;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GrantRouteTest {
    private static final long DELEGATION_ID = 7;
    private static final int LIMIT = CellLease.MAX_DELEGATED_GRANT_COUNT;

    private final RecordingConnection leader = new RecordingConnection();
    private final RecordingConnection follower = new RecordingConnection();
    private final WalletLink link = new WalletLink();
    private final Catalog catalog = new Catalog();
    private final GrantRoute route = new GrantRoute(link, Map.of(follower, DELEGATION_ID), catalog);
    private long nextSequence;

    @BeforeEach
    void adoptFollower() {
        setPrice(1000);
        link.tryFollow(leader, new LeaderAnnouncement(1, 0, 0));
        route.onAssignment(new DelegateAssignment(1, 1, DELEGATION_ID));
        route.startReport(1);
        route.onReportCommitted(catalog.getVersion());
    }

    @Test
    void asksTheFollowerOnlyWhileItIsAssigned() {
        var batch = new GrantBatch(1, 0, List.of());
        route.sendBatch(batch);
        route.onAssignment(new DelegateAssignment(1, 2, 0));
        route.sendBatch(batch);

        assertThat(follower.takeMessages(DelegatedBatch.class)).hasSize(1);
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    @Test
    void acceptsTheLimitOfGrantsUntilAReportHasSettledThem() {
        assertThat(acceptGrants(LIMIT + 1)).hasSize(LIMIT);
        assertThat(route.startReport(2)).isTrue();
        route.sendSettlement();
        assertThat(acceptGrants(1)).isEmpty();

        route.onReportCommitted(catalog.getVersion());

        assertThat(acceptGrants(LIMIT)).hasSize(LIMIT);
        assertThat(leader.takeMessages(GrantSettlement.class)
                        .getFirst()
                        .received()
                        .size())
                .isEqualTo(LIMIT + 1);
    }

    @Test
    void acceptsNoGrantOnceItHasConfirmedTheEndOfTheAssignment() {
        route.onAssignment(new DelegateAssignment(1, 2, 0));
        route.startReport(2);

        assertThat(acceptGrants(1)).isEmpty();
    }

    @Test
    void acceptsNoGrantAfterAnElection() {
        link.tryFollow(new RecordingConnection(), new LeaderAnnouncement(2, 0, 0));

        assertThat(acceptGrants(1)).isEmpty();
    }

    @Test
    void usesOnlyTheLeaderForAnEditedCampaignUntilTheNextRenewal() {
        var prices = new Amounts();
        prices.add(0, 2000);
        var batch = new GrantBatch(1, 0, List.of(new GrantRequest(1, 0, prices, 0)));
        setPrice(2000);

        route.sendBatch(batch);
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
        assertThat(acceptGrants(1)).isEmpty();

        route.startReport(2);
        route.onReportCommitted(catalog.getVersion());

        route.sendBatch(batch);
        assertThat(follower.takeMessages(DelegatedBatch.class)).hasSize(1);
        assertThat(acceptGrants(1)).hasSize(1);
    }

    private void setPrice(long priceMicros) {
        catalog.putDefinition(
                0,
                new CampaignDefinition("campaign", priceMicros, priceMicros, Long.MAX_VALUE, new byte[0], new byte[0]));
    }

    private List<Grant> acceptGrants(int count) {
        List<Grant> grants = Stream.generate(() -> new Grant(1, nextSequence++, 0, 1000))
                .limit(count)
                .toList();
        return route.acceptReply(new DelegatedReply(DELEGATION_ID, new GrantReply(1, grants, List.of())))
                .grants();
    }
}
