package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.ArrayList;
import java.util.List;

/** Ends a {@link PendingRestore}. */
final class RestoreRules {
    private final CampaignTable campaigns;
    private final LeaseTable leases;
    private final Escrow escrow;
    private final NodeTable nodes;
    private final AdvertiserRules advertiserRules;
    private PendingRestore pendingRestore;

    RestoreRules(
            PendingRestore pendingRestore,
            CampaignTable campaigns,
            LeaseTable leases,
            Escrow escrow,
            NodeTable nodes,
            AdvertiserRules advertiserRules) {
        this.advertiserRules = advertiserRules;
        this.nodes = nodes;
        this.pendingRestore = pendingRestore;
        this.campaigns = campaigns;
        this.leases = leases;
        this.escrow = escrow;
    }

    PendingRestore getPendingRestore() {
        return pendingRestore;
    }

    /** Applies an operator's edit, and remembers its fields, for a recorded change that is found only later. */
    CommandResult editCampaigns(AdminCommand.PutCampaigns command, int formatVersion) {
        return campaigns.takeChanges(command, changes -> {
            List<CampaignState> previousStates = changes.stream()
                    .map(change -> campaigns.findIndex(change.definition().id()))
                    .filter(index -> index >= 0)
                    .map(campaigns::getState)
                    .toList();
            CommandResult result = campaigns.putCampaigns(changes, command, /* mayCreate= */ false, formatVersion);
            if (result instanceof CommandResult.CampaignsPut put) {
                LongColumn masks = pendingRestore.editedFieldMasks().copy();
                for (int index = 0; index < changes.size(); index++) {
                    CampaignState state = put.states().get(index);
                    // A pause changes nothing if the backup predates a resumption, and must hold nevertheless.
                    int pauseMask = state.definition().isPaused()
                            ? CampaignField.STATUS.getMask()
                                    & ~changes.get(index).keptFieldMask()
                            : 0;
                    masks.set(
                            state.campaignIndex(),
                            masks.get(state.campaignIndex())
                                    | pauseMask
                                    | (changes.get(index).setsBudget() ? CampaignField.BUDGET.getMask() : 0)
                                    | CampaignField.computeChangedMask(previousStates.get(index), state));
                }
                pendingRestore = pendingRestore.withEditedFieldMasks(masks);
            }
            return result;
        });
    }

    CommandResult applyRecordedCampaigns(AdminCommand.RestoreCampaigns command, int formatVersion) {
        return campaigns.takeChanges(command.campaigns(), changes -> {
            // Otherwise the command of another replica has been applied first.
            if (pendingRestore.isPending() && pendingRestore.appliedVersion() == command.expectedVersion()) {
                mergeRecordedChanges(changes, command.campaigns(), command.formerAdvertisers(), formatVersion);
                pendingRestore = pendingRestore.withAppliedVersion(command.restoreId(), command.version());
            }
            return new CommandResult.Applied();
        });
    }

    CommandResult finishRestore(AdminCommand.FinishRestore command, int formatVersion) {
        if (!pendingRestore.isPending()) {
            return new CommandResult.Refused(CommandResult.Reason.WRONG_STATE, "no restore is pending");
        }
        CommandResult result = formatVersion >= 3
                ? campaigns.takeChanges(
                        command.campaigns(), changes -> restoreCampaigns(changes, command, formatVersion))
                : chargeWithoutAudit(command, formatVersion);
        if (result instanceof CommandResult.Refused) {
            return result;
        }
        leases.adoptRestoredStreams(command.streams(), command.lastId());
        command.removedGateways().forEach(name -> nodes.removeNode(name, /* changesHistory= */ false));
        nodes.setHistory(command.history());
        advertiserRules.finishRestore(command.lastId());
        pendingRestore = PendingRestore.NONE;
        return new CommandResult.Applied();
    }

    private CommandResult restoreCampaigns(
            List<CampaignChange> changes, AdminCommand.FinishRestore command, int formatVersion) {
        var confirmedMicros = new LongColumn();
        var presumedMicros = new LongColumn();
        command.confirmedSpend().forEach(confirmedMicros::add);
        List<RecoveredReceipt> receipts = new ArrayList<>(command.settledReceipts());
        command.undecidedReceipts()
                .forEach(receipt -> receipts.add(new RecoveredReceipt(RecoveredReceipt.Kind.PRESUMED, receipt)));
        for (RecoveredReceipt recovered : receipts) {
            escrow.storeReceipt(recovered);
            if (recovered.kind() != RecoveredReceipt.Kind.CONFIRMED) {
                presumedMicros.add(
                        recovered.receipt().campaignIndex(), recovered.receipt().priceMicros());
            }
        }
        mergeRecordedChanges(changes, command.campaigns(), command.formerAdvertisers(), formatVersion);
        Accounts accounts = campaigns.getAccounts();
        // The command has no times of the spend that the backup lacks, so all of it counts against today.
        accounts.getSchedules().startRecoveryCharges(command.campaigns().timeMillis(), campaigns.size());
        for (int index = 0; index < campaigns.size(); index++) {
            // A negative adjustment lacks the spend that it offsets if the operator has accepted missing receipts.
            long addedPresumedMicros = Math.max(
                    presumedMicros.get(index),
                    -Math.min(confirmedMicros.get(index), accounts.get(index, Field.PRESUMED)));
            long spentMicros =
                    Math.addExact(accounts.get(index, Field.SPENT), confirmedMicros.get(index) + addedPresumedMicros);
            if (spentMicros > accounts.get(index, Field.BUDGET)) {
                storeBoundVersion(index, campaigns.getDefinition(index), spentMicros, command.campaigns());
            }
            accounts.set(index, Field.SPENT, spentMicros);
            accounts.add(index, Field.PRESUMED, addedPresumedMicros);
        }
        return new CommandResult.Applied();
    }

