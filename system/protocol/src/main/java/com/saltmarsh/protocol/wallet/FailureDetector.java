package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Decides when to fence a cell lease, and asks for the evidence that settles a fenced one. */
final class FailureDetector {
    private static final long LOG_REQUEST_INTERVAL_NANOS = 2_000_000_000;

    /** A standalone bidder knows more outcomes than its witnesses, so it gets this long to close its stream itself. */
    private static final Duration WITNESS_DELAY = Duration.ofMillis(300);

    /** After a partition, a node needs up to this long for TCP's next retransmission, or for a new connection. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(2);

    private final Ledger ledger;
    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final CellSessions sessions;
    private final BidderService bidders;
    private final Ticker ticker;
    private final Timeouts timeouts;

    /** The latest time at which no cell was reporting. */
    private long lastOutageNanos = -RECONNECT_TIMEOUT.toNanos();

    FailureDetector(
            Ledger ledger,
            CommandPipeline pipeline,
            CellSessions sessions,
            BidderService bidders,
            Ticker ticker,
            Timeouts timeouts) {
        this.ledger = ledger;
        this.leases = ledger.getLeaseTable();
        this.pipeline = pipeline;
        this.sessions = sessions;
        this.bidders = bidders;
        this.ticker = ticker;
        this.timeouts = timeouts;
    }

    void checkLeases() {
        if (isEveryCellSilent()) {
            lastOutageNanos = ticker.getRunningNanos();
        }
        for (CellSession session : sessions.getAll()) {
            CellLease lease = leases.findLease(session.leaseId);
            if (lease != null && lease.isOpen()) {
                session.lastOpenNanos = ticker.getRunningNanos();
                if (!session.fenceAppended && shouldFence(session, lease)) {
                    session.fenceAppended = true;
                    sessions.flapDamper.recordFence(session.terms.gateway());
                    pipeline.appendCommand(new LeaderCommand.FenceLease(lease.getId()), _ -> {});
                }
            } else if (lease != null) {
                recoverLease(session, lease);
            }
        }
    }

    private boolean shouldFence(CellSession session, CellLease lease) {
        return sessions.isSilent(session, timeouts.fenceTimeout())
                && (lease.getTerms().durability() == LeaseTerms.Durability.QUORUM
                        || sessions.isSilent(session, timeouts.leaseTtl())
                        || bidders.haveLostGateway(lease)
                        || isGatewayAtFault(session, lease));
    }

    /** If the fault is the wallet's, fences would only add load, and interrupt cells that are about to reconnect. */
    private boolean isGatewayAtFault(CellSession session, CellLease lease) {
        return ticker.hasElapsed(lastOutageNanos, RECONNECT_TIMEOUT)
                && (areMostOtherCellsReporting(session)
                        || (sessions.isSilent(session, timeouts.fenceTimeout().plus(RECONNECT_TIMEOUT))
                                && bidders.areMostReachable(lease)));
    }

    /** A single silent cell says nothing about the wallet, unless its bidders are silent too. */
    private boolean isEveryCellSilent() {
        List<CellLease> silentLeases = new ArrayList<>();
        for (CellSession session : sessions.getAll()) {
            CellLease lease = sessions.findGrantableLease(session);
            if (lease != null) {
                if (isReporting(session)) {
                    return false;
                }
                silentLeases.add(lease);
            }
        }
        return silentLeases.size() > 1 || !silentLeases.stream().allMatch(bidders::areMostReachable);
    }

    /** A cell that fell silent together with another, only a report later, does not count. */
    private boolean isReporting(CellSession session) {
        return !sessions.isSilent(session, timeouts.fenceTimeout().dividedBy(2));
    }

    private boolean areMostOtherCellsReporting(CellSession silentSession) {
        int majority = 0;
        for (CellSession session : sessions.getAll()) {
            if (!session.equals(silentSession) && sessions.findGrantableLease(session) != null) {
                majority += isReporting(session) ? 1 : -1;
            }
        }
        return majority > 0;
    }

    private void recoverLease(CellSession session, CellLease lease) {
        lease.getStreams().forEach(bidders::requestRecovery);
        lease.getStreams().stream()
                .filter(stream ->
                        stream.getBidder().isEmbedded() || ticker.hasElapsed(session.lastOpenNanos, WITNESS_DELAY))
                .forEach(bidders::requestWitnessReports);
        if (lease.getState() == LeaseState.FENCED
                && !session.inDoubtAppended
                && ticker.hasElapsed(session.lastOpenNanos, timeouts.streamTimeout())) {
            session.inDoubtAppended = true;
            pipeline.appendCommand(new LeaderCommand.MarkInDoubt(lease.getId()), _ -> {});
        }
        if (!lease.isExpired()
                && !session.expiryAppended
                && ticker.hasElapsed(session.lastOpenNanos, timeouts.leaseTtl())) {
            session.expiryAppended = true;
            pipeline.appendCommand(new LeaderCommand.MarkExpired(lease.getId()), _ -> {});
        }
        // The log is the weaker evidence, so it is used only when no remaining bidder, and no quorum of witnesses, can
        // report.
        if (ticker.getRunningNanos() < session.nextLogRequestNanos
                || !lease.getStreams().stream().allMatch(bidders::isBidderPresumedDead)
                || lease.getStreams().stream().anyMatch(bidders::hasReachableWitnesses)) {
            return;
        }
        NodeInfo gateway = lease.getTerms().gateway();
        for (CellSession successor : sessions.getAll()) {
            NodeInfo candidate = successor.terms.gateway();
            if (successor.connection != null
                    && !successor.backupStores.isEmpty()
                    && candidate.name().equals(gateway.name())
                    && successor.leaseId != lease.getId()) {
                successor.send(new LogRequest(
                        lease.getId(),
                        lease.getProgress().replayPosition(),
                        0,
                        lease.getProgress().backupPosition(),
                        List.copyOf(ledger.getNodes())));
                session.nextLogRequestNanos = ticker.getRunningNanos() + LOG_REQUEST_INTERVAL_NANOS;
            }
        }
    }
}
