package com.saltmarsh.admin;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteRequest;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Numbers campaign writes as they arrive, and delays each until those with lower numbers have ended, so that concurrent
 * writes do not supersede each other. No guarantee depends on a delay: the ledger refuses a write that was overtaken.
 */
final class WriteSequencer {
    private static final int MAX_REQUESTS_PER_ENTRY = 128;

    /** How long after its arrival an import can delay later writes. */
    private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(4);
    /** How long a write waits while no earlier one ends, because their replica may have failed. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
    /** Extends {@link #STALL_TIMEOUT} for each earlier write, so that waiting writes time out in their order. */
    private static final Duration STALL_TIMEOUT_INCREMENT = Duration.ofMillis(100);

    private static final Duration MAX_DELAY = IMPORT_TIMEOUT.plus(STALL_TIMEOUT);
    /** How long the writes of a campaign wait for the retry of a superseded one that had a caller's count. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMillis(200);

    private static final long MAX_POLL_INTERVAL_MILLIS = 10;

    private record PendingRequest(WriteRequest request, CompletableFuture<Long> writeNumber) {}

    private final BlockingQueue<PendingRequest> pendingRequests = new LinkedBlockingQueue<>();
    /** Has one proposal in flight, because several could commit in any order. */
    private final Executor proposer = Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("write-sequencer").factory());

    private final LedgerClient ledgerClient;
    private final Clock clock;

    WriteSequencer(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    /** Requests a write number above that of every earlier call, without blocking. */
    CompletableFuture<Long> openWrite(WriteRequest request) {
        var pending = new PendingRequest(request, new CompletableFuture<>());
        pendingRequests.add(pending);
        proposer.execute(this::proposePendingRequests);
        return pending.writeNumber();
    }

    /** Ends a write that was not applied, without blocking. */
    void dropWrite(WriteRequest request) {
        if (!pendingRequests.removeIf(pending -> pending.request().equals(request))) {
            proposer.execute(() -> {
                var _ = ledgerClient.startProposal(new AdminCommand.DropWrite(request.importId()));
            });
        }
    }

    private void proposePendingRequests() {
        List<PendingRequest> batch = new ArrayList<>();
        if (pendingRequests.drainTo(batch, MAX_REQUESTS_PER_ENTRY) == 0) {
            return;
        }
        var command = new AdminCommand.OpenWrites(
                batch.stream().map(PendingRequest::request).toList(), clock.getEpochMillis());
        try {
            long writeNumber =
                    ((CommandResult.Opened) ledgerClient.startProposal(command).join()).id();
            for (PendingRequest pending : batch) {
                pending.writeNumber().complete(writeNumber++);
            }
        } catch (RuntimeException exception) {
            batch.forEach(pending -> pending.writeNumber().completeExceptionally(exception));
        }
    }

    void awaitEarlierWrites(WriteRequest request, long writeNumber, boolean hasCallerCount)
            throws InterruptedException {
        long startNanos = clock.getNanos();
        long progressNanos = startNanos;
        int lastCount = 0;
        for (long nanos = startNanos; nanos - startNanos < MAX_DELAY.toNanos(); nanos = clock.getNanos()) {
            List<WriteRequest> earlierWrites = listEarlierWrites(request, writeNumber);
            WriteOrder.ExpectedRetry retry = findExpectedRetry(request, hasCallerCount);
            if (retry != null) {
                // The commit of any earlier write would supersede the retry again.
                if (hasCallerCount && retry.campaignId().equals(request.campaignId())) {
                    return;
                }
            } else if (earlierWrites.stream().noneMatch(WriteRequest::isImport)) {
                if (earlierWrites.size() != lastCount) {
                    lastCount = earlierWrites.size();
                    progressNanos = nanos;
                }
                Duration timeout = STALL_TIMEOUT.plus(STALL_TIMEOUT_INCREMENT.multipliedBy(lastCount));
                if (lastCount == 0 || nanos - progressNanos >= timeout.toNanos()) {
                    return;
                }
                Thread.sleep(Math.min(lastCount, MAX_POLL_INTERVAL_MILLIS));
                continue;
            }
            progressNanos = nanos;
            Thread.sleep(MAX_POLL_INTERVAL_MILLIS);
        }
    }

    private List<WriteRequest> listEarlierWrites(WriteRequest request, long writeNumber) {
        return ledgerClient.readLedger(ledger -> ledger.getWriteOrder().listOpenWrites()).stream()
                .filter(open -> open.writeNumber() < writeNumber
                        && open.request().mayShareTarget(request)
                        && isRecent(open.timeMillis(), open.request().isImport() ? IMPORT_TIMEOUT : MAX_DELAY))
                .map(WriteOrder.OpenWrite::request)
                .toList();
    }

    /** Returns the expected retry that {@code request} either is or could supersede. */
    private WriteOrder.@Nullable ExpectedRetry findExpectedRetry(WriteRequest request, boolean hasCallerCount) {
        return ledgerClient.readLocalLedger(ledger -> {
            WriteOrder.ExpectedRetry retry = ledger.getWriteOrder().findExpectedRetry();
            if (retry == null) {
                return null;
            }
            boolean isDue = isRecent(retry.timeMillis(), RETRY_TIMEOUT);
            if (!retry.campaignId().isEmpty()) {
                return isDue && retry.campaignId().equals(request.campaignId()) ? retry : null;
            }
            // An import without a caller's count would otherwise wait for itself.
            boolean isOpen =
                    (hasCallerCount || !request.isImport()) && isImportRetryOpen(ledger.getWriteOrder(), retry);
            return isDue || isOpen ? retry : null;
        });
    }

    private boolean isImportRetryOpen(WriteOrder order, WriteOrder.ExpectedRetry retry) {
        return order.listOpenWrites().stream()
                .anyMatch(open -> open.request().isImport()
                        && Math.abs(open.timeMillis() - retry.timeMillis()) < RETRY_TIMEOUT.toMillis()
                        && isRecent(open.timeMillis(), IMPORT_TIMEOUT));
    }

    private boolean isRecent(long timeMillis, Duration maxAge) {
        return Math.abs(clock.getEpochMillis() - timeMillis) < maxAge.toMillis();
    }
}
