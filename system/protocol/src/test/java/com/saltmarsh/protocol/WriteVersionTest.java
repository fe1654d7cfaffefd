package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ledger refuses a command that was prepared before a later write, also after a restart from a snapshot. */
class WriteVersionTest {
    private Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @Test
    void refusesRaiseAfterWriteThatChangedNothing() {
        applyCommand(preparePut(2));
        Command raise = preparePut(3);
        applyCommand(preparePut(2));

        assertRefused(raise, Reason.VERSION_MISMATCH);
        assertThat(applyCommand(preparePut(3))).isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void refusesDuplicateOfWriteThatChangedNothing() {
        applyCommand(preparePut(2));
        Command repetition = preparePut(2);
        applyCommand(repetition);

        assertRefused(repetition, Reason.VERSION_MISMATCH);
    }

    @Test
    void refusesCreationAfterEachPauseOfItsId() {
        for (int round = 0; round < 2; round++) {
            Command creation = preparePut(2);
            assertRefused(createPut(CampaignChange.ofStatus("sale", Campaign.Status.PAUSED)), Reason.NOT_FOUND);

            assertRefused(creation, Reason.VERSION_MISMATCH);
        }
    }

    @Test
    void refusesRegistrationAfterThatOfLaterProcess() {
        var delayed = new AdminCommand.RegisterNode(createReplica(1), 1);
        applyCommand(new AdminCommand.RegisterNode(createReplica(2), 2));

        assertRefused(delayed, Reason.VERSION_MISMATCH);
        applyCommand(new AdminCommand.RegisterNode(createReplica(3), 2));
        assertThat(ledger.getNodes()).containsExactly(createReplica(3));
    }

    private static NodeInfo createReplica(long incarnation) {
        return new NodeInfo(NodeInfo.Role.WALLET, "wallet-0", incarnation, "host", "", "", "");
    }

    private Command preparePut(long budgetMicros) {
        var definition = new CampaignDefinition("sale", 1, 1, Long.MAX_VALUE, new byte[0], new byte[0]);
        return createPut(new CampaignChange(definition, budgetMicros, 0)
                .withExpectedVersion(ledger.getCampaigns().getWriteVersion("sale")));
    }

    private static Command createPut(CampaignChange change) {
        return new AdminCommand.PutCampaigns(0, 0, List.of(change), "test", 0);
    }

    private void assertRefused(Command command, Reason reason) {
        assertThat(applyCommand(command)).hasFieldOrPropertyWithValue("reason", reason);
    }

    private CommandResult applyCommand(Command command) {
        ledger = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command);
    }
}
