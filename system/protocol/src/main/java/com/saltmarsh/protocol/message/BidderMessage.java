package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.wire.Since;
import java.util.List;

/** Messages between a bidder and the wallet leader. */
public sealed interface BidderMessage extends Message {
    /**
     * WARMING_UP while the bidder takes no stream yet, STARTING until its stream gets requests, READY while it does, and
     * DRAINING before an exit.
     */
    enum BidderPhase {
        STARTING,
        READY,
        DRAINING,
        WARMING_UP
    }

    /**
     * The bidder's registration and each change of it. It is repeated until it {@link #isSteady}.
     *
     * @param activeStreamId 0 if the bidder has no stream
     * @param highestStreamId the bidder refuses every assignment at or below it
     * @param endedStreamIds streams that make no more offers, and whose offers the bidder still retains
     * @param witnessedStreamIds streams of which the bidder retains a copy that it no longer acknowledges
     * @param unreachableLeaseIds the cells whose gateways recently did not answer this bidder, oldest failure first
     */
    record BidderStatus(
            NodeInfo bidder,
            BidderPhase phase,
            long activeStreamId,
            long highestStreamId,
            List<Long> endedStreamIds,
            List<Long> witnessedStreamIds,
            List<Long> unreachableLeaseIds)
            implements BidderMessage {
        /** Creates the status of a bidder that retains no copy. */
        public BidderStatus(
                NodeInfo bidder,
                BidderPhase phase,
                long activeStreamId,
                long highestStreamId,
                List<Long> endedStreamIds,
                List<Long> unreachableLeaseIds) {
            this(bidder, phase, activeStreamId, highestStreamId, endedStreamIds, List.of(), unreachableLeaseIds);
        }

        /** Returns whether the bidder only serves its stream. The wallet then expects no message until it asks for one. */
        public boolean isSteady() {
            return phase == BidderPhase.READY
                    && endedStreamIds.isEmpty()
                    && witnessedStreamIds.isEmpty()
                    && unreachableLeaseIds.isEmpty();
        }
    }

    /** From a restarted bidder host: these incarnations have crashed, so they will never send a recovery report. */
    record CrashedBidders(List<Long> incarnations) implements BidderMessage {}

    /** Assigns a committed stream to the bidder. */
    record StreamAssignment(long leaseId, long streamId, String gatewayAddress) implements BidderMessage {}

    /** Asks the bidder to end its stream without losing a request, so that it can join another cell. */
    record LeaveRequest(long streamId) implements BidderMessage {}

    /** The stream's lease is fenced: the bidder must stop the stream and send a {@link RecoveryReport}. */
    record RecoveryRequest(long streamId, int firstIndex) implements BidderMessage {}

    /**
     * Every retained offer of a stream that is not known to be void.
     *
     * @param logPosition the highest position of the gateway's log that the bidder knows
     */
    record RecoveryReport(
            long streamId,
            long incarnation,
            long logPosition,
            List<RecoveredReceipt> receipts,
            @Since(2) ReportPart part)
            implements BidderMessage {
        public RecoveryReport(long streamId, long incarnation, long logPosition, List<RecoveredReceipt> receipts) {
            this(streamId, incarnation, logPosition, receipts, ReportPart.WHOLE);
        }

        /** Returns the part of this whole report that starts at {@code firstIndex}. */
        public RecoveryReport createPart(int firstIndex) {
            ReportPart next = ReportPart.findPart(receipts, firstIndex);
            return new RecoveryReport(streamId, incarnation, logPosition, next.selectReceipts(receipts), next);
        }
    }

    /** The stream's close is committed and its receipts are on two disks, so the bidder may forget it. */
    record StreamRelease(long streamId) implements BidderMessage {}
}
