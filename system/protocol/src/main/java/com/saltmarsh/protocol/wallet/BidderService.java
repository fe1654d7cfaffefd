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
import com.saltmarsh.protocol.ledger.Topology;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.CrashedBidders;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.message.WitnessMessage.StopCopy;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessRequest;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's end of the conversation with bidders: liveness, stream assignment and recovery reports. */
final class BidderService {
    private static final Duration REBALANCE_INTERVAL = Duration.ofMillis(50);

    private static final Duration LEADER_TRANSFER_TIMEOUT = Duration.ofMillis(250);
    /** Each compares every cell, and appends an entry. */
    private static final int MAX_ASSIGNMENTS_PER_ROUND = 256;

    private static final Duration SWAP_PASS_TIMEOUT = Duration.ofSeconds(1);

    private record Layout(List<CellSession> servingCells, long lastId, int openStreamCount) {}

    private final LeaseTable leases;
    private final Topology topology;
    private final CommandPipeline pipeline;
    private final ReportGate gate;
    private final CellSessions cells;
    private final Ticker ticker;
    private final Timeouts timeouts;
    private final Duration isolationTimeout;
    private final Map<Long, BidderSession> byIncarnation = new LinkedHashMap<>();
    private final Map<Connection, BidderSession> byConnection = new HashMap<>();

    /** When each incarnation was reported as crashed. After one lease TTL, its silence has the same effect. */
    private final Map<Long, Long> crashReportNanos = new HashMap<>();

    private @Nullable Layout lastLayout;
    private long lastChangeNanos;
    private long lastRebalanceNanos;
    private int rebalanceCount;

    BidderService(
            LeaseTable leases,
            Topology topology,
            CommandPipeline pipeline,
            ReportGate gate,
            CellSessions cells,
            Ticker ticker,
            Timeouts timeouts) {
        this.leases = leases;
        this.topology = topology;
        this.pipeline = pipeline;
        this.gate = gate;
        this.cells = cells;
        this.ticker = ticker;
        this.timeouts = timeouts;
        this.isolationTimeout = timeouts.streamTimeout().plus(LEADER_TRANSFER_TIMEOUT);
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
        session.isSteady = status.isSteady() && session.requestedRecoveries.isEmpty();
        lastChangeNanos = ticker.getRunningNanos();
        status.endedStreamIds().forEach(streamId -> settleIfClosed(session, streamId));
        status.witnessedStreamIds().forEach(streamId -> settleCopy(session, streamId));
        LedgerStream activeStream = leases.findOpenStream(status.activeStreamId());
        if (activeStream != null && !session.moving) {
            session.leaseId = activeStream.getLease().getId();
        } else if (status.activeStreamId() != 0) {
            settleIfClosed(session, status.activeStreamId());
        }
        updateRegistration(session);
    }

    /** An operator's removal must not lower the floor for bidders that are running. */
    void onTopologyReduced() {
        lastChangeNanos = ticker.getRunningNanos();
        byIncarnation.values().stream()
                .filter(session -> session.connection != null && !isSilent(session, timeouts.streamTimeout()))
                .forEach(this::updateRegistration);
    }

    /** A drain lowers the floor at its start, while the bidder still serves and witnesses. */
    private void updateRegistration(BidderSession session) {
        if (session.status.phase() == BidderPhase.DRAINING) {
            if (!session.isDeregistered) {
                session.isDeregistered = true;
                pipeline.appendCommand(new LeaderCommand.DeregisterBidder(session.getNode()), _ -> {});
            }
        } else if (session.status.activeStreamId() != 0 && !topology.hasBidder(session.getNode())) {
            pipeline.appendCommand(new LeaderCommand.RegisterBidder(session.getNode()), _ -> {});
        }
    }

    private void settleIfClosed(BidderSession session, long streamId) {
        ClosedStream closedStream = leases.findClosedStream(streamId);
        if (closedStream != null && !closedStream.replicated()) {
            session.requestRecovery(streamId);
        } else if (isClosed(streamId)) {
            session.requestedRecoveries.remove(streamId);
            session.send(new StreamRelease(streamId));
        }
    }

    /** A gateway can tell a bidder of a successor stream that this leader, if it is deposed, has never heard of. */
    private boolean isClosed(long streamId) {
        return streamId <= leases.getLastId() && leases.findOpenStream(streamId) == null;
    }

