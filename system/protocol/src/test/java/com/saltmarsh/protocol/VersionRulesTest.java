package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand.ActivateVersion;
import com.saltmarsh.protocol.ledger.AdminCommand.RegisterNode;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Opened;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenStream;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.wire.ClusterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VersionRulesTest {
    private static final int NEXT_VERSION = ClusterVersion.SUPPORTED.newest() + 1;

    private Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());
    private long leaseId;

    @ParameterizedTest
    @EnumSource(Role.class)
    void refusesActivationWhileOneNodeLacksTheVersion(Role outdatedRole) {
        for (Role role : Role.values()) {
            var _ = addNode(role, role == outdatedRole ? NEXT_VERSION - 1 : NEXT_VERSION);
        }

        var refusal = (Refused) applyCommand(new ActivateVersion(NEXT_VERSION));

        assertThat(refusal.detail()).contains("[%s]".formatted(outdatedRole));
        assertThat(ledger.getClusterVersion()).isEqualTo(ClusterVersion.SUPPORTED.oldest());
    }

    @Test
    void keepsActivatedVersionAndRefusesOlderNodes() {
        for (Role role : Role.values()) {
            var _ = addNode(role, NEXT_VERSION);
        }

        assertThat(applyCommand(new ActivateVersion(NEXT_VERSION))).isInstanceOf(Applied.class);
        assertThat(applyCommand(new ActivateVersion(NEXT_VERSION - 1))).isInstanceOf(Applied.class);
        ledger = new Ledger(ledger.captureSnapshot());

        assertThat(ledger.getClusterVersion()).isEqualTo(NEXT_VERSION);
        for (Role role : Role.values()) {
            assertThat(addNode(role, NEXT_VERSION - 1)).isInstanceOf(Refused.class);
        }
    }

    private CommandResult addNode(Role role, int newestVersion) {
        var node = new NodeInfo(role, role.name(), role.ordinal() + 1, role.name(), "", role + ":1", "", newestVersion);
        CommandResult result = applyCommand(
                switch (role) {
                    case WALLET -> new RegisterNode(node, 0);
                    case GATEWAY ->
                        new OpenLease(
                                new LeaseTerms(node, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.MEMORY), 0);
                    case BIDDER -> new OpenStream(leaseId, node);
                });
        if (role == Role.GATEWAY && result instanceof Opened(long id)) {
            leaseId = id;
        }
        return result;
    }

    private CommandResult applyCommand(Command command) {
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command);
    }
}
