package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.Ledger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Commits campaign changes atomically, and returns only once every pause and lower budget among them binds. */
final class CampaignWriter {
    private static final Duration BIND_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final int STAGE_BYTES = 256 << 10;
    private static final int MAX_STAGES_IN_FLIGHT = 4;
    /** The changes examined in one task on the wallet's event loop. */
    private static final int READ_BATCH_SIZE = 1000;

    private static final int MAX_ATTEMPTS = 10;

    /** Reads campaigns, and commits changes that expect what it read. */
    interface Edit {
        void applyEdit() throws InterruptedException;
    }

    private final LedgerClient ledgerClient;
    private final Clock clock;

    CampaignWriter(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    static void retryOnVersionMismatch(Edit edit) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                edit.applyEdit();
                return;
            } catch (HttpProblem problem) {
                if (problem.getStatus() != 412 || attempt == MAX_ATTEMPTS) {
                    throw problem;
                }
            }
        }
    }

    /**
     * Commits {@code changes}, and returns an audit entry for each campaign that they modified. Call {@link
     * #awaitBinding} before acknowledging them.
     */
    CampaignsPut commitChanges(HttpExchange exchange, List<CampaignChange> changes) {
        return (CampaignsPut) ledgerClient.proposeCommand(exchange, stageChanges(changes, exchange.getTokenName()));
    }

    /** Stages all but the last part of {@code changes}, and returns the command that applies them. */
    private AdminCommand stageChanges(List<CampaignChange> changes, String tokenName) {
        long importId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        Queue<CompletableFuture<CommandResult>> stages = new ArrayDeque<>();
        int stagedCount = 0;
        int byteCount = 0;
        for (int index = 0; index < changes.size(); index++) {
            if (byteCount >= STAGE_BYTES) {
                if (stages.size() == MAX_STAGES_IN_FLIGHT) {
                    LedgerClient.awaitProposal(stages.remove());
                }
                stages.add(ledgerClient.startProposal(
                        new AdminCommand.StageCampaigns(importId, changes.subList(stagedCount, index))));
                stagedCount = index;
                byteCount = 0;
            }
            var definition = changes.get(index).definition();
            byteCount += definition.matchingBytes().length + definition.markupBytes().length;
        }
        stages.forEach(LedgerClient::awaitProposal);
        return new AdminCommand.PutCampaigns(
                importId, stagedCount, changes.subList(stagedCount, changes.size()), tokenName, clock.getEpochMillis());
    }

    /**
     * Waits until no cell can break {@code requestedChanges}. They include those that modified nothing, because such a
     * change may repeat one that is still pending.
     */
    void awaitBinding(List<CampaignChange> requestedChanges, CampaignsPut result) throws InterruptedException {
        // No cell has older values of a new campaign.
        Set<String> createdIds = result.changes().stream()
                .filter(entry -> entry.previousVersion() == 0)
                .map(entry -> entry.definitions().getFirst().id())
                .collect(Collectors.toSet());
        List<CampaignChange> updates = requestedChanges.stream()
                .filter(change -> !createdIds.contains(change.definition().id()))
                .toList();
        List<CampaignChange> pendingChanges = pollPendingChanges(updates);
        List<String> refusedIds = listIds(filterChanges(updates, CampaignWriter::isBudgetRefused));
        if (!refusedIds.isEmpty()) {
            revertChanges(result, new HashSet<>(refusedIds));
        }
        requireNoPendingChange(pendingChanges);
        if (!refusedIds.isEmpty()) {
            throw createProblem(
                    409,
                    refusedIds,
                    "spend passed budget_micros before it could bind, so the change is not in effect"
                            + (requestedChanges.size() > refusedIds.size() ? "; all other changes are" : ""));
        }
    }

    /** A change of the status only repeats the stored budget, so the refusal of an earlier decrease does not affect it. */
    void awaitStatusBinding(List<CampaignChange> changes) throws InterruptedException {
        requireNoPendingChange(pollPendingChanges(changes));
    }

    /** Returns those of {@code changes} that are still pending after {@link #BIND_TIMEOUT}. */
    private List<CampaignChange> pollPendingChanges(List<CampaignChange> changes) throws InterruptedException {
        long deadlineNanos = clock.getNanos() + BIND_TIMEOUT.toNanos();
        List<CampaignChange> pendingChanges = filterChanges(changes, this::isPending);
        while (!pendingChanges.isEmpty() && clock.getNanos() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            pendingChanges = filterChanges(pendingChanges, this::isPending);
        }
        return pendingChanges;
    }

    private static void requireNoPendingChange(List<CampaignChange> pendingChanges) {
        if (!pendingChanges.isEmpty()) {
            throw createProblem(
                    503,
                    listIds(pendingChanges),
                    "a cell did not confirm the change within %d s; it stays pending, and every reachable cell enforces it"
                            .formatted(BIND_TIMEOUT.toSeconds()));
        }
    }

    /** Restores the previous values of those campaigns that have not been written again. */
    private void revertChanges(CampaignsPut result, Set<String> campaignIds) {
        CompletableFuture<CommandResult> proposal;
        do {
            Ledger ledger = ledgerClient.copyLedger();
            List<CampaignChange> reversals = result.changes().stream()
                    .filter(entry -> {
                        String id = ledger.getCampaigns()
                                .getDefinition(entry.campaignIndex())
                                .id();
                        return campaignIds.contains(id)
                                && ledger.getWriteOrder().getLastWrite(id) == result.writeNumber();
                    })
                    .map(ledger.getCampaigns()::createReversal)
                    .filter(reversal -> ledger.getCampaigns().checkChange(reversal) == null)
                    .toList();
            if (reversals.isEmpty()) {
                return;
            }
            proposal = ledgerClient.startProposal(new AdminCommand.Conditional(
                    result.writeNumber(),
                    stageChanges(reversals, result.changes().getFirst().tokenName())));
        } while (LedgerClient.isRefused(proposal, CommandResult.Reason.SUPERSEDED));
        LedgerClient.awaitProposal(proposal);
    }

    private List<CampaignChange> filterChanges(List<CampaignChange> changes, BiPredicate<Ledger, CampaignChange> test) {
        List<CampaignChange> matches = new ArrayList<>();
        for (int start = 0; start < changes.size(); start += READ_BATCH_SIZE) {
            List<CampaignChange> batch = changes.subList(start, Math.min(changes.size(), start + READ_BATCH_SIZE));
            matches.addAll(ledgerClient.readLocalLedger(ledger ->
                    batch.stream().filter(change -> test.test(ledger, change)).toList()));
        }
        return matches;
    }

    /** An end time in the past stops a campaign as a pause does, so it must bind too. */
    private boolean isPending(Ledger ledger, CampaignChange change) {
        CampaignTable campaigns = ledger.getCampaigns();
        int index = campaigns.findIndex(change.definition().id());
        return campaigns.getAccounts().getPendingDecreaseMicros(index) > 0
                || (change.definition().activeUntilMillis() <= clock.getEpochMillis() && !ledger.isChangeBound(index));
    }

    /** A concurrent raise alone is no refusal: the change counts as applied just before it. */
    private static boolean isBudgetRefused(Ledger ledger, CampaignChange change) {
        CampaignTable campaigns = ledger.getCampaigns();
        int index = campaigns.findIndex(change.definition().id());
        return campaigns.getAccounts().get(index, Field.REQUESTED_BUDGET) > change.budgetMicros()
                && campaigns.getAccounts().get(index, Field.SPENT) > change.budgetMicros();
    }

    private static List<String> listIds(List<CampaignChange> changes) {
        return changes.stream().map(change -> change.definition().id()).toList();
    }

    private static HttpProblem createProblem(int status, List<String> campaignIds, String detail) {
        String others = campaignIds.size() == 1 ? "" : " and %d more".formatted(campaignIds.size() - 1);
        return new HttpProblem(
                status,
                "campaign %s%s: %s".formatted(campaignIds.getFirst(), others, detail),
                Map.of("campaign_ids", campaignIds));
    }
}
