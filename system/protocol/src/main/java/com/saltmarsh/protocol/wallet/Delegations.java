package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.GrantSettlement;
import com.saltmarsh.protocol.message.DelegateMessage.ShareReport;
import com.saltmarsh.protocol.message.DelegateMessage.ShareUpdate;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of {@link GrantDelegate}: assigns cells to followers, and lends them shares. Lent money stays reserved
 * until the follower returns it, or a cell's committed report settles it. The loss of a follower needs no election: its
 * cells confirm that they accept nothing more from it. See journal/follower-grants.md.
 */
final class Delegations {
    private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(500);
    /** The leader keeps the rest of the wallet's part for the requests that one follower cannot fund. */
    private static final double LENT_SHARE = 0.8;
    /** A delegation's id has the term above these bits. */
    private static final int COUNTER_BITS = 32;

    private static final class Delegation {
        final long id;
        final Connection connection;
        /** The money that is reserved for this delegation. */
        final LongColumn reserved = new LongColumn();
        /** What the follower holds, as far as the leader knows. */
        final LongColumn share = new LongColumn();
        /** The cells that may accept its grants. */
        final List<CellSession> members = new ArrayList<>();

        Amounts changes = new Amounts();
        Amounts refusedPrices = new Amounts();
        /** The members that have adopted their assignment. */
        int adoptedCount;

        long lastContactNanos;

        Delegation(long id, Connection connection) {
            this.id = id;
            this.connection = connection;
        }
    }

    private final CommandPipeline pipeline;
    private final Allocator allocator;
    private final CellSessions sessions;
    private final Ticker ticker;
    private final IntSupplier minCellCount;
    private final Map<Connection, Delegation> running = new LinkedHashMap<>();
    private final Map<Long, Delegation> unsettled = new LinkedHashMap<>();
    private final List<CellLease> delegatedLeases = new ArrayList<>();
    private long lastId;
    private int delegateCount;

    Delegations(
            CommandPipeline pipeline,
            Allocator allocator,
            CellSessions sessions,
            Ticker ticker,
            IntSupplier minCellCount) {

        this.pipeline = pipeline;
        this.allocator = allocator;
        this.sessions = sessions;
        this.ticker = ticker;
        this.minCellCount = minCellCount;
        this.lastId = pipeline.getTerm() << COUNTER_BITS;
    }

    /** Returns the number of followers that answer grant requests, as of the latest tick. */
    int countDelegates() {
        return delegateCount;
    }

    boolean isRunning() {
        return !running.isEmpty();
    }

    void onHello(Connection connection, long term) {
        if (term == pipeline.getTerm() && !running.containsKey(connection)) {
            var delegation = new Delegation(++lastId, connection);
            delegation.lastContactNanos = ticker.getRunningNanos();
            running.put(connection, delegation);
            unsettled.put(delegation.id, delegation);
            connection.send(new ShareUpdate(delegation.id, new Amounts(), new Amounts()));
        }
    }

    /** Passes each granted price to {@code grantListener}, and each changed campaign to {@code changeListener}. */
    void onShareReport(
            Connection connection, ShareReport report, Amounts.Visitor grantListener, IntConsumer changeListener) {
        Delegation delegation = running.get(connection);
        if (delegation == null) {
            return;
        }
        delegation.lastContactNanos = ticker.getRunningNanos();
        report.granted().forEach((campaignIndex, micros) -> {
            changeShare(delegation, campaignIndex, -micros);
            grantListener.visit(campaignIndex, micros);
            changeListener.accept(campaignIndex);
        });
        report.returned().forEach((campaignIndex, micros) -> {
            changeShare(delegation, campaignIndex, -micros);
            changeReservation(delegation, campaignIndex, -micros);
            changeListener.accept(campaignIndex);
        });
    }

    private void changeShare(Delegation delegation, int campaignIndex, long micros) {
        delegation.share.add(campaignIndex, micros);
        allocator.lentMicros.add(campaignIndex, micros);
    }

    private void changeReservation(Delegation delegation, int campaignIndex, long micros) {
        delegation.reserved.add(campaignIndex, micros);
        allocator.reserveMoney(campaignIndex, micros);
    }

    void onClosed(Connection connection) {
        Delegation delegation = running.remove(connection);
        if (delegation != null) {
            delegation.share.forEachNonZero(
                    (campaignIndex, micros) -> allocator.lentMicros.add(campaignIndex, -micros));
            delegation.members.forEach(session -> assignCell(session, 0));
            connection.close();
        }
    }

    private static void assignCell(CellSession session, long delegationId) {
        session.assignment = new DelegateAssignment(session.leaseId, session.assignment.number() + 1, delegationId);
        session.send(session.assignment);
    }

    /** Follows each applied command that can fence a lease, before any other decision. */
    void holdBackFencedLeases() {
        for (CellLease lease : List.copyOf(delegatedLeases)) {
            if (lease.isOpen()) {
                continue;
            }
            delegatedLeases.remove(lease);
            allocator.holdBackGrants(lease);
            for (Delegation delegation : unsettled.values()) {
                if (delegation.members.removeIf(session -> session.leaseId == lease.getId())) {
                    onClosed(delegation.connection);
                }
            }
        }
    }

