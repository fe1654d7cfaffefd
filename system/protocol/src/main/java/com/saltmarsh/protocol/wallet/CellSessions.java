package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.model.LeaseTerms;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The leader's sessions: one for each lease that is not closed, or whose gateway has yet to learn that it is. */
final class CellSessions {
    private static final Duration RESPONSIVE_WINDOW = Duration.ofNanos(5 * Timeouts.HEARTBEAT_NANOS);

    /** Several of a gateway's intervals between requests, which a slow disk prolongs. */
    private static final Duration WITHDRAWAL_WINDOW = Duration.ofSeconds(2);

    final FlapDamper flapDamper;

    private final LeaseTable leases;
    private final Ticker ticker;
    private final Map<Long, CellSession> byLeaseId = new TreeMap<>();
    private final Map<Connection, CellSession> byConnection = new HashMap<>();

    CellSessions(LeaseTable leases, Ticker ticker) {
        this.leases = leases;
        this.ticker = ticker;
        this.flapDamper = new FlapDamper(ticker);
        leases.getLeases()
                .forEach(lease -> byLeaseId.put(lease.getId(), new CellSession(lease.getId(), lease.getTerms())));
    }

    Collection<CellSession> getAll() {
        return byLeaseId.values();
    }

    @Nullable
    CellSession findSession(Connection connection) {
        return byConnection.get(connection);
    }

    @Nullable
    CellSession findSession(long leaseId) {
        return byLeaseId.get(leaseId);
    }

    CellSession getOrCreateSession(long leaseId, LeaseTerms terms) {
        return byLeaseId.computeIfAbsent(leaseId, _ -> {
            var session = new CellSession(leaseId, terms);
            recordContact(session);
            return session;
        });
    }

    void attachConnection(CellSession session, Connection connection) {
        detachConnection(connection);
        if (session.connection != null) {
            // Either connection can be the stale one. A gateway that loses its live one connects again.
            session.connection.close();
            detachConnection(session.connection);
        }
        session.connection = connection;
        session.logParts = new PartSequencer();
        session.backupStores = List.of();
        byConnection.put(connection, session);
    }

    void detachConnection(Connection connection) {
        CellSession session = byConnection.remove(connection);
        if (session != null) {
            session.connection = null;
        }
    }

    void recordContact(CellSession session) {
        session.lastContactNanos = ticker.getRunningNanos();
    }

    boolean isSilent(CellSession session, Duration duration) {
        return session.uncommittedReportCount == 0 && ticker.hasElapsed(session.lastContactNanos, duration);
    }

    /** Returns the lease if the leader may still grant to it. That ends when a fence is appended, not committed. */
    @Nullable
    CellLease findGrantableLease(CellSession session) {
        return session.fenceAppended ? null : leases.findOpenLease(session.leaseId);
    }

    /** Records that {@code session} misses its deadlines or cannot bid, and returns whether as many cells can take its traffic as do so. */
    boolean tryPermitWithdrawal(CellSession session) {
        session.withdrawalRequestNanos = ticker.getRunningNanos();
        int balance = 0;
        for (CellSession live : listLiveSessions()) {
            if (live.withdrawalRequestNanos != null
                    && !ticker.hasElapsed(live.withdrawalRequestNanos, WITHDRAWAL_WINDOW)) {
                balance--;
            } else if (live.phase == CellPhase.SERVING
                    && !Objects.requireNonNull(findGrantableLease(live))
                            .getStreams()
                            .isEmpty()) {
                balance++;
            }
        }
        return balance >= 0;
    }

    /** Returns the cells that can take a bidder, in lease order. */
    List<CellSession> listServingSessions() {
        return flapDamper.filterCells(listLiveSessions().stream()
                .filter(session -> session.phase == CellPhase.SERVING)
                .toList());
    }

    /** Returns the cells that can store a backup, in lease order. */
    List<CellSession> listLiveSessions() {
        return getAll().stream()
                .filter(session -> (session.phase == CellPhase.SERVING || session.phase == CellPhase.WARMING_UP)
                        && findGrantableLease(session) != null
                        && isResponsive(session))
                .toList();
    }

    boolean isResponsive(CellSession session) {
        return session.connection != null && !isSilent(session, RESPONSIVE_WINDOW);
    }

    void removeClosedSessions() {
        getAll().removeIf(session -> session.connection == null && leases.findLease(session.leaseId) == null);
    }
}
