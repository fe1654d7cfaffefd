package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LegacyWriteOrder;
import com.saltmarsh.protocol.ledger.RetiredCommand;
import com.saltmarsh.protocol.ledger.RetiredCommand.Conditional;
import com.saltmarsh.protocol.ledger.WriteVersion;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Log entries of releases 0.2.0 and 0.3.0 are accepted and refused as they were then. */
class LegacyWriteOrderTest {
    private static final NodeInfo NODE = (NodeInfo) ValueGenerator.createValue(NodeInfo.class, 1);

    private Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @Test
    void refusesDelayedImportWhoseStagedCampaignWasWritten() {
        applyCommand(preparePut("a", 2));
        applyCommand(new AdminCommand.StageCampaigns(7, List.of(createChange("a", 3))));
        Conditional delayed =
                prepareWrite(new AdminCommand.PutCampaigns(7, 1, List.of(createChange("b", 3)), "test", 0));
        applyCommand(preparePut("a", 2));

        assertRefused(delayed);
        assertThat(ledger.getCampaigns().size()).isEqualTo(1);
        assertThat(applyCommand(prepareWrite(delayed.command()))).isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void appliesOpenWritesOnlyInTheOrderOfTheirNumbers() {
        List<RetiredCommand.WriteRequest> requests = LongStream.rangeClosed(1, 4)
                .mapToObj(id -> createRequest(id, 0))
                .toList();
        List<Conditional> writes = LongStream.rangeClosed(1, 4)
                .mapToObj(id -> new Conditional(
                        id - 1,
                        new AdminCommand.PutCampaigns(id, 0, List.of(createChange("a", id)), "test", 0),
                        Long.MAX_VALUE,
                        id))
                .toList();
        openWrites(requests);

        assertThat(applyCommand(writes.get(0))).isInstanceOf(CommandResult.CampaignsPut.class);
        assertThat(applyCommand(writes.get(2))).isInstanceOf(CommandResult.CampaignsPut.class);

        assertRefused(writes.get(1));
        assertRefused(writes.get(2));
        assertThat(listOpenWrites())
                .extracting(LegacyWriteOrder.OpenWrite::writeNumber)
                .containsExactly(2L, 4L);
    }

    @Test
    void appliesEveryOpenWriteOfDeepPipeline() {
        openWrites(LongStream.rangeClosed(1, 3000)
                .mapToObj(id -> createRequest(id, 0))
                .toList());
        openWrites(List.of(createRequest(1, 0)));

        for (long id = 1; id <= 2; id++) {
            var put = new AdminCommand.PutCampaigns(id, 0, List.of(createChange("a", id)), "test", 0);
            assertThat(applyCommand(new Conditional(id - 1, put, Long.MAX_VALUE, id)))
                    .isInstanceOf(CommandResult.CampaignsPut.class);
        }
        assertThat(listOpenWrites()).hasSize(2998);
    }

    @Test
    void numbersRequestOnceEvenAfterItHasEnded() {
        applyCommand(new RetiredCommand.DropWrite(1));
        openWrites(List.of(createRequest(1, 0), createRequest(2, 0), createRequest(3, 0)));
        applyCommand(new RetiredCommand.DropWrite(2));

        openWrites(List.of(createRequest(2, 0), createRequest(3, 0)));

        assertThat(listOpenWrites()).containsExactly(new LegacyWriteOrder.OpenWrite(createRequest(3, 0), 2, 0));
    }

    @Test
    void givesRetryTheNumberOfItsAttemptOnlyWhileThatIsOpen() {
        openWrites(List.of(createRequest(1, 0), createRequest(2, 0)));

        openWrites(List.of(createRequest(3, 1), createRequest(4, 1)));

        assertThat(listOpenWrites())
                .extracting(open -> open.request().writeId() + "=" + open.writeNumber())
                .containsExactly("3=1", "2=2", "4=3");
    }

    @Test
    void refusesRegistrationWhoseCountWasReadBeforeTheCommitOfAnOpenRemoval() {
        openWrites(List.of(new RetiredCommand.WriteRequest(1, LegacyWriteOrder.TargetKind.NODE, "", 0)));
        applyCommand(new Conditional(0, new AdminCommand.RemoveNode(NODE.name()), Long.MAX_VALUE, 1));

        assertRefused(new Conditional(1, new AdminCommand.RegisterNode(NODE), 1, 0));
    }

    @Test
    void refusesDelayedCreation() {
        Conditional delayed = preparePut("a", 3);
        applyCommand(preparePut("a", 2));

        assertRefused(delayed);
    }

    @Test
    void appliesConcurrentWritesToDifferentCampaigns() {
        Conditional delayed = preparePut("a", 3);
        applyCommand(preparePut("b", 2));

        assertThat(applyCommand(delayed)).isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void refusesDelayedRegistrationAfterRemovalFoundNoNode() {
        Conditional delayed = prepareWrite(new AdminCommand.RegisterNode(NODE));
        applyCommand(prepareWrite(new AdminCommand.RemoveNode(NODE.name())));

        assertRefused(delayed);
        assertThat(ledger.getNodes()).isEmpty();
    }

    @Test
    void refusesDuplicate() {
        Conditional write = prepareWrite(new AdminCommand.RegisterNode(NODE));
        applyCommand(write);

        assertRefused(write);
    }

    @Test
    void appliesConcurrentWritesToDifferentNamesSinceFormatVersion3() {
        Conditional registration = prepareWrite(new AdminCommand.RegisterNode(NODE));
        Conditional creation = preparePut("a", 3);
        applyCommand(prepareWrite(new AdminCommand.RemoveNode("other")));

        assertThat(applyCommand(registration)).isInstanceOf(CommandResult.Applied.class);
        assertThat(applyCommand(creation)).isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void replaysSharedTargetOfFormatVersion2() {
        Conditional creation = preparePut("a", 3);
        ledger.applyCommand(1, 1, 2, prepareWrite(new AdminCommand.PutCampaigns(0, 0, List.of(), "test", 0)));

        assertThat(ledger.applyCommand(2, 1, 2, creation))
                .hasFieldOrPropertyWithValue("reason", CommandResult.Reason.VERSION_MISMATCH);
    }

    @Test
    void replaysWriteThatChangedNothingWithoutNewVersion() {
        applyCommand(preparePut("a", 2));
        applyCommand(preparePut("a", 2));

        // An old entry decodes with touch number 0.
        CampaignChange raise = createChange("a", 3).withExpectedVersion(new WriteVersion(1, 0));
        assertThat(applyCommand(prepareWrite(new AdminCommand.PutCampaigns(0, 0, List.of(raise), "test", 0))))
                .isInstanceOf(CommandResult.CampaignsPut.class);
    }

    private void openWrites(List<RetiredCommand.WriteRequest> requests) {
        applyCommand(new RetiredCommand.OpenWrites(requests, List.of(), 0));
    }

    private static RetiredCommand.WriteRequest createRequest(long writeId, long previousAttemptId) {
        return new RetiredCommand.WriteRequest(writeId, LegacyWriteOrder.TargetKind.CAMPAIGN, "a", previousAttemptId);
    }

    private void assertRefused(Conditional write) {
        assertThat(applyCommand(write)).hasFieldOrPropertyWithValue("reason", CommandResult.Reason.VERSION_MISMATCH);
    }

    /** Restarts the ledger from a snapshot first, so that every test also covers the stored state. */
    private CommandResult applyCommand(Command command) {
        ledger = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, 3, command);
    }

    private Conditional preparePut(String campaignId, long budgetMicros) {
        return prepareWrite(
                new AdminCommand.PutCampaigns(0, 0, List.of(createChange(campaignId, budgetMicros)), "test", 0));
    }

    private Conditional prepareWrite(Command command) {
        return new Conditional(ledger.captureSnapshot().writes().writeCount(), command, Long.MAX_VALUE, 0);
    }

    private List<LegacyWriteOrder.OpenWrite> listOpenWrites() {
        return ledger.captureSnapshot().writes().openWrites();
    }

    private static CampaignChange createChange(String campaignId, long budgetMicros) {
        var definition = new CampaignDefinition(campaignId, 1, 1, Long.MAX_VALUE, new byte[0], new byte[0]);
        return new CampaignChange(definition, budgetMicros, CampaignChange.ANY_VERSION);
    }
}
