package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits campaign changes atomically, and returns only once every pause, lower budget and exclusion among them binds, and a restore would recover them. */
final class CampaignWriter {
    static final int STAGE_BYTES = 256 << 10;
    private static final int MAX_STAGES_IN_FLIGHT = 4;
    /** An upper bound on the encoded numbers and lengths of one change. */
    private static final int CHANGE_OVERHEAD_BYTES = 90;

    private static final int MAX_ATTEMPTS = 10;

    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final RestoreRecorder recorder;
    private final BindingWaiter bindingWaiter;

    CampaignWriter(LedgerClient ledgerClient, Clock clock, RestoreRecorder recorder) {
        this.recorder = recorder;
        this.ledgerClient = ledgerClient;
        this.clock = clock;
        this.bindingWaiter = new BindingWaiter(ledgerClient, clock);
    }

    /** Must precede each request's first read or write of a campaign. See {@link RestoreRecorder#recoverCampaigns}. */
    void recoverCampaigns() {
        recorder.recoverCampaigns();
    }

    /**
     * Commits the changes that {@code planner} derives from a linearizable read. It is called again if another write
     * commits in between, so its decisions hold at the commit.
     */
    CampaignsPut applyChanges(HttpExchange exchange, Supplier<List<CampaignChange>> planner)
            throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            long catalogVersion = ledgerClient.readLocalLedger(
                    ledger -> ledger.getCampaigns().getCatalog().getVersion());
            List<CampaignChange> changes = planner.get();
            CampaignsPut result = commitChanges(changes, exchange.getTokenName(), catalogVersion + 1);
            if (result != null) {
                awaitEffect(changes, result);
                return result;
            }
        }
        throw new HttpProblem(
                503,
                "other writes changed a campaign during each of %d attempts, so the change is not in effect; repeat it"
                        .formatted(MAX_ATTEMPTS));
    }

    private void awaitEffect(List<CampaignChange> changes, CampaignsPut result) throws InterruptedException {
        try {
            bindingWaiter.awaitBinding(changes, result);
        } catch (HttpProblem problem) {
            // A restore must not bring back a decrease that was refused, nor lose the request's other changes.
            if (problem.getStatus() == 409) {
                recorder.recordCampaigns();
            }
            throw problem;
        }
        recorder.recordCampaigns();
    }

    /** Returns null if a campaign no longer has the version or revision that its change expects, or a list or its use has changed. */
    private @Nullable CampaignsPut commitChanges(
            List<CampaignChange> changes, String tokenName, long firstUncheckedRevision) {
        long importId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        List<List<CampaignChange>> stages = splitStages(changes);
        try {
            stageChanges(importId, stages);
            // A large import is staged whole, so a duplicate of its command finds nothing to apply.
            return (CampaignsPut) ledgerClient.commitCommand(new AdminCommand.PutCampaigns(
                    importId,
                    stages.isEmpty() ? 0 : changes.size(),
                    stages.isEmpty() ? changes : List.of(),
                    tokenName,
                    clock.getEpochMillis(),
                    firstUncheckedRevision));
        } catch (HttpProblem problem) {
            if (problem.getStatus() == 412) {
                return null;
            }
            if (!stages.isEmpty()) {
                // If this fails too, later imports evict the staged changes.
                var _ = ledgerClient.startProposal(new AdminCommand.DropImport(importId));
            }
            throw problem;
        }
    }

    /** Returns no stage if {@code changes} fit in the command that applies them. */
    private static List<List<CampaignChange>> splitStages(List<CampaignChange> changes) {
        List<List<CampaignChange>> stages = new ArrayList<>();
        int start = 0;
        int byteCount = 0;
        for (int end = 1; end <= changes.size(); end++) {
            var definition = changes.get(end - 1).definition();
            byteCount += definition.getByteCount() + definition.id().length() + CHANGE_OVERHEAD_BYTES;
            if (end == changes.size() ? start > 0 : byteCount >= STAGE_BYTES) {
                stages.add(changes.subList(start, end));
                start = end;
                byteCount = 0;
            }
        }
        return stages;
    }

    private void stageChanges(long importId, List<List<CampaignChange>> stages) {
        Queue<CompletableFuture<CommandResult>> proposals = new ArrayDeque<>();
        for (List<CampaignChange> stage : stages) {
            if (proposals.size() == MAX_STAGES_IN_FLIGHT) {
                LedgerClient.awaitProposal(proposals.remove());
            }
            proposals.add(ledgerClient.startProposal(new AdminCommand.StageCampaigns(importId, stage)));
        }
        proposals.forEach(LedgerClient::awaitProposal);
    }
}
