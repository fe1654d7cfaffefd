package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.AdminCommand.RegisterNode;
import com.saltmarsh.protocol.ledger.AdminCommand.RemoveNode;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenLease;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import org.junit.jupiter.api.Test;

class NodeNameTest {
    private static final RegisterNode REGISTRATION =
            new RegisterNode(new NodeInfo(Role.WALLET, "shared", 0, "host", "", "host:1", ""));

    private final WalletFixture wallet = new WalletFixture(1_000_000);
    private final LeaseTerms terms =
            wallet.openLease("shared", GrantMode.COMMITTED).lease.getTerms();

    @Test
    void refusesReplicaWithNameOfGateway() {
        assertThat(wallet.applyCommand(REGISTRATION)).isInstanceOf(CommandResult.Refused.class);
        assertThat(wallet.replica.getLedger().getNodes()).containsExactly(terms.gateway());
    }

    /** The incarnation matches if the gateway's process has taken another lease while the removal was delayed. */
    @Test
    void refusesRemovalOfGatewayWithLease() {
        assertThat(wallet.applyCommand(
                        new RemoveNode("shared", false, terms.gateway().incarnation())))
                .isInstanceOfSatisfying(
                        CommandResult.Refused.class,
                        refused -> assertThat(refused.detail()).contains("still has a lease"));
        assertThat(wallet.replica.getLedger().getNodes()).containsExactly(terms.gateway());
    }

    @Test
    void refusesGatewayUntilReplicaThatTookItsNameInEarlierReleaseIsRemoved() {
        wallet.replica.applyCommand(wallet.replica.getLedger().getAppliedIndex() + 1, 1, 2, REGISTRATION);
        assertThat(wallet.replica.getLedger().getNodes()).containsExactly(REGISTRATION.node());
        assertThat(wallet.applyCommand(new OpenLease(terms, 1))).isInstanceOf(CommandResult.Refused.class);

        wallet.startTerm();
        wallet.replica.onMessage(new RecordingConnection(), new CellHello(2, terms, 0));
        assertThat(wallet.events).contains(Event.DUPLICATE_NAME);
        wallet.replica.onLeaderStop();

        assertThat(wallet.applyCommand(new RemoveNode("shared"))).isInstanceOf(CommandResult.Applied.class);
        assertThat(wallet.applyCommand(new OpenLease(terms, 1))).isInstanceOf(CommandResult.Opened.class);
    }
}
