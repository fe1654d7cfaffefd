package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.WalletFixture.Gateway;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.message.CellMessage.DrainConfirmation;
import com.saltmarsh.protocol.message.CellMessage.DrainRequest;
import com.saltmarsh.protocol.message.CellMessage.LeaseOpened;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A second gateway of one name reaches a new leader before the holder of the lease does. */
class DuplicateGatewayTest {
    private final WalletFixture wallet = new WalletFixture(1_000_000);
    private final Gateway holder = wallet.openLease("gateway", GrantMode.COMMITTED);
    private final RecordingConnection duplicate = new RecordingConnection();

    @BeforeEach
    void sendHelloOfDuplicate() {
        holder.openStream("bidder");
        wallet.startTerm();
        var node = new NodeInfo(NodeInfo.Role.GATEWAY, "gateway", 99, "other", "", "other", "");
        wallet.replica.onMessage(
                duplicate, new CellHello(2, new LeaseTerms(node, LeaseTerms.Durability.LOCAL, GrantMode.COMMITTED), 0));
        wallet.runFor(Duration.ofMillis(300));
        wallet.commitAll();
    }

    @Test
    void holderKeepsItsLease() {
        holder.sendHello();
        wallet.runFor(Duration.ofMillis(100));
        wallet.commitAll();

        assertThat(holder.lease.isOpen()).isTrue();
        assertThat(duplicate.takeMessages(LeaseOpened.class)).isEmpty();
        assertThat(wallet.events).contains(EventListener.Event.DUPLICATE_NAME);
    }

    @Test
    void refusedDuplicateDrainsWhileTheHolderServes() {
        holder.sendHello();
        holder.sendEmptyReport();
        wallet.commitAll();

        wallet.replica.onMessage(duplicate, new DrainRequest("gateway"));
        wallet.runFor(Duration.ofMillis(100));
        wallet.commitAll();

        assertThat(duplicate.takeMessages(DrainConfirmation.class)).hasSize(1);
    }

    @Test
    void silentHolderIsReplaced() {
        wallet.runFor(Duration.ofSeconds(1));
        wallet.commitAll();

        assertThat(duplicate.takeMessages(LeaseOpened.class)).hasSize(1);
        assertThat(wallet.events).doesNotContain(EventListener.Event.DUPLICATE_NAME);
    }
}
