package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.List;

/** Fences a lease and settles it without its gateway's reports. Money returns only when every stream is closed. */
final class RecoveryRules {

    private final LeaseTable leases;
    private final Escrow escrow;
    private final EventListener listener;

    RecoveryRules(LeaseTable leases, Escrow escrow, EventListener listener) {
        this.leases = leases;
        this.escrow = escrow;
        this.listener = listener;
    }

    CommandResult fenceLease(CellLease lease, long term, int formatVersion) {
        escrow.markFenced(lease, term);
        leases.publishEvent(Event.LEASE_FENCED, lease);

        if (lease.terms.durability() == LeaseTerms.Durability.QUORUM) {
            for (LedgerStream stream : lease.streams.values()) {
                stream.pendingReceipts
                        .headMap(stream.reportedSequence)
                        .values()
                        .forEach(receipt -> escrow.storeReceipt(new RecoveredReceipt(Kind.CONFIRMED, receipt)));
                stream.pendingReceipts
                        .tailMap(stream.reportedSequence)
                        .values()
                        .forEach(receipt -> chargePresumed(lease, receipt, receipt.timeMillis(), formatVersion));
            }
            leases.closeLease(lease, Closer.QUORUM_FENCE);
        } else {
            for (LedgerStream stream : List.copyOf(lease.streams.values())) {
                if (!stream.witnesses.permitsBids()) {
                    leases.closeStream(stream, Closer.UNUSED);
                }
            }
            leases.closeLeaseIfSettled(lease);
        }
        return new Applied();
    }

    CommandResult markInDoubt(CellLease lease) {
        escrow.markInDoubt(lease);
        leases.publishEvent(Event.LEASE_IN_DOUBT, lease);
        return new Applied();
    }