    /** Follows the commit of the report that {@code settlement} preceded. */
    void onReportCommitted(CellSession session, @Nullable GrantSettlement settlement, IntConsumer changeListener) {
        if (settlement != null && settlement.reportSequence() > session.settledReportSequence) {
            session.settledReportSequence = settlement.reportSequence();
            Delegation delegation = unsettled.get(settlement.delegationId());
            if (delegation != null && delegation.members.contains(session)) {
                settlement.received().forEach((campaignIndex, micros) -> {
                    changeReservation(
                            delegation, campaignIndex, -Math.clamp(micros, 0, delegation.reserved.get(campaignIndex)));
                    changeListener.accept(campaignIndex);
                });
            }
            if (settlement.term() == pipeline.getTerm()) {
                session.adoptedAssignmentNumber = settlement.assignmentNumber();
            }
        }
        if (session.adoptedAssignmentNumber != session.assignment.number()) {
            session.send(session.assignment);
        } else {
            unsettled.values().stream()
                    .filter(delegation -> delegation.id != session.assignment.delegationId())
                    .forEach(delegation -> delegation.members.remove(session));
        }
    }

    /** Call on every tick. Passes each campaign whose money it frees to {@code changeListener}. */
    void reviewDelegations(IntConsumer changeListener) {
        holdBackFencedLeases();
        for (Delegation delegation : List.copyOf(unsettled.values())) {
            if (ticker.hasElapsed(delegation.lastContactNanos, SILENCE_TIMEOUT)) {
                onClosed(delegation.connection);
            }
            if (!running.containsKey(delegation.connection) && delegation.members.isEmpty()) {
                unsettled.remove(delegation.id);
                delegation.reserved.forEachNonZero((campaignIndex, micros) -> {
                    allocator.reserveMoney(campaignIndex, -micros);
                    changeListener.accept(campaignIndex);
                });
            }
        }
        delegateCount = 0;
        for (Delegation delegation : running.values()) {
            delegation.adoptedCount = (int) delegation.members.stream()
                    .filter(session -> session.adoptedAssignmentNumber == session.assignment.number())
                    .count();
            delegateCount += Math.min(1, delegation.adoptedCount);
        }
        if (!running.isEmpty() && sessions.getAll().size() >= minCellCount.getAsInt()) {
            sessions.getAll().forEach(this::assignIfEligible);
        }
    }

    private void assignIfEligible(CellSession session) {
        CellLease lease = sessions.findGrantableLease(session);

        if (lease == null || lease.getGrantTerm() != pipeline.getTerm()) {
            return;
        }
        if (!session.isDelegationAppended) {
            session.isDelegationAppended = true;
            delegatedLeases.add(lease);
            pipeline.appendCommand(new LeaderCommand.DelegateGrants(session.leaseId), _ -> {});
        } else if (lease.isDelegated()
                && session.assignment.delegationId() == 0
                && session.adoptedAssignmentNumber == session.assignment.number()) {
            Delegation emptiest = running.values().stream()
                    .min(Comparator.comparingInt(delegation -> delegation.members.size()))
                    .orElseThrow();
            // The other cells wait for another follower.
            if (emptiest.members.size() < Math.ceilDiv(sessions.getAll().size(), Math.max(2, running.size()))) {
                emptiest.members.add(session);
                assignCell(session, emptiest.id);
            }
        }
    }

    /** Moves each follower's share toward its cells' part of {@code walletMicros}, the money that is kept for grants. */
    void resizeShares(int campaignIndex, long walletMicros, long priceMicros, long maxPriceMicros) {
        long totalMicros = Math.min(
                walletMicros, allocator.getGrantableMicros(campaignIndex) + allocator.lentMicros.get(campaignIndex));
        for (Delegation delegation : running.values()) {
            long targetMicros = (long) (LENT_SHARE
                    * totalMicros
                    * delegation.adoptedCount
                    / Math.max(1, sessions.getAll().size()));
            targetMicros = targetMicros < 2 * maxPriceMicros ? 0 : targetMicros - targetMicros % priceMicros;
            long shareMicros = delegation.share.get(campaignIndex);
            long additionMicros = Math.min(targetMicros - shareMicros, allocator.getGrantableMicros(campaignIndex));
            if (shareMicros > targetMicros + targetMicros / 8) {
                delegation.changes.add(campaignIndex, targetMicros - shareMicros);
            } else if (additionMicros >= Math.max(priceMicros, targetMicros / 8)) {
                delegation.changes.add(campaignIndex, additionMicros);
                changeShare(delegation, campaignIndex, additionMicros);
                changeReservation(delegation, campaignIndex, additionMicros);
            }
        }
    }

    /** Lets the followers refuse requests themselves. A follower that has not been told a price passes them on. */
    void announceRefusedPrice(int campaignIndex, long priceMicros) {
        for (Delegation delegation : running.values()) {
            // A delegation's members leave only after its end, so a follower that has one change gets all later ones.
            if (!delegation.members.isEmpty()) {
                delegation.refusedPrices.add(campaignIndex, priceMicros);
            }
        }
    }

    void sendUpdates() {
        for (Delegation delegation : running.values()) {
            if (!delegation.changes.isEmpty() || !delegation.refusedPrices.isEmpty()) {
                delegation.connection.send(
                        new ShareUpdate(delegation.id, delegation.changes, delegation.refusedPrices));
                delegation.refusedPrices = new Amounts();
                delegation.changes = new Amounts();
            }
        }
    }
}
