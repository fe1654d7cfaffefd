package com.saltmarsh.simulator.check;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.message.WitnessMessage.StopCopy;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.simulator.check.RegisteredFloors.Floor;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.LogFile;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedConnection;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/** Checks the hosts and zones that have a bid, when it is sent and when its bidder drops the offer. It must be added before any commit. */
public final class FloorChecker implements ClusterObserver {
    /** {@code knownIndex} is the log index up to which the gateway had to know the registrations. */
    private record SentBid(Receipt receipt, long leaseId, long logPosition, long knownIndex) {}

    /** One connection of a bidder, and its sent bids whose offers it retains. */
    private record Chain(NodeInfo bidder, PriorityQueue<SentBid> retainedBids) {}

    /** The latest reply can be a duplicate with a later commit index, which the gateway ignores. */
    private record ReplyIndexes(long previous, long latest) {}

    private final SimulatedCluster cluster;
    private final RegisteredFloors floors;
    private final Map<Long, Chain> chainsByStreamId = new HashMap<>();
    private final Map<SimulatedProcess, Chain> chainsByBidder = new HashMap<>();
    private final Map<Long, Map<NodeInfo, Long>> witnessSequencesByStreamId = new HashMap<>();
    private final Map<SimulatedConnection, Long> copiedStreamIds = new HashMap<>();
    private final Map<Long, ReplyIndexes> replyIndexesByLeaseId = new HashMap<>();
    private final Set<OfferId> recoveredOffers = new HashSet<>();
    private int recoveredReceiptCount;

