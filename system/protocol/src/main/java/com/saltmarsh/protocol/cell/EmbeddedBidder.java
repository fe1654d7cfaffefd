package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Bidder} on its cell's thread, whose connection to the cell passes messages by reference. It has its gateway's
 * identity and peer port, and no connection to the wallet: the gateway's reports open its streams and ask for its grants,
 * and its witnesses report its offers after a fence. See journal/embedded-bidder.md.
 */
final class EmbeddedBidder {
    /** A null {@code message} is the end of the connection. */
    private record Delivery(
            LocalConnection receiver, @Nullable Message message) {}

    /** One end of the connection between the cell and the bidder. */
    private final class LocalConnection implements Connection {
        private final ProtocolNode owner;
        private final LocalConnection peer;
        private boolean isClosed;

        /** Creates the bidder's end, and the cell's. */
        LocalConnection() {
            owner = bidder;
            peer = new LocalConnection(this);
        }

        private LocalConnection(LocalConnection bidderEnd) {
            owner = cell;
            peer = bidderEnd;
        }

        @Override
        public void send(Message message) {
            if (!isClosed) {
                auctionCount +=
                        message instanceof AuctionBatch batch ? batch.requests().size() : 0;
                deliveries.add(new Delivery(peer, message));
            }
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                peer.isClosed = true;
                deliveries.add(new Delivery(peer, null));
                deliveries.add(new Delivery(this, null));
            }
        }
    }

    private final ProtocolNode cell;
    private final Bidder bidder;
    private final String gatewayAddress;
    private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
    private final Set<Connection> witnessConnections = new HashSet<>();
    private long auctionCount;

    EmbeddedBidder(ProtocolNode cell, CellConfig config, Clock clock, Matcher matcher, EventListener listener) {
        this.cell = cell;
        this.gatewayAddress = config.terms().gateway().peerAddress();
        // It is nobody's witness, so it dials only its gateway.
        this.bidder = new Bidder(
                config.terms().gateway(), config.timeouts(), clock, matcher, _ -> new LocalConnection(), listener);
    }

    /** The cell must have closed the connection of the previous stream. */
    void startStream(long leaseId, long streamId) {
        bidder.startEmbeddedStream(new StreamAssignment(leaseId, streamId, gatewayAddress));
    }

    /** Returns whether the cell has every offer of the bidder, and the next one belongs to the current stream of {@code chain}. */
    boolean isInStep(StreamChain chain) {
        return !chain.switching && bidder.isNextOffer(chain.current.id, chain.current.unreported.getNextSequence());
    }

    /** See {@link Bidder#retainOffer}. The bidder must be {@link #isInStep}. */
    void retainOffer(ByteRange encodedOffer, long timeMillis) {
        auctionCount++;
        bidder.retainOffer(encodedOffer, timeMillis);
    }

    /** See {@link Bidder#listCandidates}. */
    List<Candidate> listCandidates(byte[] body, int candidateLimit, long epochMillis) {
        return bidder.listCandidates(ByteRange.wrap(body), candidateLimit, epochMillis);
    }

    /** Returns false if {@code message} is not from a witness of this bidder. */
    boolean tryAcceptMessage(Connection connection, Message message) {
        if (message instanceof CopyRequest) {
            witnessConnections.add(connection);
        } else if (!witnessConnections.contains(connection)) {
            return false;
        }
        bidder.onMessage(connection, message);
        return true;
    }

    void onClosed(Connection connection) {
        if (witnessConnections.remove(connection)) {
            bidder.onClosed(connection);
        }
    }

    /** Delivers the messages of both directions, and those that they cause. Returns whether there were any. */
    boolean deliverMessages() {
        boolean hasMessages = !deliveries.isEmpty();
        while (!deliveries.isEmpty()) {
            Delivery delivery = deliveries.remove();
            LocalConnection receiver = delivery.receiver();
            if (delivery.message() == null) {
                receiver.owner.onClosed(receiver);
            } else {
                receiver.owner.onMessage(receiver, delivery.message());
            }
        }
        return hasMessages;
    }

    long getAuctionCount() {
        return auctionCount;
    }

    /** See {@link ProtocolNode#poll}. */
    long poll() {
        return bidder.poll();
    }
}