    /** After a write-off or a close by the log, the witnesses may hold the last or only other copy of a receipt. */
    private void settleCopy(BidderSession session, long streamId) {
        LedgerStream stream = leases.findOpenStream(streamId);
        ClosedStream closedStream = leases.findStreamClosedWithoutOffers(streamId);
        if (closedStream != null && !closedStream.replicated()) {
            session.requestOnce(streamId, new WitnessRequest(closedStream.leaseId(), streamId, 0));
        } else if (stream == null
                ? isClosed(streamId)
                : !stream.getWitnesses().isAwaited(session.getNode().incarnation())) {
            releaseCopy(session, streamId);
        }
    }

    private static void releaseCopy(BidderSession session, long streamId) {
        session.requestedRecoveries.remove(streamId);
        session.send(new StopCopy(streamId));
    }

    void onWitnessReport(Connection connection, WitnessReport report) {
        BidderSession session = byConnection.get(connection);
        RecoveryReport offers = report.offers();
        long streamId = offers.streamId();
        if (session == null || !session.recoveryParts.isContiguous(streamId, offers.part())) {
            return;
        }
        LedgerStream stream = leases.findOpenStream(streamId);
        ClosedStream closedStream = leases.findStreamClosedWithoutOffers(streamId);
        if (stream != null) {
            appendWitnessReport(session, connection, stream.getLease().getId(), report);
        } else if (closedStream != null) {
            appendWitnessReport(session, connection, closedStream.leaseId(), report);
        }
    }

