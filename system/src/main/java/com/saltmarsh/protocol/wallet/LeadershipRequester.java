package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.Message.ReplicaProbe;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Asks for the leadership when most gateways reach this follower and not the leader. Every gateway that reaches the
 * leader has an open lease, so each transfer raises the number of gateways served, and transfers cannot form a cycle.
 */
final class LeadershipRequester {
    /** Half a second of silence: longer than an election, and shorter than the default fence timeout. */
    private static final int MIN_ANSWERED_COUNT = 4;

    private static final Duration PROBE_VALIDITY = Duration.ofNanos(2 * Timeouts.HEARTBEAT_NANOS);

    /** Lets the gateways find a new leader and open their leases, before they are counted. */
    private static final Duration REQUEST_DELAY = Duration.ofMillis(500);

    private final ReplicatedLog log;
    private final Ticker ticker;

    /** The time of the last probe of each gateway that reaches this replica and not the leader. */
    private final Map<Long, Long> probeNanosByIncarnation = new HashMap<>();

    private long followedTerm;
    private long delayStartNanos;

    LeadershipRequester(ReplicatedLog log, Ticker ticker) {
        this.log = log;
        this.ticker = ticker;
    }

    void observeTerm() {
        long term = log.getFollowedTerm();
        if (term != followedTerm) {
            followedTerm = term;
            delayStartNanos = ticker.getRunningNanos();
        }
    }

    void onProbe(ReplicaProbe probe, Ledger ledger) {
        probeNanosByIncarnation.values().removeIf(probeNanos -> ticker.hasElapsed(probeNanos, PROBE_VALIDITY));
        if (probe.answeredCount() < MIN_ANSWERED_COUNT) {
            return;
        }
        probeNanosByIncarnation.put(probe.incarnation(), ticker.getRunningNanos());
        if (followedTerm != 0 && ticker.hasElapsed(delayStartNanos, REQUEST_DELAY) && hasMostGateways(ledger)) {
            delayStartNanos = ticker.getRunningNanos();
            log.requestLeadership(followedTerm);
        }
    }

    private boolean hasMostGateways(Ledger ledger) {
        long otherGatewayCount = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .filter(lease -> !probeNanosByIncarnation.containsKey(
                        lease.getTerms().gateway().incarnation()))
                .count();
        // During a restore no gateway gets a lease, from any leader.
        return probeNanosByIncarnation.size() > otherGatewayCount
                && !ledger.getPendingRestore().isPending();
    }
}
