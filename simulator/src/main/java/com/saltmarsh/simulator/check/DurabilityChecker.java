package com.saltmarsh.simulator.check;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.ApplyReport;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.LogFile;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a bid is durable before it is sent, and that the surviving receipts reconcile with the ledger. */
public final class DurabilityChecker implements ClusterObserver {
    private record SentBid(Receipt receipt, long leaseId, SimulatedNode gateway) {}

    private final SimulatedCluster cluster;
    private final LeaseTable leases;
    private final List<SentBid> sentBids = new ArrayList<>();
    private final Map<Long, SimulatedProcess> biddersByStreamId = new HashMap<>();
    private final Set<SimulatedProcess> crashedProcesses = new HashSet<>();
    private final Map<Long, List<NodeInfo>> witnessesByEmbeddedStreamId = new HashMap<>();
    private boolean isLossForbidden;

    public DurabilityChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.leases = cluster.getLedger().getLeaseTable();
    }

    @Override
    public void onMessageSent(SimulatedProcess sender, Message message) {
        if (message instanceof StreamHello hello) {
            biddersByStreamId.put(hello.streamId(), sender);
        } else if (message instanceof StreamSwitched switched) {
            biddersByStreamId.put(switched.streamId(), sender);
        }
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (command instanceof ApplyReport apply
                && !apply.report().successorRequests().isEmpty()) {
            leases.getLeases().stream()
                    .flatMap(lease -> lease.getStreams().stream())
                    .filter(stream -> stream.getBidder().isEmbedded())
                    .forEach(stream -> witnessesByEmbeddedStreamId.putIfAbsent(
                            stream.getId(), stream.getWitnesses().listAwaited()));
        }
    }

    @Override
    public void onExit(SimulatedProcess process, boolean drained) {
        if (!drained) {
            crashedProcesses.add(process);
        }
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        long leaseId = gateway.getProtocol().getStatus().leaseId();
        List<LogFile.Entry> durable =
                gateway.getNode().getDisk().getLog(leaseId).listRecordsAfter(0);
        if (durable.lastIndexOf(new LogFile.Entry(LogFile.EntryType.RECEIPT, bid.receipt())) < 0) {
            throw new CheckFailure("invariant 2: %s was sent before its receipt was synced", bid.receipt());
        }
        sentBids.add(new SentBid(bid.receipt(), leaseId, gateway.getNode()));
    }

    /** Declares that this run's faults are survivable, so that no destroyed disk excuses a missing receipt. */
    public void forbidLoss() {
        isLossForbidden = true;
    }

    /**
     * Below a stream's reported sequence, an export has the receipts with a sent outcome on any disk, and the confirmed
     * receipts in the ledger. They must be exactly the sent bids. {@link MoneyChecker} covers the rest of each stream.
     */
    public void reconcileReceipts() {
        Set<Receipt> exported = new LinkedHashSet<>();
        for (SimulatedNode node : cluster.listNodes()) {
            for (LogFile log : node.getDisk().captureImage().logs().values()) {
                log.listRecordsAfter(0).stream()
                        .filter(entry -> entry.type() == LogFile.EntryType.SENT)
                        .forEach(entry -> exported.add(entry.receipt()));
            }
        }
        cluster.getLedger().getRecoveredReceipts().stream()
                .filter(recovered -> recovered.kind() == Kind.CONFIRMED)
                .forEach(recovered -> exported.add(recovered.receipt()));
        for (SentBid bid : sentBids) {
            if (!exported.remove(bid.receipt())
                    && isReported(bid.receipt())
                    && (isLossForbidden || !wereCopiesDestroyed(bid))) {
                throw new CheckFailure("receipts: no node has the receipt and outcome of %s", bid);
            }
        }
        if (!exported.isEmpty()) {
            throw new CheckFailure("receipts: no bid was sent for %s", exported);
        }
    }

    private boolean isReported(Receipt receipt) {
        ClosedStream closed = leases.findClosedStream(receipt.streamId());
        return closed == null || receipt.sequence() < closed.reportedSequence();
    }

    /** An embedded bidder's offers survive the loss of its gateway and of one witness fewer than acknowledge each. */
    private boolean haveOfferHoldersCrashed(long streamId) {
        List<NodeInfo> witnesses = witnessesByEmbeddedStreamId.get(streamId);
        if (witnesses == null) {
            return crashedProcesses.contains(biddersByStreamId.get(streamId));
        }
        return crashedProcesses.stream()
                        .filter(process -> witnesses.contains(process.getInfo()))
                        .count()
                > cluster.getConfig().witnesses().ackCount();
    }

    private boolean wereCopiesDestroyed(SentBid bid) {
        // Under quorum durability the ledger, not the bidder, holds the second copy until the backup does.
        ClosedStream closed = leases.findClosedStream(bid.receipt().streamId());
        boolean isBidderCopyLost = cluster.getConfig().durability() == Durability.LOCAL
                && (closed == null || closed.closer() != Closer.WITNESSES)
                && haveOfferHoldersCrashed(bid.receipt().streamId());
        return bid.gateway().getDisk().hasLostRecords(bid.leaseId())
                && (isBidderCopyLost
                        || cluster.listNodes().stream()
                                .anyMatch(node -> !node.equals(bid.gateway())
                                        && node.getDisk().hasLostRecords(bid.leaseId())));
    }
}
