package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.WriteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits campaign changes atomically, and returns only once every pause and lower budget among them binds. */
final class CampaignWriter {
    static final int STAGE_BYTES = 256 << 10;
    private static final int MAX_STAGES_IN_FLIGHT = 4;
    /** An upper bound on the encoded numbers and lengths of one change. */
    private static final int CHANGE_OVERHEAD_BYTES = 80;

    private static final int MAX_ATTEMPTS = 10;

    /** A smaller body is read well within {@link LedgerClient#ARRIVAL_WINDOW}. */
    private static final int MIN_OPEN_IMPORT_BYTES = 16 << 10;
    /** How long after its arrival an import can delay later writes. After that they proceed, and may supersede it. */
    private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(4);

    /** How long the writes of a campaign wait for the retry of a superseded one that had a caller's count. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMillis(200);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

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

    /** Writes the change that {@code planner} returns, and calls it again if the version that it read is outdated. */
    CampaignsPut writeChange(HttpExchange exchange, Supplier<CampaignChange> planner) throws InterruptedException {
        return new Write(exchange).applyChanges(() -> List.of(planner.get()));
    }

    /** Starts an import whose body has not arrived yet, without blocking. Writes that arrive later wait for a large one. */
    Write startImport(HttpExchange exchange) {
        var write = new Write(exchange);
        String length = exchange.getHeader("Content-Length");
        if (length == null || Long.parseLong(length) >= MIN_OPEN_IMPORT_BYTES) {
            var command = new AdminCommand.OpenImport(write.importId, clock.getEpochMillis());
            write.isPrepared = true;
            write.opening = CompletableFuture.completedFuture(command)
                    .thenComposeAsync(ledgerClient::startProposal, Thread::startVirtualThread);
        }
        return write;
    }

    private void awaitBinding(List<CampaignChange> changes, CampaignsPut result) throws InterruptedException {
        try {
            bindingWaiter.awaitBinding(changes, result);
        } catch (HttpProblem problem) {
            // A restore must not bring back a decrease that was refused.
            if (problem.getStatus() == 409) {
                recorder.recordCampaigns();
            }
            throw problem;
        }
        recorder.recordCampaigns();
    }

    /** The write of one request. */
    final class Write {
        private final long importId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        private final HttpExchange exchange;
        /** Whether the ledger may hold state under {@link #importId}. */
        private boolean isPrepared;

        private @Nullable CompletableFuture<CommandResult> opening;

        Write(HttpExchange exchange) {
            this.exchange = exchange;
        }

        /** Orders this request's answer about campaigns that it does not change. */
        void recordRefusal(List<String> campaignIds) {
            ledgerClient.recordRefusal(WriteOrder.TargetKind.CAMPAIGN, campaignIds, importId);
        }

        /** See {@link #writeChange}. */
        CampaignsPut applyChanges(Supplier<List<CampaignChange>> planner) throws InterruptedException {
            try {
                if (opening != null) {
                    LedgerClient.awaitProposal(opening);
                }
                for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
                    List<CampaignChange> changes = planner.get();
                    CampaignsPut result = commitChanges(changes);
                    if (result != null) {
                        isPrepared = false;
                        awaitBinding(changes, result);
                        return result;
                    }
                }
                throw new HttpProblem(
                        503,
                        "other writes changed a campaign during each of %d attempts, so the change is not in effect; repeat it"
                                .formatted(MAX_ATTEMPTS),
                        Map.of("superseded", true));
            } finally {
                if (isPrepared) {
                    var _ = ledgerClient.startProposal(new AdminCommand.DropImport(importId));
                }
            }
        }

        /** Returns null if a campaign no longer has the version or revision that its change expects. */
        private @Nullable CampaignsPut commitChanges(List<CampaignChange> changes) throws InterruptedException {
            int stagedCount = stageChanges(changes);
            awaitEarlierWrites(changes);
            var command = new AdminCommand.PutCampaigns(
                    importId,
                    stagedCount,
                    changes.subList(stagedCount, changes.size()),
                    exchange.getTokenName(),
                    clock.getEpochMillis());
            try {
                return (CampaignsPut) ledgerClient.proposeCommand(exchange, command);
            } catch (HttpProblem problem) {
                if (problem.getStatus() != 412) {
                    throw problem;
                }
                return null;
            }
        }

        /**
         * Returns the number of staged {@code changes}. Those of a large or open import are all staged, so a duplicate of
         * its command finds nothing to apply.
         */
        private int stageChanges(List<CampaignChange> changes) {
            Queue<CompletableFuture<CommandResult>> stages = new ArrayDeque<>();
            int stagedCount = 0;
            int byteCount = 0;
            for (int end = 1; end <= changes.size(); end++) {
                var definition = changes.get(end - 1).definition();
                byteCount += definition.getByteCount() + definition.id().length() + CHANGE_OVERHEAD_BYTES;
                if (end == changes.size() ? isPrepared : byteCount >= STAGE_BYTES) {
                    if (stages.size() == MAX_STAGES_IN_FLIGHT) {
                        LedgerClient.awaitProposal(stages.remove());
                    }
                    stages.add(startPreparation(
                            new AdminCommand.StageCampaigns(importId, changes.subList(stagedCount, end))));
                    stagedCount = end;
                    byteCount = 0;
                }
            }
            stages.forEach(LedgerClient::awaitProposal);
            return stagedCount;
        }

        private CompletableFuture<CommandResult> startPreparation(AdminCommand command) {
            isPrepared = true;
            return ledgerClient.startProposal(command);
        }

        /** Without this wait, a steady flow of edits would supersede every large import and every retry. No guarantee depends on it. */
        private void awaitEarlierWrites(List<CampaignChange> changes) throws InterruptedException {
            long startNanos = clock.getNanos();
            while ((hasEarlierImport() || isRetryExpected(changes))
                    && clock.getNanos() - startNanos < IMPORT_TIMEOUT.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
            }
        }

        private boolean isRetryExpected(List<CampaignChange> changes) {
            return changes.size() == 1
                    && !LedgerClient.hasCallerCount(exchange)
                    && ledgerClient.readLocalLedger(ledger -> {
                        WriteOrder.ExpectedRetry retry = ledger.getWriteOrder().findExpectedRetry();
                        return retry != null
                                && retry.campaignId()
                                        .equals(changes.getFirst().definition().id())
                                && Math.abs(clock.getEpochMillis() - retry.timeMillis()) < RETRY_TIMEOUT.toMillis();
                    });
        }

        private boolean hasEarlierImport() {
            return ledgerClient.readLedger(ledger -> ledger.getWriteOrder().listOpenImports()).stream()
                    .takeWhile(open -> open.importId() != importId)
                    .anyMatch(open -> open.writeNumber() <= ledgerClient.getArrivalWriteCount(exchange)
                            && Math.abs(clock.getEpochMillis() - open.timeMillis()) < IMPORT_TIMEOUT.toMillis());
        }
    }
}