    public FloorChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        floors = new RegisteredFloors(cluster);
    }

    @Override
    public void onDrainStart(SimulatedProcess process) {
        floors.onDrainStart(process);
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        floors.onCommit(command, result);
        if (command instanceof LeaderCommand.ApplyReport apply
                && !apply.report().successorRequests().isEmpty()) {
            addEmbeddedChains(apply.report().leaseId());
        }
    }

    /** An embedded bidder's messages to its gateway are not observable, so each of its streams is a chain of its own. */
    private void addEmbeddedChains(long leaseId) {
        CellLease lease = cluster.getLedger().getLeaseTable().findLease(leaseId);
        if (lease != null) {
            lease.getStreams().stream()
                    .filter(stream -> stream.getBidder().isEmbedded())
                    .forEach(stream ->
                            chainsByStreamId.computeIfAbsent(stream.getId(), _ -> createChain(stream.getBidder())));
        }
    }

    private static Chain createChain(NodeInfo bidder) {
        return new Chain(
                bidder,
                new PriorityQueue<>(
                        Comparator.comparingLong(bid -> bid.receipt().sequence())));
    }

    @Override
    public void onMessageSent(SimulatedProcess sender, Message message) {
        switch (message) {
            case StreamHello hello -> {
                Chain chain = createChain(sender.getInfo());
                chainsByBidder.put(sender, chain);
                chainsByStreamId.put(hello.streamId(), chain);
            }
            case StreamSwitched switched ->
                chainsByStreamId.put(switched.streamId(), Objects.requireNonNull(chainsByBidder.get(sender)));
            case CopyAck ack ->
                witnessSequencesByStreamId
                        .computeIfAbsent(ack.streamId(), _ -> new HashMap<>())
                        .merge(sender.getInfo(), ack.nextSequence(), Math::max);
            default -> {}
        }
    }

    @Override
    public void onMessageReceived(SimulatedProcess receiver, Message message) {
        switch (message) {
            case ReportReply reply ->
                replyIndexesByLeaseId.merge(
                        reply.leaseId(),
                        new ReplyIndexes(reply.commitIndex(), reply.commitIndex()),
                        (known, _) -> new ReplyIndexes(known.latest(), reply.commitIndex()));
            case AuctionBatch batch -> {
                PriorityQueue<SentBid> bids =
                        Objects.requireNonNull(chainsByBidder.get(receiver)).retainedBids();
                while (!bids.isEmpty()
                        && bids.element().receipt().sequence() < batch.update().releasedSequence()) {
                    checkDroppedOffer(bids.remove());
                }
            }
            case StreamRelease(long streamId) -> dropOffers(streamId, Long.MAX_VALUE);
            case StopCopy(long streamId)
            when isEmbedded(streamId) && cluster.getLedger().getLeaseTable().findOpenStream(streamId) == null ->
                dropOffers(streamId, Long.MAX_VALUE);
            default -> {}
        }
    }

    /** Outside its gateway, only the witnesses have an embedded bidder's offers, so their release is the drop. */
    @Override
    public void onConnectionWrite(SimulatedConnection connection, Message message) {
        if (message instanceof CopyRequest request && isEmbedded(request.streamId())) {
            copiedStreamIds.put(connection.getRemoteEnd(), request.streamId());
        } else if (message instanceof OfferCopy copy && copiedStreamIds.containsKey(connection)) {
            dropOffers(Objects.requireNonNull(copiedStreamIds.get(connection)), copy.releasedSequence());
        }
    }

    private boolean isEmbedded(long streamId) {
        Chain chain = chainsByStreamId.get(streamId);
        return chain != null && chain.bidder().isEmbedded();
    }

    private void dropOffers(long streamId, long releasedSequence) {
        Chain chain = chainsByStreamId.get(streamId);
        if (chain != null) {
            Predicate<SentBid> isDropped =
                    bid -> bid.receipt().streamId() == streamId && bid.receipt().sequence() < releasedSequence;
            chain.retainedBids().stream().filter(isDropped).forEach(this::checkDroppedOffer);
            chain.retainedBids().removeIf(isDropped);
        }
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        Receipt receipt = bid.receipt();
        long leaseId = gateway.getProtocol().getStatus().leaseId();
        long knownIndex =
                Objects.requireNonNull(replyIndexesByLeaseId.get(leaseId)).previous();
        Chain chain = Objects.requireNonNull(chainsByStreamId.get(receipt.streamId()));
        List<NodeInfo> holders = new ArrayList<>(List.of(gateway.getInfo(), chain.bidder()));
        witnessSequencesByStreamId.getOrDefault(receipt.streamId(), Map.of()).forEach((witness, nextSequence) -> {
            if (receipt.sequence() < nextSequence) {
                holders.add(witness);
            }
        });
        Floor floor = floors.findLowestFloors(knownIndex).bid();
        if (!floor.isMetBy(holders) && !isMetByEveryQuorum(floor, gateway.getInfo())) {
            throw new CheckFailure(
                    "floor: %s was sent with copies on %s, below %s", receipt, describeNodes(holders), floor);
        }
        int recordIndex = gateway.getNode()
                .getDisk()
                .getLog(leaseId)
                .listRecordsAfter(0)
                .lastIndexOf(new LogFile.Entry(LogFile.EntryType.RECEIPT, receipt));
        chain.retainedBids().add(new SentBid(receipt, leaseId, recordIndex + 2L, knownIndex));
    }

    private boolean isMetByEveryQuorum(Floor floor, NodeInfo gateway) {
        List<NodeInfo> replicas = floors.listNodes(Role.WALLET);
        return cluster.getConfig().durability() == Durability.QUORUM
                && replicas.stream()
                                .filter(replica -> !floor.isMetBy(List.of(gateway, replica)))
                                .count()
                        <= replicas.size() / 2;
    }

    /** A disk counts if it has ever had the receipt, because the bidder cannot know of a later loss. */
    private void checkDroppedOffer(SentBid bid) {
        List<NodeInfo> holders = cluster.listNodes().stream()
                .filter(node -> node.getDisk().getHighestPosition(bid.leaseId()) >= bid.logPosition())
                .map(SimulatedNode::getLocation)
                .toList();
        Floor floor = floors.findLowestFloors(bid.knownIndex()).store();
        if (!floor.isMetBy(holders) && !isInLedger(bid.receipt())) {
            throw new CheckFailure(
                    "floor: the offer of %s was dropped with copies on %s, below %s",
                    bid.receipt(), describeNodes(holders), floor);
        }
    }

    private boolean isInLedger(Receipt receipt) {
        var receipts = cluster.getLedger().getRecoveredReceipts();
        if (receipts.size() != recoveredReceiptCount) {
            recoveredReceiptCount = receipts.size();
            receipts.forEach(recovered -> recoveredOffers.add(new OfferId(recovered.receipt())));
        }
        return recoveredOffers.contains(new OfferId(receipt));
    }

    private static List<String> describeNodes(List<NodeInfo> nodes) {
        return nodes.stream()
                .map(node -> "%s(%s/%s)".formatted(node.name(), node.zone(), node.hostId()))
                .toList();
    }

    /**
     * Returns whether as many gateways are ready as the present floor allows, and every bidder that one of them can use. All
     * nodes must be up.
     */
    public boolean areUsableNodesReady() {
        Floor floor = floors.findLowestFloors(Long.MAX_VALUE).bid();
        List<SimulatedNode> gateways = cluster.listNodes(Role.GATEWAY);
        List<SimulatedNode> readyGateways =
                gateways.stream().filter(node -> node.getProcess().isReady()).toList();
        boolean hasWitnesses = cluster.getConfig().durability() == Durability.LOCAL
                && cluster.getConfig().witnesses().witnessCount() > 0;
        Map<SimulatedNode, SimulatedNode> gatewaysByBidder = new HashMap<>();
        gateways.forEach(gateway -> tryMatchGateway(gateway, floor, gatewaysByBidder, new HashSet<>()));
        return floors.listNodes(Role.values()).size() == cluster.listNodes().size()
                && readyGateways.size() == gatewaysByBidder.size()
                && cluster.listNodes(Role.WALLET).stream()
                        .allMatch(node -> node.getProcess().isReady())
                && cluster.listNodes(Role.BIDDER).stream()
                        .allMatch(bidder -> bidder.getProcess().isReady()
                                || (!hasWitnesses
                                        && readyGateways.stream()
                                                .noneMatch(gateway -> canBid(gateway, bidder, floor))));
    }

    /** Extends a maximum bipartite matching by an augmenting path from {@code gateway}. */
    private boolean tryMatchGateway(
            SimulatedNode gateway,
            Floor floor,
            Map<SimulatedNode, SimulatedNode> gatewaysByBidder,
            Set<SimulatedNode> visitedBidders) {
        for (SimulatedNode bidder : cluster.listNodes(Role.BIDDER)) {
            if (canBid(gateway, bidder, floor) && visitedBidders.add(bidder)) {
                SimulatedNode matchedGateway = gatewaysByBidder.get(bidder);
                if (matchedGateway == null
                        || tryMatchGateway(matchedGateway, floor, gatewaysByBidder, visitedBidders)) {
                    gatewaysByBidder.put(bidder, gateway);
                    return true;
                }
            }
        }
        return false;
    }

    private boolean canBid(SimulatedNode gateway, SimulatedNode bidder, Floor floor) {
        return floor.isMetBy(List.of(gateway.getLocation(), bidder.getLocation()))
                || isMetByEveryQuorum(floor, gateway.getLocation());
    }
}
