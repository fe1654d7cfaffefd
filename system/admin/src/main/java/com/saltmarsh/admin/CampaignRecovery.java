package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.receipt.finance.RecordedCampaigns;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Applies the campaigns that the gateways have recorded to a ledger with a pending restore, so that edits follow them. */
final class CampaignRecovery {
    private final LedgerClient ledgerClient;
    private final Supplier<StoreClients> clientFactory;
    private final Clock clock;

    CampaignRecovery(LedgerClient ledgerClient, Supplier<StoreClients> clientFactory, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clientFactory = clientFactory;
        this.clock = clock;
    }

    void recoverCampaigns() {
        // A replica that has applied no entry may still receive the restored snapshot.
        if (ledgerClient.readLocalLedger(
                        ledger -> ledger.getPendingRestore().isPending() || ledger.getAppliedIndex() == 0)
                && ledgerClient.readLedger(ledger -> ledger.getPendingRestore().isPending())) {
            applyLatestCopy();
        }
    }

    /** Synchronized, because it can hold every campaign in memory. */
    private synchronized void applyLatestCopy() {
        LedgerView ledger = ledgerClient.copyLedger();
        if (!ledger.getPendingRestore().isPending()) {
            return;
        }
        try (StoreClients clients = clientFactory.get()) {
            RecordedCampaigns.createCommand(
                            ledger, ledgerClient.getHistory().findClusterId(ledger), clients, clock.getEpochMillis())
                    .ifPresent(command ->
                            LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.RestoreCampaigns(
                                    command.expectedVersion(),
                                    command.restoreId(),
                                    command.version(),
                                    stageCampaigns(ledgerClient, command.campaigns()),
                                    command.formerAdvertisers()))));
        } catch (IOException exception) {
            throw new HttpProblem(
                    503, "cannot recover the campaign changes since the backup: " + exception.getMessage());
        }
    }

    /** Returns {@code put} without its changes, which may not fit in one entry of the Raft log. */
    static AdminCommand.PutCampaigns stageCampaigns(LedgerClient ledgerClient, AdminCommand.PutCampaigns put) {
        long importId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        int stagedCount = 0;
        int byteCount = 0;
        for (int end = 1; end <= put.changes().size(); end++) {
            byteCount += put.changes().get(end - 1).definition().getByteCount();
            if (byteCount >= CampaignWriter.STAGE_BYTES || end == put.changes().size()) {
                LedgerClient.awaitProposal(ledgerClient.startProposal(
                        new AdminCommand.StageCampaigns(importId, put.changes().subList(stagedCount, end))));
                stagedCount = end;
                byteCount = 0;
            }
        }
        return new AdminCommand.PutCampaigns(importId, stagedCount, List.of(), put.tokenName(), put.timeMillis());
    }
}
