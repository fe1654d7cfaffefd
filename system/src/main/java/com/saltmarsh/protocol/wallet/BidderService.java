package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.CrashedBidders;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The leader's end of the conversation with bidders: liveness, stream assignment and recovery reports. */
final class BidderService {
    private static final Duration REBALANCE_INTERVAL = Duration.ofMillis(50);

    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final ReportGate gate;
    private final CellSessions cells;
    private final Ticker ticker;
    private final Timeouts timeouts;
    private final Map<Long, BidderSession> byIncarnation = new LinkedHashMap<>();
    private final Map<Connection, BidderSession> byConnection = new HashMap<>();

    /** When each incarnation was reported as crashed. After one lease TTL, its silence has the same effect. */
    private final Map<Long, Long> crashReportNanos = new HashMap<>();

    private long lastRebalanceNanos;
    private int rebalanceCount;

    BidderService(
            LeaseTable leases,
            CommandPipeline pipeline,
            ReportGate gate,
            CellSessions cells,
            Ticker ticker,
            Timeouts timeouts) {
        this.leases = leases;
        this.pipeline = pipeline;
        this.gate = gate;
        this.cells = cells;
        this.ticker = ticker;
        this.timeouts = timeouts;
    }

    void onStatus(Connection connection, BidderStatus status) {
        BidderSession session =
                byIncarnation.computeIfAbsent(status.bidder().incarnation(), _ -> new BidderSession(status));
        if (!connection.equals(session.connection)) {
            if (session.connection != null) {
                session.connection.close();
                onClosed(session.connection);
            }
            session.connection = connection;
            session.assignedStreamId = 0;
            session.moving = false;
            session.requestedRecoveries.clear();
            session.recoveryParts = new PartSequencer();
            byConnection.put(connection, session);
        }
        if (status.activeStreamId() > session.status.activeStreamId()) {
            session.moving = false; // The bidder took an assignment that was sent before it was asked to move.
        }
        session.status = status;
        session.lastContactNanos = ticker.getRunningNanos();
        status.endedStreamIds().forEach(streamId -> settleIfClosed(session, streamId));
        LedgerStream activeStream = leases.findOpenStream(status.activeStreamId());
        if (activeStream != null && !session.moving) {
            session.leaseId = activeStream.getLease().getId();
        } else if (status.activeStreamId() != 0) {
            settleIfClosed(session, status.activeStreamId());
        }
    }

    private void settleIfClosed(BidderSession session, long streamId) {
        ClosedStream closedStream = leases.findClosedStream(streamId);
        if (closedStream != null && !closedStream.replicated()) {
            session.requestRecovery(streamId);
        } else if (leases.findOpenStream(streamId) == null) {
            session.requestedRecoveries.remove(streamId);
            session.send(new StreamRelease(streamId));
        }
    }

    void onRecoveryReport(Connection connection, RecoveryReport report) {
        BidderSession session = byConnection.get(connection);
        long streamId = report.streamId();
        if (session == null || !session.recoveryParts.isContiguous(streamId, report.part())) {
            return; // It answers the leader of an earlier term.
        }
        PartSequencer parts = session.recoveryParts;
        gate.appendIfValid(new LeaderCommand.RecoverStream(report), session.getNode(), result -> {
            parts.onResult(
                    streamId,
                    report.part(),
                    report.receipts().size(),
                    result,
                    firstIndex -> connection.send(new RecoveryRequest(streamId, firstIndex)));
            settleIfClosed(session, streamId);
        });
    }

    void onCrashedBidders(CrashedBidders crashed) {
        crashed.incarnations().forEach(incarnation -> crashReportNanos.put(incarnation, ticker.getRunningNanos()));
    }

    void onClosed(Connection connection) {
        BidderSession session = byConnection.remove(connection);
        if (session != null) {
            session.connection = null;
        }
    }

    void requestRecovery(LedgerStream stream) {
        BidderSession session = byIncarnation.get(stream.getBidder().incarnation());
        if (session != null) {
            session.requestRecovery(stream.getId());
        }
    }

    /** Returns whether the wallet could not get a recovery report for the stream now. */
    boolean isIsolated(LedgerStream stream) {
        return isSilent(stream, timeouts.streamTimeout());
    }

    /** Returns whether the stream's bidder has crashed, has a successor, or has been silent for a whole lease. */
    boolean isGone(LedgerStream stream) {
        NodeInfo bidder = stream.getBidder();
        BidderSession session = byIncarnation.get(bidder.incarnation());
        boolean isDisconnected = session == null || session.connection == null;
        // A copy of a running bidder's data directory also yields a crash report, so a bidder in contact overrules it.
        boolean hasCrashed = crashReportNanos.containsKey(bidder.incarnation())
                && (isDisconnected || isSilent(stream, timeouts.streamTimeout()));
        return isSilent(stream, timeouts.leaseTtl())
                || hasCrashed
                || (isDisconnected
                        && byConnection.values().stream()
                                .anyMatch(other -> other.getNode().name().equals(bidder.name())));
    }

    /** Returns whether most of the reachable bidders of a cell have ended their streams. */
    boolean haveLostGateway(CellLease lease) {
        int majority = 0;
        for (LedgerStream stream : lease.getStreams()) {
            BidderSession session = byIncarnation.get(stream.getBidder().incarnation());
            if (session != null && !isIsolated(stream)) {
                majority += session.status.activeStreamId() == stream.getId() ? -1 : 1;
            }
        }
        return majority > 0 || lease.getStreams().isEmpty();
    }

    private boolean isSilent(LedgerStream stream, Duration duration) {
        BidderSession session = byIncarnation.get(stream.getBidder().incarnation());
        return ticker.hasElapsed(session == null ? 0 : session.lastContactNanos, duration);
    }

    void assignBidders() {
        if (!ticker.hasElapsed(lastRebalanceNanos, REBALANCE_INTERVAL)) {
            return;
        }
        lastRebalanceNanos = ticker.getRunningNanos();
        byIncarnation
                .values()
                .removeIf(session ->
                        session.connection == null && ticker.hasElapsed(session.lastContactNanos, timeouts.leaseTtl()));
        crashReportNanos.values().removeIf(reportNanos -> ticker.hasElapsed(reportNanos, timeouts.leaseTtl()));
        List<CellSession> servingCells = cells.listServingSessions();
        if (servingCells.isEmpty()) {
            return;
        }
        List<BidderSession> liveBidders = byIncarnation.values().stream()
                .filter(session -> session.connection != null
                        && session.status.phase() != BidderPhase.DRAINING
                        && session.status.phase() != BidderPhase.WARMING_UP
                        && !ticker.hasElapsed(session.lastContactNanos, timeouts.streamTimeout()))
                .toList();
        var placement = new Placement(servingCells, liveBidders);
        for (BidderSession session : liveBidders) {
            if (session.needsAssignment()) {
                openStream(session, placement.placeBidder(session));
            }
        }
        // A new leader first waits until every live node has had time to make contact.
        if (ticker.hasElapsed(0, timeouts.streamTimeout())) {
            placement.rebalanceCells(rebalanceCount++);
        }
    }

    private void openStream(BidderSession session, CellSession cell) {
        session.assignmentUncommitted = true;
        pipeline.appendCommand(new LeaderCommand.OpenStream(cell.leaseId, session.getNode()), result -> {
            session.assignmentUncommitted = false;
            if (result instanceof CommandResult.Opened(long streamId)) {
                session.assignedStreamId = streamId;
                session.send(new StreamAssignment(
                        cell.leaseId, streamId, cell.terms.gateway().peerAddress()));
            }
        });
    }
}
