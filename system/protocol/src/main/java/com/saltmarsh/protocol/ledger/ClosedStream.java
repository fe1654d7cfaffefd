package com.saltmarsh.protocol.ledger;

import com.saltmarsh.wire.Since;

/**
 * A stream that can produce no uncharged bid.
 *
 * @param reportedSequence offers below it were charged as the gateway's log records them. From it on, the ledger's
 *     recovered receipts are the only authority.
 * @param logPosition for a stream closed from a log, the end of that log
 * @param backupPosition the log was on every backup up to this position, so a shorter log has lost receipts
 * @param replicated every receipt is on the backups or in the ledger, so the bidder's copy is not needed
 * @param replayPosition every unreported receipt follows this position
 */
public record ClosedStream(
        long streamId,
        long leaseId,
        long reportedSequence,
        Closer closer,
        long logPosition,
        long backupPosition,
        boolean replicated,
        @Since(2) long replayPosition) {
    /** The evidence that closed a stream. */
    public enum Closer {
        GATEWAY,
        BIDDER,
        LOG,
        QUORUM_FENCE,
        OPERATOR,
        WITNESSES,
        /** The lease was fenced, and its terms let only the successors of this stream bid. */
        UNUSED
    }
}
