package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.receipt.finance.RecordedPresumedSpend;
import com.saltmarsh.receipt.replication.StoreClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Copies the {@link RecordedPresumedSpend} to the gateways. Thread-safe. */
final class PresumedSpendRecorder {
    /** A spend report waits this long for a copy, and is stale if it then shows presumed spend that a restore would lose. */
    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(250);

    private final LedgerClient ledgerClient;
    private final TableCopier copier;
    private List<Number> checkedState = List.of();
    private Map<Integer, Long> currentAmounts = Map.of();
    private Map<Integer, Long> storedAmounts = Map.of();
    private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);
    /** Completes with {@link #attempt}, or {@link #REPORT_TIMEOUT} after its start. */
    private CompletableFuture<Void> waitEnd = attempt;

    PresumedSpendRecorder(LedgerClient ledgerClient, Supplier<StoreClients> clientFactory) {
        this.ledgerClient = ledgerClient;
        copier = new TableCopier(clientFactory);
    }

    /** Returns whether a gateway has stored the presumed spend of {@code ledger}, a private copy. */
    boolean copyTable(LedgerView ledger) throws InterruptedException {
        return copier.copyTable(RecordedPresumedSpend.createTable(ledger), ledger) == TableCopier.Result.STORED;
    }

    /**
     * Waits for one attempt to copy the local ledger's presumed spend, and returns the campaign indexes whose reports must
     * wait for a copy. Those are none while no gateway has an open lease, because P4 must survive the loss of the only one.
     */
    Set<Integer> awaitCopy() {
        startCopyIfNeeded().join();
        Set<Integer> indexes = listUnstoredIndexes();
        return indexes.isEmpty() || ledgerClient.readLocalLedger(PresumedSpendRecorder::hasOpenLease)
                ? indexes
                : Set.of();
    }

    private static boolean hasOpenLease(LedgerView ledger) {
        return ledger.getLeaseTable().getLeases().stream().anyMatch(CellLease::isOpen);
    }

    private synchronized Set<Integer> listUnstoredIndexes() {

        return currentAmounts.entrySet().stream()
                .filter(amount -> !amount.getValue().equals(storedAmounts.get(amount.getKey())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private synchronized CompletableFuture<Void> startCopyIfNeeded() {
        // Each change of presumed spend adds a recovered receipt.
        List<Number> state = ledgerClient.readLocalLedger(ledger -> List.of(
                ledger.getRecoveredReceipts().size(), ledger.getPrunedReceipts().pruneCount()));
        if (state.equals(checkedState) && (!attempt.isDone() || currentAmounts.equals(storedAmounts))) {
            return waitEnd;
        }
        checkedState = state;
        var ledger = new Ledger(ledgerClient.readLocalLedger(LedgerView::captureQuerySnapshot));
        Map<Integer, Long> amounts = RecordedPresumedSpend.mapPresumedMicros(ledger);
        currentAmounts = amounts;

        if (GatewayRecorder.isRecordable(ledger) && !amounts.equals(storedAmounts)) {
            attempt = CompletableFuture.runAsync(() -> runAttempt(ledger, amounts), Thread::startVirtualThread);
            waitEnd = attempt.copy().completeOnTimeout(null, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
        return waitEnd;
    }

    private void runAttempt(LedgerView ledger, Map<Integer, Long> amounts) {
        try {
            if (copyTable(ledger)) {
                markStored(amounts);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void markStored(Map<Integer, Long> amounts) {
        // Otherwise the ledger has changed, and a later attempt has started.
        if (amounts.equals(currentAmounts)) {
            storedAmounts = amounts;
        }
    }
}