    private void mergeRecordedChanges(
            List<CampaignChange> changes,
            AdminCommand.PutCampaigns command,
            List<DailySpend.FormerAdvertiser> formerAdvertisers,
            int formatVersion) {
        List<DailySpend.FormerAdvertiser> restored = new ArrayList<>(formerAdvertisers);
        for (CampaignChange change : changes) {
            restoreCampaign(change, command);
            int index = campaigns.findIndex(change.definition().id());
            if ((pendingRestore.editedFieldMasks().get(index) & CampaignField.ADVERTISER_ID.getMask()) != 0
                    && formatVersion >= 4) {
                // The operator's edit follows all recorded changes, although it was applied before them.
                restored.add(AdvertiserRules.createReplacedAdvertiser(index, change.definition()));
            }
        }
        if (formatVersion < 4) {
            restored.removeIf(former -> (pendingRestore.editedFieldMasks().get(former.campaignIndex())
                            & CampaignField.ADVERTISER_ID.getMask())
                    != 0);
        }
        advertiserRules.replaceFormerAdvertisers(restored);
    }

    private void restoreCampaign(CampaignChange change, AdminCommand.PutCampaigns command) {
        int index = campaigns.findIndex(change.definition().id());
        if (index < 0) {
            storeBoundVersion(campaigns.size(), change.definition(), change.budgetMicros(), command);
            return;
        }
        CampaignState stored = campaigns.getState(index);
        int editedMask = (int) pendingRestore.editedFieldMasks().get(index);
        CampaignDefinition definition = CampaignField.mergeFields(stored.definition(), change.definition(), editedMask);
        long budgetMicros = (editedMask & CampaignField.BUDGET.getMask()) != 0
                ? Math.min(stored.budgetMicros(), change.budgetMicros())
                : change.budgetMicros();
        // The edit preceded the recorded state, so a value that it repeats from the backup may or may not be intended.
        if ((editedMask & ~CampaignField.STATUS.getMask()) != 0
                && !stored.definition().hasSameContent(change.definition())) {
            definition = CampaignDefinition.of(definition.toCampaign(0).withStatus(Campaign.Status.PAUSED));
        }
        // A state that equals the backup's gets a version too, so that it overrides a newer backup in a later restore.
        storeBoundVersion(
                index,
                definition,
                Math.max(budgetMicros, campaigns.getAccounts().get(index, Field.SPENT)),
                command);
    }

    /** No cell holds money, so a lower budget binds at once. */
    private void storeBoundVersion(
            int index, CampaignDefinition definition, long budgetMicros, AdminCommand.PutCampaigns command) {
        campaigns.getAccounts().set(index, Field.BUDGET, budgetMicros);
        campaigns.storeVersion(index, definition, budgetMicros, command.tokenName(), command.timeMillis());
    }

    /** The rule of format versions 1 and 2. */
    private CommandResult chargeWithoutAudit(AdminCommand.FinishRestore command, int formatVersion) {
        if (campaigns.putCampaigns(command.campaigns(), true, formatVersion) instanceof CommandResult.Refused refusal) {
            return refusal;
        }
        command.confirmedSpend().forEach(this::chargeSpend);
        for (Receipt receipt : command.undecidedReceipts()) {
            chargeSpend(receipt.campaignIndex(), receipt.priceMicros());
            campaigns.getAccounts().add(receipt.campaignIndex(), Field.PRESUMED, receipt.priceMicros());
            escrow.storeReceipt(new RecoveredReceipt(RecoveredReceipt.Kind.PRESUMED, receipt));
        }
        return new CommandResult.Applied();
    }

    /** Spend above the backup's budget followed a raise that is lost. The budget becomes that spend, and no more. */
    private void chargeSpend(int campaignIndex, long micros) {
        Accounts accounts = campaigns.getAccounts();
        long spentMicros = Math.addExact(accounts.get(campaignIndex, Field.SPENT), micros);
        if (spentMicros > accounts.get(campaignIndex, Field.REQUESTED_BUDGET)) {
            accounts.set(campaignIndex, Field.BUDGET, spentMicros);
            accounts.set(campaignIndex, Field.REQUESTED_BUDGET, spentMicros);
        }
        accounts.set(campaignIndex, Field.SPENT, spentMicros);
    }
}
