package com.saltmarsh.simulator.check;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;

/** Checks P2 from a gateway's messages: it bids only within the lease TTL of a renewal that the wallet confirmed. */
public final class LeaseChecker implements ClusterObserver {
    /** A report, and the time on its gateway's clock at which it was first sent. */
    private record Renewal(long reportSequence, long requestNanos) {}

    private final long leaseTtlNanos;
    private final Map<Long, Renewal> requestedByLeaseId = new HashMap<>();
    private final Map<Long, Renewal> confirmedByLeaseId = new HashMap<>();

    public LeaseChecker(Timeouts timeouts) {
        leaseTtlNanos = timeouts.leaseTtl().toNanos();
    }

    @Override
    public void onMessageSent(SimulatedProcess sender, Message message) {
        if (message instanceof CellReport report) {
            requestedByLeaseId.merge(
                    report.leaseId(),
                    new Renewal(
                            report.progress().reportSequence(),
                            sender.getClock().getNanos()),
                    (previous, next) -> previous.reportSequence() == next.reportSequence() ? previous : next);
        }
    }

    @Override
    public void onMessageReceived(SimulatedProcess receiver, Message message) {
        if (message instanceof ReportReply reply && reply.state() == LeaseState.OPEN) {
            Renewal requested = requestedByLeaseId.get(reply.leaseId());
            if (requested != null && requested.reportSequence() == reply.reportSequence()) {
                confirmedByLeaseId.put(reply.leaseId(), requested);
            }
        }
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        Renewal renewal =
                confirmedByLeaseId.get(gateway.getProtocol().getStatus().leaseId());
        if (renewal == null || gateway.getClock().getNanos() - renewal.requestNanos() >= leaseTtlNanos) {
            throw new CheckFailure("P2: %s sent %s without a valid lease", gateway.getNode(), bid.receipt());
        }
    }

    /** A worker checks only the expiry of its permission before the write. */
    @Override
    public void onDeliveryStart(GatewayProcess gateway, long expiryNanos) {
        Renewal renewal =
                confirmedByLeaseId.get(gateway.getProtocol().getStatus().leaseId());
        if (renewal == null || expiryNanos - renewal.requestNanos() > leaseTtlNanos) {
            throw new CheckFailure(
                    "P2: %s permitted a write until expiryNanos=%d, after its lease", gateway.getNode(), expiryNanos);
        }
    }

    /** No simulated fault loses a commit, reuses a name, corrupts a report, or drops synced writes that only a bidder knows of. */
    @Override
    public void onEvent(SimulatedProcess process, Event event, String detail) {
        if (event == Event.WALLET_REGRESSED
                || event == Event.DUPLICATE_NAME
                || event == Event.INVALID_REPORT
                || event == Event.LOG_LOST_WRITES) {
            throw new CheckFailure("false alarm: %s raised %s: %s", process.getNode(), event, detail);
        }
    }
}