    private void appendWitnessReport(BidderSession session, Connection connection, long leaseId, WitnessReport report) {
        RecoveryReport offers = report.offers();
        long streamId = offers.streamId();
        PartSequencer parts = session.recoveryParts;
        gate.appendIfValid(new LeaderCommand.RecoverFromWitness(report), session.getNode(), result -> {
            parts.onResult(
                    streamId,
                    offers.part(),
                    offers.receipts().size(),
                    result,
                    firstIndex -> connection.send(new WitnessRequest(leaseId, streamId, firstIndex)));
            if (offers.part().isLast() && result instanceof CommandResult.Applied) {
                releaseCopy(session, streamId);
            }
        });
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
            session.expectMessage(ticker.getRunningNanos());
            session.connection = null;
            lastChangeNanos = ticker.getRunningNanos();
        }
    }

    void requestRecovery(LedgerStream stream) {
        BidderSession session = byIncarnation.get(stream.getBidder().incarnation());
        if (session != null) {
            session.expectMessage(ticker.getRunningNanos());
            session.requestRecovery(stream.getId());
        }
    }

    void requestWitnessReports(LedgerStream stream) {
        for (NodeInfo witness : stream.getWitnesses().listAwaited()) {
            BidderSession session = byIncarnation.get(witness.incarnation());
            if (session != null) {
                session.expectMessage(ticker.getRunningNanos());
                session.requestOnce(
                        stream.getId(), new WitnessRequest(stream.getLease().getId(), stream.getId(), 0));
            }
        }
    }

    /** Returns whether the witnesses that have reported, and those that are in contact, can close the stream. */
    boolean hasReachableWitnesses(LedgerStream stream) {
        return stream.getWitnesses()
                .canClose(stream.getWitnesses().listAwaited().stream()
                        .map(witness -> byIncarnation.get(witness.incarnation()))
                        .filter(session -> session != null
                                && session.connection != null
                                && !isSilent(session, timeouts.streamTimeout()))
                        .count());
    }

    /** Returns whether the stream's bidder has lost the wallet for longer than a transfer of the leadership takes. */
    boolean isIsolated(LedgerStream stream) {
        return !stream.getBidder().isEmbedded() && isSilent(stream.getBidder(), isolationTimeout);
    }

    /** Returns whether the stream's bidder cannot report. The witnesses of an embedded bidder report in its place. */
    boolean isBidderPresumedDead(LedgerStream stream) {
        return stream.getBidder().isEmbedded()
                ? stream.getWitnesses().listAwaited().stream().allMatch(this::isPresumedDead)
                : isPresumedDead(stream.getBidder());
    }

    /** Returns whether {@code bidder} has crashed, has a successor, or has been silent for a whole lease. */
    private boolean isPresumedDead(NodeInfo bidder) {
        BidderSession session = byIncarnation.get(bidder.incarnation());
        boolean isDisconnected = session == null || session.connection == null;
        // A copy of a running bidder's data directory also yields a crash report, so a bidder in contact overrules it.
        boolean hasCrashed = crashReportNanos.containsKey(bidder.incarnation())
                && (isDisconnected || isSilent(bidder, timeouts.streamTimeout()));
        return isSilent(bidder, timeouts.leaseTtl())
                || hasCrashed
                || (isDisconnected
                        && byConnection.values().stream()
                                .anyMatch(other -> other.getNode().name().equals(bidder.name())));
    }

    /** Returns whether most of the reachable bidders of a cell have ended their streams. */
    boolean haveLostGateway(CellLease lease) {
        int majority = 0;
        List<LedgerStream> streams = lease.listStandaloneStreams();
        for (LedgerStream stream : streams) {
            BidderSession session = byIncarnation.get(stream.getBidder().incarnation());
            if (session != null && !isSilent(session, timeouts.streamTimeout())) {
                LedgerStream activeStream = leases.findOpenStream(session.status.activeStreamId());
                majority += activeStream != null && activeStream.getLease().equals(lease) ? -1 : 1;
            }
        }
        return majority > 0 || streams.isEmpty();
    }

    /** Returns whether most bidders of a cell are in contact with this leader. */
    boolean areMostReachable(CellLease lease) {
        return lease.listStandaloneStreams().stream()
                        .mapToInt(stream -> isSilent(stream.getBidder(), timeouts.streamTimeout()) ? -1 : 1)
                        .sum()
                > 0;
    }

    private boolean isSilent(NodeInfo bidder, Duration duration) {
        BidderSession session = byIncarnation.get(bidder.incarnation());
        return session == null ? ticker.hasElapsed(0, duration) : isSilent(session, duration);
    }

    private boolean isSilent(BidderSession session, Duration duration) {
        return session.getSilenceNanos(ticker.getRunningNanos()) >= duration.toNanos();
    }

    /** Returns whether a bidder, a stream or a cell has changed recently. Otherwise no session needs to be visited. */
    private boolean hasRecentChange(List<CellSession> servingCells) {
        var layout = new Layout(servingCells, leases.getLastId(), leases.getOpenStreamCount());
        if (!layout.equals(lastLayout)) {
            lastLayout = layout;
            lastChangeNanos = ticker.getRunningNanos();
        }
        // This covers a bidder's timeout, and then a whole pass of swaps.
        return !ticker.hasElapsed(lastChangeNanos, timeouts.streamTimeout().plus(SWAP_PASS_TIMEOUT));
    }

    void assignBidders() {
        if (!ticker.hasElapsed(lastRebalanceNanos, REBALANCE_INTERVAL)) {
            return;
        }
        lastRebalanceNanos = ticker.getRunningNanos();
        List<CellSession> servingCells = cells.listServingSessions();
        if (!hasRecentChange(servingCells)) {
            return;
        }
        for (BidderSession session : byIncarnation.values()) {
            if (session.isSteady && leases.findOpenStream(session.status.activeStreamId()) == null) {
                session.expectMessage(ticker.getRunningNanos());
                settleIfClosed(session, session.status.activeStreamId());
            }
        }
        byIncarnation
                .values()
                .removeIf(session ->
                        session.connection == null && ticker.hasElapsed(session.lastContactNanos, timeouts.leaseTtl()));
        crashReportNanos.values().removeIf(reportNanos -> ticker.hasElapsed(reportNanos, timeouts.leaseTtl()));
        if (servingCells.isEmpty()) {
            return;
        }
        List<BidderSession> liveBidders = byIncarnation.values().stream()
                .filter(session -> session.connection != null
                        && session.status.phase() != BidderPhase.DRAINING
                        && session.status.phase() != BidderPhase.WARMING_UP
                        && !isSilent(session, timeouts.streamTimeout()))
                .toList();
        var placement = new Placement(servingCells, liveBidders, topology);
        liveBidders.stream()
                .filter(BidderSession::needsAssignment)
                .limit(MAX_ASSIGNMENTS_PER_ROUND)
                .forEach(session -> openStream(session, placement.placeBidder(session)));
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