    CommandResult recoverStream(RecoveryReport report, int formatVersion) {
        ClosedStream closedStream = leases.findClosedStream(report.streamId());
        if (closedStream != null) {
            acceptLateReport(closedStream, report);
            return new Applied();
        }
        LedgerStream stream = leases.findOpenStream(report.streamId());
        if (stream == null || stream.lease.isOpen() || stream.bidder.incarnation() != report.incarnation()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "streamId=%d is not a fenced stream of incarnation=%d"
                            .formatted(report.streamId(), report.incarnation()));
        }
        CellLease lease = stream.lease;
        lease.updateProgress(lease.progress, report.logPosition());
        report.receipts().forEach(stream.stagedReceipts::addReceipt);
        if (report.part().isLast()) {
            chargeStagedReceipts(stream, formatVersion);
            leases.closeStream(stream, Closer.BIDDER);
            leases.closeLeaseIfSettled(lease);
        }
        return new Applied();
    }

    /** A bidder knows all that its witnesses do, so their reports count only if they close the stream, or it is closed without its offers. */
    CommandResult recoverFromWitness(WitnessReport report, int formatVersion) {
        RecoveryReport offers = report.offers();
        ClosedStream closedStream = formatVersion >= 4
                ? leases.findStreamClosedWithoutOffers(offers.streamId())
                : leases.findWrittenOffStream(offers.streamId());
        if (closedStream != null) {
            storeReportedReceipts(offers.receipts());
            return new Applied();
        }
        LedgerStream stream = leases.findOpenStream(offers.streamId());
        if (stream == null || stream.lease.isOpen() || !stream.witnesses.isAwaited(offers.incarnation())) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "streamId=%d awaits no report of the witness with incarnation=%d"
                            .formatted(offers.streamId(), offers.incarnation()));
        }
        stream.lease.updateProgress(stream.lease.progress, offers.logPosition());
        stream.witnesses.addReport(report);
        if (stream.witnesses.canClose(0)) {
            stream.witnesses.listReceipts().forEach(stream.stagedReceipts::addReceipt);
            chargeStagedReceipts(stream, formatVersion);
            leases.closeStream(stream, Closer.WITNESSES);
            leases.closeLeaseIfSettled(stream.lease);
        }
        return new Applied();
    }

    private void acceptLateReport(ClosedStream stream, RecoveryReport report) {
        if (stream.replicated()) {
            return;
        }
        storeReportedReceipts(report.receipts());
        if (!report.part().isLast()) {
            return;
        }
        leases.markReplicated(stream);
        if (stream.closer() == Closer.LOG && report.logPosition() > stream.logPosition()) {
            listener.onEvent(
                    Event.LOG_LOST_WRITES,
                    "leaseId=%d was closed at logPosition=%d, but a bidder saw logPosition=%d synced"
                            .formatted(stream.leaseId(), stream.logPosition(), report.logPosition()));
        }
    }

    /** These bids are charged already, but the gateway's disk may hold the only other copy of their receipts. */
    void storeReportedReceipts(List<RecoveredReceipt> receipts) {
        receipts.stream().filter(leases::isReportedBid).forEach(escrow::storeReceipt);
    }

    /** Charges the unreported offers, and stores the receipts of the reported bids. */
    private void chargeStagedReceipts(LedgerStream stream, int formatVersion) {
        // A presumed receipt can have the time of its auction, so the confirmed one before it bounds its time.
        long confirmedMillis = 0;
        for (RecoveredReceipt recovered : stream.stagedReceipts.listReceipts()) {
            boolean isReported = recovered.receipt().sequence() < stream.reportedSequence;
            if (recovered.kind() == Kind.CONFIRMED) {
                confirmedMillis = recovered.receipt().timeMillis();
                if (isReported) {
                    escrow.storeReceipt(recovered);
                } else {
                    escrow.chargeRecovered(stream.lease, recovered);
                }
            } else if (!isReported) {
                chargePresumed(stream.lease, recovered.receipt(), confirmedMillis, formatVersion);
            }
        }
    }

    /** The period before the lease's last report can be final, so it gets no further row. */
    private void chargePresumed(CellLease lease, Receipt receipt, long confirmedMillis, int formatVersion) {
        long earliestMillis = Math.max(confirmedMillis, lease.getMinReceiptMillis());
        long timeMillis = switch (formatVersion) {
            case 1, 2 -> receipt.timeMillis();
            case 3 -> LegacyTimeRules.computePresumedMillis(receipt.timeMillis(), earliestMillis);
            default -> Math.max(receipt.timeMillis(), earliestMillis);
        };
        escrow.chargeRecovered(lease, new RecoveredReceipt(Kind.PRESUMED, receipt.withTime(timeMillis)));
    }

    private static void stageUnreportedReceipts(CellLease lease, List<RecoveredReceipt> receipts) {
        for (RecoveredReceipt recovered : receipts) {
            LedgerStream stream = lease.streams.get(recovered.receipt().streamId());
            if (stream != null && recovered.receipt().sequence() >= stream.reportedSequence) {
                stream.stagedReceipts.addReceipt(recovered);
            }
        }
    }

    CommandResult recoverLog(CellLease lease, LogReport report, int formatVersion) {
        boolean authentic =
                report.origin() == LogOrigin.ORIGINAL || (report.origin() == LogOrigin.COPY && lease.logConfirmed);
        long knownPosition = Math.max(lease.progress.logPosition(), report.backupPosition());
        if (!authentic || report.logPosition() < knownPosition) {
            String detail =
                    "leaseId=%d: the log of gateway=%s has origin=%s and logPosition=%d; it must be original or confirmed, and reach knownPosition=%d"
                            .formatted(
                                    lease.id,
                                    lease.terms.gateway().name(),
                                    report.origin(),
                                    report.logPosition(),
                                    knownPosition);
            listener.onEvent(Event.LOG_REFUSED, detail);
            return new Refused(Reason.LOG_NOT_TRUSTED, detail);
        }
        lease.updateProgress(lease.progress, report.logPosition());
        stageUnreportedReceipts(lease, report.receipts());
        if (report.part().isLast()) {
            for (LedgerStream stream : lease.streams.values()) {
                if (formatVersion >= 4) {
                    // A witness that has reported keeps no copy. The backups can lack these receipts, and the log their
                    // outcomes.
                    stream.witnesses.listReceipts().stream()
                            .filter(recovered -> recovered.kind() == Kind.CONFIRMED)
                            .forEach(stream.stagedReceipts::addReceipt);
                }
                chargeStagedReceipts(stream, formatVersion);
            }
            leases.closeLease(lease, Closer.LOG);
        }
        return new Applied();
    }

    CommandResult confirmLog(CellLease lease) {
        lease.logConfirmed = true;
        return new Applied();
    }

    CommandResult markExpired(CellLease lease) {
        lease.expired = true;
        return new Applied();
    }

    CommandResult writeOffExactly(CellLease lease, int campaignCount, long expectedMicros) {
        if (!lease.expired) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "lease %d can still bid until one lease TTL after its fence; retry then".formatted(lease.id));
        }
        long chargeMicros = escrow.sumChargeableMicros(lease, campaignCount);
        if (chargeMicros != expectedMicros) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "lease %d has write_off_micros=%d, not expected_micros=%d"
                            .formatted(lease.id, chargeMicros, expectedMicros));
        }
        return writeOffLease(lease, campaignCount);
    }

    CommandResult writeOffLease(CellLease lease, int campaignCount) {
        long chargedMicros = 0;
        for (int campaignIndex = 0; campaignIndex < campaignCount; campaignIndex++) {
            // The sum saturates, as in Escrow.sumChargeableMicros.
            chargedMicros += Math.min(escrow.writeOff(lease, campaignIndex), Long.MAX_VALUE - chargedMicros);
        }
        leases.closeLease(lease, Closer.OPERATOR);
        return new CommandResult.WrittenOff(chargedMicros);
    }
}
