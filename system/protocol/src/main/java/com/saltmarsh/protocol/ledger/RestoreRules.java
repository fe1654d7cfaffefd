package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;

/** Ends a {@link PendingRestore}. */
final class RestoreRules {
    private final CampaignTable campaigns;
    private final LeaseTable leases;
    private final Escrow escrow;
    private final NodeTable nodes;
    private PendingRestore pendingRestore;

    RestoreRules(
            PendingRestore pendingRestore, CampaignTable campaigns, LeaseTable leases, Escrow escrow, NodeTable nodes) {
        this.nodes = nodes;
        this.pendingRestore = pendingRestore;
        this.campaigns = campaigns;
        this.leases = leases;
        this.escrow = escrow;
    }

    PendingRestore getPendingRestore() {
        return pendingRestore;
    }

    CommandResult finishRestore(AdminCommand.FinishRestore command) {
        if (!pendingRestore.isPending()) {
            return new CommandResult.Refused(CommandResult.Reason.WRONG_STATE, "no restore is pending");
        }
        if (campaigns.putCampaigns(command.placeholders(), true, LedgerSnapshot.FORMAT_VERSION)
                instanceof CommandResult.Refused refusal) {
            return refusal;
        }
        command.confirmedSpend().forEach(this::chargeSpend);
        for (Receipt receipt : command.undecidedReceipts()) {
            chargeSpend(receipt.campaignIndex(), receipt.priceMicros());
            campaigns.getAccounts().add(receipt.campaignIndex(), Field.PRESUMED, receipt.priceMicros());
            escrow.storeReceipt(new RecoveredReceipt(RecoveredReceipt.Kind.PRESUMED, receipt));
        }
        leases.adoptRestoredStreams(command.streams(), command.lastId());
        command.removedGateways().forEach(name -> nodes.removeNode(name, /* changesHistory= */ false));
        nodes.setHistory(command.history());
        pendingRestore = PendingRestore.NONE;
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
