package com.saltmarsh.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAnnouncement;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedBatch;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.DelegateMessage.ShareUpdate;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantDelegateTest {
    private static final long DELEGATION_ID = 7;

    @Test
    void endsDelegationOnlyForAConnectionThatMayHaveLostGrants() {
        var delegate = new GrantDelegate(new ManualClock());
        var leader = new RecordingConnection();
        var granted = new RecordingConnection();
        var unrelated = new RecordingConnection();
        var observer = new RecordingConnection();
        var price = new Amounts();
        price.add(0, 1000);
        delegate.tryAcceptMessage(leader, new Message.LeaderAnnouncement(1, 0, 0), 0);
        delegate.tryAcceptMessage(leader, new ShareUpdate(DELEGATION_ID, price, new Amounts()), 0);
        for (RecordingConnection gateway : List.of(granted, unrelated, observer)) {
            delegate.tryAcceptMessage(gateway, new Message.ReplicaProbe(NodeInfo.Role.GATEWAY, 1, 0), 0);
        }
        var batch = new GrantBatch(1, 0, List.of(new GrantRequest(1, 0, price, 0)));
        delegate.tryAcceptMessage(granted, new DelegatedBatch(DELEGATION_ID, batch), 0);
        observer.takeMessages(DelegateAnnouncement.class);

        delegate.onClosed(unrelated);
        assertThat(observer.takeMessages(DelegateAnnouncement.class)).isEmpty();

        delegate.onClosed(granted);
        assertThat(observer.takeMessages(DelegateAnnouncement.class)).containsExactly(new DelegateAnnouncement(0));
    }

    @Test
    void refusesAnExhaustedCampaignItselfUntilItHasMoneyAgain() {
        var clock = new ManualClock();
        var delegate = new GrantDelegate(clock);
        var leader = new RecordingConnection();
        var gateway = new RecordingConnection();
        var batch = new GrantBatch(1, 0, List.of(new GrantRequest(1, 0, createAmounts(0, 1000), 0)));
        delegate.tryAcceptMessage(leader, new Message.LeaderAnnouncement(1, 0, 0), 0);

        for (long refusedPriceMicros : new long[] {1000, 1001, 1, RefusedPrice.NONE}) {
            delegate.tryAcceptMessage(
                    leader, new ShareUpdate(DELEGATION_ID, new Amounts(), createAmounts(0, refusedPriceMicros)), 0);
            delegate.tryAcceptMessage(gateway, new DelegatedBatch(DELEGATION_ID, batch), 0);
            clock.advanceTime(Duration.ofMillis(1));
            delegate.sendReportIfDue();

            boolean isRefused = refusedPriceMicros == 1000 || refusedPriceMicros == 1;
            assertThat(gateway.takeMessages(DelegatedReply.class))
                    .flatMap(delegated -> delegated.reply().refusals())
                    .isEqualTo(isRefused ? List.of(new OfferId(1, 0)) : List.of());
            assertThat(leader.takeMessages(GrantBatch.class)).hasSize(isRefused ? 0 : 1);
        }
    }

    @Test
    void grantsTheRunnerUpOfAnExhaustedCampaign() {
        var delegate = new GrantDelegate(new ManualClock());
        var leader = new RecordingConnection();
        var gateway = new RecordingConnection();
        Amounts prices = createAmounts(0, 1000);
        prices.add(1, 900);
        delegate.tryAcceptMessage(leader, new Message.LeaderAnnouncement(1, 0, 0), 0);
        delegate.tryAcceptMessage(
                leader, new ShareUpdate(DELEGATION_ID, createAmounts(1, 900), createAmounts(0, 1)), 0);

        var batch = new GrantBatch(1, 0, List.of(new GrantRequest(1, 0, prices, 0)));
        delegate.tryAcceptMessage(gateway, new DelegatedBatch(DELEGATION_ID, batch), 0);

        assertThat(gateway.takeMessages(DelegatedReply.class))
                .flatMap(delegated -> delegated.reply().grants())
                .containsExactly(new Grant(1, 0, 1, 900));
    }

    private static Amounts createAmounts(int campaignIndex, long micros) {
        var amounts = new Amounts();
        amounts.add(campaignIndex, micros);
        return amounts;
    }
}
