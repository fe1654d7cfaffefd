package com.saltmarsh.admin;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteRequest;
import com.saltmarsh.protocol.ledger.WriteOrder;
import java.time.Duration;
import java.util.List;

/**
 * Delays each write until those with lower numbers have ended, so that concurrent writes do not supersede each other.
 * No guarantee depends on a delay: the ledger refuses a write that was overtaken.
 */
final class WriteSequencer {
    /** How long after its arrival an import can delay later writes. */
    private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(4);
    /** How long a write waits while no earlier one ends, because their replica may have failed. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
    /** Extends {@link #STALL_TIMEOUT} for each earlier write, so that waiting writes time out in their order. */
    private static final Duration STALL_TIMEOUT_INCREMENT = Duration.ofMillis(100);

    private static final Duration MAX_DELAY = IMPORT_TIMEOUT.plus(STALL_TIMEOUT);

    private static final long MAX_POLL_INTERVAL_MILLIS = 10;

    private final LedgerClient ledgerClient;
    private final Clock clock;

    WriteSequencer(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    void awaitEarlierWrites(WriteRequest request, long writeNumber) throws InterruptedException {
        long startNanos = clock.getNanos();
        long progressNanos = startNanos;
        int lastCount = 0;
        for (long nanos = startNanos; nanos - startNanos < MAX_DELAY.toNanos(); nanos = clock.getNanos()) {
            List<WriteRequest> earlierWrites = listEarlierWrites(request, writeNumber);
            if (earlierWrites.stream().noneMatch(WriteRequest::isImport)) {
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
        return ledgerClient
                .readLedger(ledger -> {
                    long nowMillis = clock.getEpochMillis();
                    return ledger.getWriteOrder()
                            .listOpenWrites(open -> isRecent(open, nowMillis)
                                    && open.writeNumber() < writeNumber
                                    && open.request().mayShareTarget(request));
                })
                .stream()
                .map(WriteOrder.OpenWrite::request)
                .toList();
    }

    private static boolean isRecent(WriteOrder.OpenWrite open, long nowMillis) {
        long ageMillis = Math.abs(nowMillis - open.timeMillis());
        // The first comparison excludes an expired write without loading its request.
        return ageMillis < MAX_DELAY.toMillis()
                && (!open.request().isImport() || ageMillis < IMPORT_TIMEOUT.toMillis());
    }
}
