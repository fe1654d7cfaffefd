package com.saltmarsh.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAnnouncement;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedBatch;
import com.saltmarsh.protocol.message.DelegateMessage.ShareUpdate;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.NodeInfo;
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
        delegate.tryAcceptMessage(leader, new ShareUpdate(DELEGATION_ID, price), 0);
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
}
