package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.Message.LatencyProbe;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds that most gateways have long reached this follower in time for a grant, and not the leader. The load may make any leader slow, so each
 * change of leader that soon follows another doubles the time for which the next one is kept.
 */
final class SlowLeaderDetector {

    private static final Duration MIN_HOLD_TIME = Duration.ofSeconds(5);
    private static final Duration MAX_HOLD_TIME = Duration.ofMinutes(10);
    /** A term that lasts this many hold times resets the hold time. */
    private static final int STABLE_TERM_FACTOR = 4;

    private record Vote(boolean isFaster, long receivedNanos) {}

    private final Ticker ticker;
    private final Map<Connection, Vote> votes = new HashMap<>();
    private Duration holdTime = MIN_HOLD_TIME;
    private long term;
    private long termStartNanos;

    SlowLeaderDetector(Ticker ticker) {
        this.ticker = ticker;
    }

    void onProbe(Connection connection, LatencyProbe probe) {
        votes.put(connection, new Vote(probe.isFasterThanLeader(), ticker.getRunningNanos()));
    }

    private void startTerm(long newTerm) {
        boolean wasStable = term == 0 || ticker.hasElapsed(termStartNanos, holdTime.multipliedBy(STABLE_TERM_FACTOR));
        // The terms in between include any in which this replica led.
        long doubledNanos = holdTime.toNanos() << Math.clamp(newTerm - term, 0, 8);
        holdTime = wasStable ? MIN_HOLD_TIME : Duration.ofNanos(Math.min(doubledNanos, MAX_HOLD_TIME.toNanos()));
        term = newTerm;
        termStartNanos = ticker.getRunningNanos();
    }

    /** Call on every tick. A replica that lacks the probes of a gateway with an open lease is no better leader. */
    boolean detectSlowLeader(long followedTerm, Ledger ledger) {
        if (followedTerm != 0 && followedTerm != term) {
            startTerm(followedTerm);
        }
        long gatewayCount = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .count();
        votes.values().removeIf(vote -> ticker.hasElapsed(vote.receivedNanos(), LatencyProbe.INTERVAL.multipliedBy(2)));
        return votes.size() >= gatewayCount
                && 2 * votes.values().stream().filter(Vote::isFaster).count() > votes.size()
                && ticker.hasElapsed(termStartNanos, holdTime);
    }
}
