package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.wire.Since;
import java.util.List;

/** The witnesses of one open stream, which never change, and what they have reported after the fence. */
public final class LedgerWitnesses {
    /** The stored form. A connection's first stream has no witnesses. Its {@code predecessorId} is 0, or the lease's id if its bidder is embedded. */
    public record Snapshot(
            long predecessorId,
            List<NodeInfo> awaited,
            int reportedCount,
            long decidedSequence,
            List<RecoveredReceipt> receipts,
            @Since(4) boolean isIdle) {
        static Snapshot create(long predecessorId, List<NodeInfo> witnesses, boolean isIdle) {
            return new Snapshot(predecessorId, witnesses, 0, 0, List.of(), isIdle);
        }
    }

    final long predecessorId;
    private final boolean isIdle;
    private final WitnessPolicy policy;
    private final StagedReceipts receipts;
    private List<NodeInfo> awaited;
    private int reportedCount;

    /** A witness whose report is complete knew every outcome below it. */
    private long decidedSequence;

    LedgerWitnesses(WitnessPolicy policy, Snapshot snapshot) {
        this.policy = policy;
        predecessorId = snapshot.predecessorId();
        isIdle = snapshot.isIdle();
        awaited = snapshot.awaited();
        reportedCount = snapshot.reportedCount();
        decidedSequence = snapshot.decidedSequence();
        receipts = new StagedReceipts(snapshot.receipts());
    }

    /** Returns the witnesses whose report is not complete. */
    public List<NodeInfo> listAwaited() {
        return awaited;
    }

    public boolean isAwaited(long incarnation) {
        return awaited.stream().anyMatch(witness -> witness.incarnation() == incarnation);
    }

    /** Under a lease with witnesses, only a successor gets requests, unless its bids would be below the floor. */
    public boolean permitsBids() {
        return (predecessorId != 0 && !isIdle) || policy.witnessCount() == 0;
    }

    /** Returns whether the stream can be closed after {@code furtherReportCount} more witnesses have reported. */
    public boolean canClose(long furtherReportCount) {
        return reportedCount + furtherReportCount
                >= policy.shrinkTo(reportedCount + awaited.size()).getCloseCount();
    }

    void addReport(WitnessReport report) {
        report.offers().receipts().forEach(receipts::addReceipt);
        if (report.offers().part().isLast()) {
            decidedSequence = Math.max(decidedSequence, report.decidedSequence());
            reportedCount++;
            awaited = awaited.stream()
                    .filter(witness -> witness.incarnation() != report.offers().incarnation())
                    .toList();
        }
    }

    /** Returns the union of the reports, without the offers that one of the witnesses knew to be void. */
    List<RecoveredReceipt> listReceipts() {
        return receipts.listReceipts().stream()
                .filter(recovered -> recovered.kind() == Kind.CONFIRMED
                        || recovered.receipt().sequence() >= decidedSequence)
                .toList();
    }

    Snapshot captureSnapshot() {
        return new Snapshot(predecessorId, awaited, reportedCount, decidedSequence, receipts.listReceipts(), isIdle);
    }
}
