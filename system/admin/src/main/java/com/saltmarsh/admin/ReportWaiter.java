package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Waits for the reports that one export needs, and relies on no single wall clock. A cell takes each timestamp after the
 * commit of the previous one, so the second new timestamp of a lease covers every bid that preceded the export.
 * The third also covers the offers that were in flight: see {@link CellProgress#receiptsUntilMillis}.
 */
final class ReportWaiter {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int REQUIRED_CHANGE_COUNT = 2;
    private static final int DECIDED_CHANGE_COUNT = REQUIRED_CHANGE_COUNT + 1;

    /**
     * @param startMillis the time up to which the export has the bids of all other leases
     * @param laggingLeases by the id of each lease that can have uncharged bids, a time that follows all of them
     */
    record Result(long startMillis, Map<Long, Long> laggingLeases) {}

    /**
     * @param changeCount how often the gateway's time has increased since the export started
     * @param provenMillis a timestamp that a later report has confirmed, whatever the gateway's clock says; 0 if there is none
     * @param candidateMillis the last timestamp before the latest increase, which the next increase confirms; 0 if there is none
     */
    private record Observation(CellProgress progress, int changeCount, long provenMillis, long candidateMillis) {}

    private record LaggingLease(long leaseId, boolean isOpen, long endMillis) {}

    private record Sample(List<LaggingLease> leases, boolean isEndPending) {}

    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final Duration leaseTtl;
    private final long toMillis;
    private final Map<Long, Observation> observations = new HashMap<>();

    private long startMillis;

    ReportWaiter(LedgerClient ledgerClient, Clock clock, Duration leaseTtl, long toMillis) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
        this.leaseTtl = leaseTtl;
        this.toMillis = toMillis;
    }

    /**
     * Waits until the leases have reported their bids before {@link #toMillis}, or before this call if that is earlier. If
     * {@link #toMillis} is too far ahead for a clock error, or with {@code allowIncomplete}, it waits only for open leases, and a timeout is no error.
     */
    Result awaitReports(boolean allowIncomplete) {
        long nowMillis = clock.getEpochMillis();
        startMillis = ledgerClient.readLedger(ledger -> {
            ledger.getLeaseTable().getLeases().forEach(lease -> observeLease(lease, false));
            return computeStartMillis(ledger, nowMillis);
        });
        boolean isPastPeriod = toMillis <= startMillis;
        // Silent leases do not show how far this replica's clock is behind.
        boolean isRequired = toMillis <= startMillis + SpendReport.MAX_AGE_MILLIS && !allowIncomplete;
        long deadlineNanos = clock.getNanos() + REPORT_TIMEOUT.toNanos();
        while (true) {
            Sample sample = ledgerClient.readLedger(ledger ->
                    new Sample(findLaggingLeases(ledger, isPastPeriod), isPastPeriod && isEndPending(ledger)));
            List<LaggingLease> leases = sample.leases();
            boolean isTimedOut = clock.getNanos() - deadlineNanos > 0;
            boolean isWaiting =
                    sample.isEndPending() || leases.stream().anyMatch(lease -> isRequired || lease.isOpen());
            if (!isWaiting || (isTimedOut && (!isRequired || leases.isEmpty()))) {
                return new Result(
                        startMillis,
                        leases.stream().collect(Collectors.toMap(LaggingLease::leaseId, LaggingLease::endMillis)));
            }
            if (isTimedOut) {
                throw new HttpProblem(
                        503,
                        "leases %s can have bids before to=%s that are not charged yet; start their nodes or write them off, or set allow_incomplete"
                                .formatted(
                                        leases.stream()
                                                .map(LaggingLease::leaseId)
                                                .toList(),
                                        Instant.ofEpochMilli(toMillis)));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /**
     * Returns the present time, or {@link #toMillis} if that may have passed on the caller's clock. This replica's clock can be
     * behind the leader's, whose last time the leases have.
     */
    private long computeStartMillis(Ledger ledger, long nowMillis) {
        long leaderMillis = ledger.getLeaseTable().getLeases().stream()
                .mapToLong(lease -> lease.getProgress().asOfMillis() + 1)
                .reduce(nowMillis, Math::max);
        return toMillis <= leaderMillis + SpendReport.MAX_AGE_MILLIS ? Math.max(toMillis, nowMillis) : leaderMillis;
    }

    /** Returns whether a stream that opens later could still get a receipt before {@link #toMillis}. */
    private boolean isEndPending(Ledger ledger) {
        return ledger.getLeaseTable().getLeases().stream()
                        .filter(CellLease::isOpen)
                        .mapToLong(lease -> lease.getProgress().asOfMillis())
                        .min()
                        .orElseGet(clock::getEpochMillis)
                < toMillis;
    }

    private List<LaggingLease> findLaggingLeases(Ledger ledger, boolean isPastPeriod) {
        ledger.getLeaseTable().getLeases().forEach(lease -> observeLease(lease, !isPastPeriod));
        return ledger.getLeaseTable().getLeases().stream()
                .filter(lease -> !lease.getStreams().isEmpty() && isLagging(lease, isPastPeriod))
                .map(lease -> new LaggingLease(lease.getId(), lease.isOpen(), computeEndMillis(lease)))
                .toList();
    }

    private boolean isLagging(CellLease lease, boolean isPastPeriod) {
        Observation observation = Objects.requireNonNull(observations.get(lease.getId()));
        long reportedMillis = Math.max(lease.getProgress().getReceiptsUntilMillis(), observation.provenMillis());
        return reportedMillis < Math.min(toMillis, startMillis)
                || (!isPastPeriod && observation.changeCount() < DECIDED_CHANGE_COUNT);
    }

    private void observeLease(CellLease lease, boolean canRaiseStart) {
        CellProgress progress = lease.getProgress();
        Observation previous = observations.getOrDefault(lease.getId(), new Observation(progress, 0, 0, 0));
        boolean hasIncreased =
                progress.receiptsUntilMillis() > previous.progress().receiptsUntilMillis();
        int changeCount = previous.changeCount() + (hasIncreased ? 1 : 0);
        // After an increase, no offer with a receipt before the previous increase is in flight.
        long provenMillis = hasIncreased && changeCount >= REQUIRED_CHANGE_COUNT
                ? Math.min(previous.candidateMillis(), previous.progress().asOfMillis())
                : previous.provenMillis();
        long candidateMillis = hasIncreased ? previous.progress().asOfMillis() : previous.candidateMillis();
        observations.put(lease.getId(), new Observation(progress, changeCount, provenMillis, candidateMillis));
        if (canRaiseStart && hasIncreased && changeCount == REQUIRED_CHANGE_COUNT) {
            // An offer that is still in flight can have an earlier receipt. The second term limits the wait for a
            // gateway that is ahead.
            startMillis = Math.max(
                    startMillis,
                    Math.min(
                            progress.receiptsUntilMillis(),
                            progress.asOfMillis() + CellProgress.MAX_BARRIER_DELAY_MILLIS));
        }
    }

    /** This replica's clock can be behind, but a cell stops bidding one lease TTL after its last report. */
    private long computeEndMillis(CellLease lease) {
        long reportMillis =
                Math.max(lease.getMinReceiptMillis(), lease.getProgress().receiptsUntilMillis());
        return Math.max(startMillis, reportMillis + SpendReport.MAX_AGE_MILLIS + leaseTtl.toMillis());
    }
}
