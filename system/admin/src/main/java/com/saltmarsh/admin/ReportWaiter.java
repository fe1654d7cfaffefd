package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Delays an export until it is complete: either its days are closed, or every lease has reported past a barrier that follows
 * the export's start. A gateway sets a barrier when it gets the reply to a report, so report numbers prove that order without a clock.
 */
final class ReportWaiter {
    /** Covers the recovery of a fenced lease from its bidders. An open lease gets a lease TTL, in which it reports or is fenced. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);

    /** A caller's "now" can be this far ahead of ledger time. Waiting for it lets consecutive exports omit no bid. */
    private static final Duration MAX_END_DELAY = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /**
     * What the leases must pass.
     *
     * @param reportSequences by lease id, the last report that was committed before the barrier. A later lease has only later bids
     * @param receiptsUntilMillis an offer with an earlier receipt is part of the export, even if it is sent after the barrier
     */
    private record Barrier(Map<Long, Long> reportSequences, long receiptsUntilMillis) {
        boolean isLagging(CellLease lease) {
            Long reportSequence = reportSequences.get(lease.getId());
            return reportSequence != null
                    && !lease.getStreams().isEmpty()
                    && (lease.getProgress().barrierSequence() <= reportSequence
                            || lease.getProgress().getReceiptsUntilMillis() < receiptsUntilMillis);
        }
    }

    private record LaggingLease(long leaseId, boolean isOpen) {}

    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final Duration leaseTtl;

    ReportWaiter(LedgerClient ledgerClient, Clock clock, Duration leaseTtl) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
        this.leaseTtl = leaseTtl;
    }

    /**
     * Returns once the ledger has charged the bids of an export that ends at {@code toMillis}, and otherwise throws a 503.
     * With {@code allowIncomplete}, it waits briefly for the open leases, and a timeout is no error.
     */
    void awaitReports(long toMillis, boolean allowIncomplete) {
        if (ledgerClient.readLedger(ledger -> isClosed(ledger, toMillis))) {
            return;
        }
        if (toMillis <= clock.getEpochMillis() + MAX_END_DELAY.toMillis()) {
            awaitLedgerTime(toMillis, allowIncomplete);
        }
        Barrier barrier = ledgerClient.readLedger(ledger -> new Barrier(
                ledger.getLeaseTable().getLeases().stream()
                        .collect(Collectors.toMap(
                                CellLease::getId, lease -> lease.getProgress().reportSequence())),
                Math.min(toMillis, ledger.getTimeMillis())));
        long startNanos = clock.getNanos();
        while (true) {
            List<LaggingLease> leases = ledgerClient.readLedger(ledger -> ledger.getLeaseTable().getLeases().stream()
                    .filter(lease -> barrier.isLagging(lease) && (lease.isOpen() || !allowIncomplete))
                    .map(lease -> new LaggingLease(lease.getId(), lease.isOpen()))
                    .toList());
            if (leases.isEmpty()) {
                return;
            }
            Duration timeout =
                    !allowIncomplete && leases.stream().allMatch(LaggingLease::isOpen) ? leaseTtl : RECOVERY_TIMEOUT;
            if (clock.getNanos() - startNanos > timeout.toNanos()) {
                if (allowIncomplete) {
                    return;
                }
                throw new HttpProblem(
                        503,
                        "leases %s can have bids that are not charged yet; start their nodes or write them off, request only closed days, or set allow_incomplete"
                                .formatted(leases.stream()
                                        .map(LaggingLease::leaseId)
                                        .toList()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** A pending restore has no lease to wait for, and refuses every export itself. */
    private static boolean isClosed(LedgerView ledger, long toMillis) {
        return ledger.getPendingRestore().isPending()
                || toMillis <= ledger.getDailySpend().closedDays().firstOpenDay() * DailyRow.DAY_MILLIS;
    }

    private void awaitLedgerTime(long toMillis, boolean allowIncomplete) {
        long deadlineNanos =
                clock.getNanos() + MAX_END_DELAY.plus(RECOVERY_TIMEOUT).toNanos();
        while (ledgerClient.readLedger(LedgerView::getTimeMillis) < toMillis) {
            if (clock.getNanos() - deadlineNanos > 0) {
                if (allowIncomplete) {
                    return;
                }
                throw new HttpProblem(
                        503,
                        "the committed ledger time has not reached to=%s; repeat the request, or set allow_incomplete"
                                .formatted(Instant.ofEpochMilli(toMillis)));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
