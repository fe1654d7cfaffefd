package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one bidder incarnation. */
final class BidderSession {
    /** The streams for which the present connection has carried a recovery request. */
    final Set<Long> requestedRecoveries = new HashSet<>();

    @Nullable
    Connection connection;

    /** The recovery reports in progress on the present connection. */
    PartSequencer recoveryParts = new PartSequencer();

    BidderStatus status;
    /** The start of the bidder's silence, unless it {@link #isSteady}. */
    long lastContactNanos;

    /** The wallet expects no message, and relies on the connection's pings. */
    boolean isSteady;
    /** The cell that the bidder is in or is moving to; 0 if there is none. */
    long leaseId;
    /** The latest assignment sent on the present connection. */
    long assignedStreamId;

    boolean assignmentUncommitted;
    boolean moving;

    /** This leader has appended the removal of the draining bidder from the topology. */
    boolean isDeregistered;

    BidderSession(BidderStatus status) {
        this.status = status;
    }

    NodeInfo getNode() {
        return status.bidder();
    }

    boolean needsAssignment() {
        return status.activeStreamId() == 0 && !assignmentUncommitted && status.highestStreamId() >= assignedStreamId;
    }

    /** Returns whether the bidder is taking requests in the cell of {@link #leaseId}. */
    boolean isSettled() {
        return status.phase() == BidderPhase.READY && !moving;
    }

    void send(Message message) {
        if (connection != null) {
            connection.send(message);
        }
    }

    long getSilenceNanos(long nowNanos) {
        return Math.max(
                connection == null ? 0 : connection.getOverdueNanos(), isSteady ? 0 : nowNanos - lastContactNanos);
    }

    /** From now on, only messages end the bidder's silence. */
    void expectMessage(long nowNanos) {
        lastContactNanos = nowNanos - getSilenceNanos(nowNanos);
        isSteady = false;
    }

    void requestRecovery(long streamId) {
        requestOnce(streamId, new RecoveryRequest(streamId, 0));
    }

    void requestOnce(long streamId, Message request) {
        if (connection != null && requestedRecoveries.add(streamId)) {
            connection.send(request);
        }
    }
}
