package com.saltmarsh.admin;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.SpendReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Bounds the age of each lease's unreported bids in monotonic time. Ledger time alone cannot: it runs slow while it
 * slews, and can lack the duration of an outage while no majority of the replicas' clocks is right. Thread-safe.
 *
 * <p>A timestamp that the ledger lacks after a read barrier is committed after that barrier's start. A cell takes its next
 * timestamp from the reply to that commit, so the next one covers every bid sent before the barrier's start.
 */
final class ReportAgeMonitor {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(SpendReport.MAX_AGE_MILLIS);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
    /** Allows for three reports of each cell. */
    private static final int MAX_RETRY_COUNT = 20;

    /**
     * @param committedAfterNanos {@code asOfMillis} was committed after this time
     * @param reportedUntilNanos the ledger has every bid of the lease that was sent before this time
     */
    private record Progress(long asOfMillis, long committedAfterNanos, long reportedUntilNanos) {}

    private record OverdueLease(long leaseId, long reportedUntilMillis, boolean hasRecentTimestamp) {}

    private final LedgerClient ledgerClient;
    private final Clock clock;
    /** Stands for an unknown time, and is overdue from the start. */
    private final long unknownNanos;

    private volatile boolean isStarted;
    private Map<Long, Progress> progressByLeaseId = Map.of();
    private long lastBarrierNanos;

    ReportAgeMonitor(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
        unknownNanos = clock.getNanos() - MAX_AGE_NANOS - 1;
        // The first sample proves nothing, because its entries may have been replayed from the log.
        lastBarrierNanos = unknownNanos;
    }

    /** Must be called before the first request. Without it, no lease is overdue. */
    void startMonitoring() {
        isStarted = true;
    }

    /**
     * Follows a periodic read barrier that started at {@code barrierNanos}. A report can count as stale by up to twice their
     * interval too early.
     */
    void recordBarrier(long barrierNanos) {
        var _ = ledgerClient.readLocalLedger(ledger -> recordSample(ledger, barrierNanos));
    }

    /**
     * Awaits a read barrier, and returns the leases that can have older unreported bids than a current report may lack, as
     * {@link Ledger#getSpendReport} takes them. A replica that has just caught up has seen too few reports to tell,
     * so it briefly waits for more.
     */
    Map<Long, Long> findOverdueLeases(Duration barrierTimeout) {
        if (!isStarted) {
            ledgerClient.awaitReadBarrier(barrierTimeout);
            return Map.of();
        }
        List<OverdueLease> overdueLeases = takeSample(barrierTimeout);
        for (int retryCount = 0;
                retryCount < MAX_RETRY_COUNT && overdueLeases.stream().anyMatch(OverdueLease::hasRecentTimestamp);
                retryCount++) {
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            overdueLeases = takeSample(barrierTimeout);
        }
        return overdueLeases.stream()
                .collect(Collectors.toUnmodifiableMap(OverdueLease::leaseId, OverdueLease::reportedUntilMillis));
    }

    private List<OverdueLease> takeSample(Duration barrierTimeout) {
        long barrierNanos = clock.getNanos();
        ledgerClient.awaitReadBarrier(barrierTimeout);
        return ledgerClient.readLocalLedger(ledger -> recordSample(ledger, barrierNanos));
    }

    /** Runs on the ledger's thread, so that samples are recorded in the order of the log. */
    private synchronized List<OverdueLease> recordSample(LedgerView ledger, long barrierNanos) {
        Map<Long, Progress> sample = new HashMap<>();
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            long asOfMillis = lease.getProgress().asOfMillis();
            Progress previous = progressByLeaseId.get(lease.getId());
            if (previous == null) {
                sample.put(lease.getId(), new Progress(asOfMillis, lastBarrierNanos, lastBarrierNanos));
            } else if (asOfMillis > previous.asOfMillis()) {
                sample.put(lease.getId(), new Progress(asOfMillis, lastBarrierNanos, previous.committedAfterNanos()));
            } else {
                sample.put(lease.getId(), previous);
            }
        }
        progressByLeaseId = sample;
        if (barrierNanos - lastBarrierNanos > 0) {
            lastBarrierNanos = barrierNanos;
        }
        // In this order, a pause between the two calls can only lower reportedUntilMillis.
        long nowMillis = clock.getEpochMillis();
        long nowNanos = clock.getNanos();
        List<OverdueLease> overdueLeases = new ArrayList<>();
        sample.forEach((leaseId, progress) -> {
            long ageNanos = nowNanos - progress.reportedUntilNanos();
            if (ageNanos > MAX_AGE_NANOS) {
                long asOfMillis = Objects.requireNonNull(ledger.getLeaseTable().findLease(leaseId))
                        .getProgress()
                        .asOfMillis();
                boolean hasRecentTimestamp = Math.abs(nowMillis - asOfMillis) <= SpendReport.MAX_AGE_MILLIS;
                long reportedUntilMillis = nowMillis - Math.ceilDiv(ageNanos, 1_000_000);
                if (progress.reportedUntilNanos() == unknownNanos) {
                    // A recent timestamp of a silent lease can be from before an outage that ledger time lacks.
                    reportedUntilMillis = hasRecentTimestamp ? 0 : asOfMillis;
                }
                overdueLeases.add(new OverdueLease(leaseId, reportedUntilMillis, hasRecentTimestamp));
            }
        });
        return overdueLeases;
    }
}
