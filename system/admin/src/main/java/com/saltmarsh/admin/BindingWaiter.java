package com.saltmarsh.admin;

import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignVersion;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.CampaignState;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.DecreaseLog.Outcome;
import com.saltmarsh.protocol.ledger.LedgerView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Waits until no cell can break the committed changes of a request, and reports what the ledger decided about them. */
final class BindingWaiter {
    /** Counts from the latest change that bound, because cells return the money of a large import in batches. */
    private static final Duration BIND_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** The changes examined in one task on the wallet's event loop. */
    private static final int READ_BATCH_SIZE = 1000;

    /** A committed change, and what was last read about it. */
    private record Progress(CampaignState state, Outcome budgetOutcome, boolean isStopPending, boolean hasExclusions) {
        boolean isPending() {
            return budgetOutcome == Outcome.PENDING || isStopPending;
        }
    }

    private final LedgerClient ledgerClient;
    private final Clock clock;

    BindingWaiter(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    /** Also waits for those of {@code changes} that modified nothing, because they may repeat one that is pending. */
    void awaitBinding(List<CampaignChange> changes, CampaignsPut result) throws InterruptedException {
        long deadlineNanos = clock.getNanos() + BIND_TIMEOUT.toNanos();
        List<Progress> updates = readProgress(listUpdates(changes, result));
        long pendingCount = countPending(updates);
        while (pendingCount > 0 && clock.getNanos() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            updates = readProgress(updates);
            long previousCount = pendingCount;
            pendingCount = countPending(updates);
            if (pendingCount < previousCount) {
                deadlineNanos = clock.getNanos() + BIND_TIMEOUT.toNanos();
            }
        }
        List<CampaignVersion> pendingDecreases = updates.stream()
                .filter(update -> update.budgetOutcome() == Outcome.PENDING)
                .map(update -> new CampaignVersion(
                        update.state().campaignIndex(), update.state().version()))
                .toList();
        if (!pendingDecreases.isEmpty()) {
            LedgerClient.awaitProposal(ledgerClient.startProposal(
                    new AdminCommand.KeepDecreases(pendingDecreases, clock.getEpochMillis())));
            updates = readProgress(updates);
        }
        requireBinding(updates, changes.size());
    }

    private static long countPending(List<Progress> updates) {
        return updates.stream().filter(Progress::isPending).count();
    }

    /** Omits creations, because no cell has older values of a new campaign. */
    private static List<Progress> listUpdates(List<CampaignChange> changes, CampaignsPut result) {
        Set<Integer> createdIndexes = result.changes().stream()
                .filter(entry -> entry.previousVersion() == 0)
                .map(AuditEntry::campaignIndex)
                .collect(Collectors.toSet());
        return IntStream.range(0, changes.size())
                .mapToObj(index -> new Progress(
                        result.states().get(index),
                        changes.get(index).setsBudget() ? Outcome.PENDING : Outcome.BOUND,
                        true,
                        result.states().get(index).definition().hasExclusions()))
                .filter(update -> !createdIndexes.contains(update.state().campaignIndex()))
                .toList();
    }

    private List<Progress> readProgress(List<Progress> updates) {
        List<Progress> results = new ArrayList<>(updates.size());
        for (int start = 0; start < updates.size(); start += READ_BATCH_SIZE) {
            List<Progress> batch = updates.subList(start, Math.min(updates.size(), start + READ_BATCH_SIZE));
            results.addAll(
                    batch.stream().noneMatch(Progress::isPending)
                            ? batch
                            : ledgerClient.readLocalLedger(ledger -> readBatch(ledger, batch)));
        }
        return results;
    }

    private static List<Progress> readBatch(LedgerView ledger, List<Progress> batch) {
        long passedMillis = ledger.getLeaseTable().getLeases().stream()
                .mapToLong(lease -> lease.getProgress().asOfMillis())
                .min()
                .orElse(0);
        return batch.stream()
                .map(update -> update.isPending() ? readProgress(ledger, update, passedMillis) : update)
                .toList();
    }

    /** The time of every cell has reached {@code passedMillis}, so no cell bids for a definition that ended before it. */
    private static Progress readProgress(LedgerView ledger, Progress update, long passedMillis) {
        CampaignTable campaigns = ledger.getCampaigns();
        CampaignState state = update.state();
        int index = state.campaignIndex();
        Outcome outcome = update.budgetOutcome() == Outcome.PENDING
                ? campaigns.getBudgetOutcome(index, state.version())
                : update.budgetOutcome();
        // A later write may have extended the campaign again. An undone write has the end time that replaced it.
        long endMillis = Math.max(
                campaigns.getDefinition(index).activeUntilMillis(),
                outcome == Outcome.UNDONE ? 0 : state.definition().activeUntilMillis());
        // A pause is the earliest end time, so this also covers every edit that shortens a campaign.
        boolean mayCellBidLonger = campaigns.getEarlierEndMillis(index) > Math.max(endMillis, passedMillis - 1);
        // A lower daily budget or schedule is never undone. A paused campaign needs neither until it is resumed.
        boolean isReleasePending = campaigns.getAccounts().isPaced(index)
                && !campaigns.getDefinition(index).isPaused()
                && campaigns.getAccounts().getPendingDecreaseMicros(index) > 0;
        boolean isStopPending = state.definition().isList()
                ? !isConfirmedByAllCells(ledger, index)
                : (mayCellBidLonger || update.hasExclusions()) && !ledger.isDefinitionBound(index);
        return new Progress(state, outcome, isStopPending || isReleasePending, update.hasExclusions());
    }

    /** A list concerns every cell, whichever campaigns' money it holds. */
    private static boolean isConfirmedByAllCells(LedgerView ledger, int index) {
        long revision = ledger.getCampaigns().getCatalog().getEntry(index).revision();
        return ledger.getLeaseTable().getLeases().stream()
                .allMatch(lease -> lease.getProgress().catalogVersion() >= revision);
    }

    private static void requireBinding(List<Progress> updates, int changeCount) {
        List<String> pendingIds =
                listIds(updates, update -> update.isPending() && update.budgetOutcome() != Outcome.UNDONE);
        List<String> unknownIds = listIds(updates, update -> update.budgetOutcome() == Outcome.UNKNOWN);
        List<String> undoneIds = listIds(updates, update -> update.budgetOutcome() == Outcome.UNDONE);
        List<String> spentIds = listIds(updates, update -> update.budgetOutcome() == Outcome.BOUND_AT_SPEND);
        List<String> failedIds =
                listIds(updates, update -> update.isPending() || update.budgetOutcome() != Outcome.BOUND);
        if (failedIds.isEmpty()) {
            return;
        }
        List<String> details = new ArrayList<>();
        addDetail(
                details,
                pendingIds,
                "a cell did not confirm the change within %d s; it stays pending, and every reachable cell enforces it"
                        .formatted(BIND_TIMEOUT.toSeconds()));
        addDetail(details, unknownIds, "the change may or may not be in effect, so repeat it");
        addDetail(
                details, undoneIds, "spend passed budget_micros before it could bind, so the change is not in effect");
        addDetail(
                details,
                spentIds,
                "spend passed a decrease that an earlier call left pending, so the budget is the amount spent");
        if (changeCount > failedIds.size()) {
            details.add("all other changes are in effect");
        }
        throw new HttpProblem(
                pendingIds.isEmpty() && unknownIds.isEmpty() ? 409 : 503,
                String.join("; ", details),
                Map.of(
                        "campaign_ids",
                        failedIds.stream()
                                .filter(id -> !ListCodec.isListEntryId(id))
                                .toList()));
    }

    private static List<String> listIds(List<Progress> updates, Predicate<Progress> filter) {
        return updates.stream()
                .filter(filter)
                .map(update -> update.state().definition().id())
                .toList();
    }

    private static void addDetail(List<String> details, List<String> campaignIds, String detail) {
        if (!campaignIds.isEmpty()) {
            String others = campaignIds.size() == 1 ? "" : " and %d more".formatted(campaignIds.size() - 1);
            String id = campaignIds.getFirst();
            String subject = ListCodec.isListEntryId(id) ? "list " + ListCodec.toListId(id) : "campaign " + id;
            details.add("%s%s: %s".formatted(subject, others, detail));
        }
    }
}
