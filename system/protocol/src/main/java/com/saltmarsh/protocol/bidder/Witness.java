package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.message.WitnessMessage.StartCopy;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessProbe;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A bidder's copies of other bidders' streams. A copy grows and is acknowledged only while the bidder's own connection
 * to the gateway lasts, and is kept until the gateway or the wallet stops it.
 */
final class Witness {
    private static final Duration REDIAL_INTERVAL = Duration.ofMillis(200);

    /** A witness sends only its request, so it detects a half-open connection only by the absence of a release. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    /** For this long after a probe, acknowledgements also go through the bidder. It covers one TCP retransmission. */
    private static final long RELAY_NANOS = 200_000_000;

    private static final class ActiveCopy {
        final StartCopy start;
        final Connection gateway;
        final WitnessedOffers offers;

        @Nullable
        Connection bidder;

        long dialNanos;
        long lastContactNanos;
        long relayEndNanos;

        @Nullable
        CopyAck lastAck;

        ActiveCopy(StartCopy start, Connection gateway) {
            this.start = start;
            this.gateway = gateway;
            this.offers = new WitnessedOffers(start.streamId());
        }
    }

    private final Function<String, Connection> dialer;
    private final Ticker ticker;
    private final Map<Long, ActiveCopy> activeCopies = new TreeMap<>();
    private final Map<Connection, ActiveCopy> byConnection = new HashMap<>();
    private final Map<Long, WitnessedOffers> endedCopies = new TreeMap<>();

    Witness(Function<String, Connection> dialer, Ticker ticker) {
        this.dialer = dialer;
        this.ticker = ticker;
    }

    void startCopy(StartCopy start, Connection gateway) {
        var copy = new ActiveCopy(start, gateway);
        activeCopies.put(start.streamId(), copy);
        dialBidder(copy);
    }

    /** See {@link WitnessedOffers#fence}. */
    void fenceCopy(long streamId) {
        ActiveCopy copy = activeCopies.get(streamId);
        if (copy != null) {
            copy.offers.fence();
        }
    }

    boolean awaitsOutcomes() {
        return activeCopies.values().stream().anyMatch(copy -> copy.offers.awaitsOutcomes());
    }

    void stopCopy(long streamId) {
        endedCopies.remove(streamId);
        ActiveCopy copy = activeCopies.remove(streamId);
        if (copy != null) {
            disconnectCopy(copy);
        }
    }

    void onOfferCopy(Connection connection, OfferCopy message, long timeMillis) {
        ActiveCopy copy = byConnection.get(connection);
        if (copy != null) {
            copy.lastContactNanos = ticker.getRunningNanos();
            copy.offers.addBatch(message, timeMillis);
            var ack =
                    new CopyAck(copy.start.streamId(), copy.offers.getNextSequence(), copy.offers.getDecidedSequence());
            if (!ack.equals(copy.lastAck)) {
                copy.lastAck = ack;
                // An embedded bidder is in the gateway's process. The reply to it also carries TCP's acknowledgement.
                Connection receiver = copy.start.isEmbedded() ? connection : copy.gateway;
                receiver.send(ack);
                receiver.flush();
                if (!copy.start.isEmbedded() && ticker.getRunningNanos() < copy.relayEndNanos) {
                    connection.send(ack);
                }
            }
        }
    }

    /** Returns false if {@code connection} does not lead to the bidder of an active copy. */
    boolean tryEchoProbe(Connection connection, WitnessProbe probe) {
        ActiveCopy copy = byConnection.get(connection);
        if (copy == null) {
            return false;
        }
        connection.send(probe);
        if (copy.lastAck != null && ticker.getRunningNanos() >= copy.relayEndNanos) {
            connection.send(copy.lastAck);
        }
        copy.relayEndNanos = ticker.getRunningNanos() + RELAY_NANOS;
        return true;
    }

    void onClosed(Connection connection) {
        ActiveCopy copy = byConnection.remove(connection);
        if (copy != null) {
            copy.bidder = null;
        }
    }

    void redialBidders() {
        for (ActiveCopy copy : activeCopies.values()) {
            if (copy.offers.size() > 0 && ticker.hasElapsed(copy.lastContactNanos, SILENCE_TIMEOUT)) {
                disconnectCopy(copy);
            }
            if (copy.bidder == null && ticker.hasElapsed(copy.dialNanos, REDIAL_INTERVAL)) {
                dialBidder(copy);
            }
        }
    }

    /** Ends all acknowledgements. */
    void endCopies() {
        activeCopies.forEach((streamId, copy) -> {
            disconnectCopy(copy);
            endedCopies.put(streamId, copy.offers);
        });
        activeCopies.clear();
    }

    List<Long> listEndedStreamIds() {
        return List.copyOf(endedCopies.keySet());
    }

    boolean hasEndedCopies() {
        return !endedCopies.isEmpty();
    }

    /** The connection on which the copy was, or would have been, started must have ended. */
    WitnessReport createReport(WitnessRequest request, long incarnation) {
        WitnessedOffers offers = endedCopies.computeIfAbsent(request.streamId(), WitnessedOffers::new);
        return new WitnessReport(
                offers.getDecidedSequence(),
                offers.getRecoveryReport(incarnation).createPart(request.firstIndex()));
    }

    int countOffers() {
        return activeCopies.values().stream()
                        .mapToInt(copy -> copy.offers.size())
                        .sum()
                + endedCopies.values().stream().mapToInt(WitnessedOffers::size).sum();
    }

    private void dialBidder(ActiveCopy copy) {
        Connection connection = dialer.apply(copy.start.bidderAddress());
        copy.bidder = connection;
        copy.lastAck = null; // It may have been lost with the previous connection.
        copy.dialNanos = ticker.getRunningNanos();
        copy.lastContactNanos = copy.dialNanos;
        byConnection.put(connection, copy);
        connection.send(new CopyRequest(
                copy.start.bidderIncarnation(),
                copy.start.streamId(),
                copy.start.witnessIndex(),
                copy.offers.getNextSequence(),
                copy.offers.getDecidedSequence()));
    }

    private void disconnectCopy(ActiveCopy copy) {
        Connection connection = copy.bidder;
        if (connection != null) {
            connection.close();
            onClosed(connection);
        }
    }
}
