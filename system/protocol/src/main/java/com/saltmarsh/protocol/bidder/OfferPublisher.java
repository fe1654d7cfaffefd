package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.message.WitnessMessage.ActiveWitnesses;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.ReachableWitnesses;
import com.saltmarsh.protocol.message.WitnessMessage.RelayedAck;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessProbe;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Sends the offers and outcomes of a bidder's streams to their witnesses, which may ask before a successor has started.
 * Packets are the cost of a witness, so only those get them whose acknowledgements the gateway waits for. */
final class OfferPublisher {
    /** Ends before the gateway's own timeout for a silent witness. */
    private static final long ECHO_TIMEOUT_NANOS = 50_000_000;

    private final RetainedOffers offers;
    private final Map<Connection, RetainedOffers.Cursor> cursors = new LinkedHashMap<>();

    /** By stream id. */
    private final Map<Long, Integer> activeMasks = new HashMap<>();

    /** When each witness was sent the probe that it has not echoed. */
    private final Map<Connection, Long> probeNanos = new HashMap<>();

    /** Every active witness was sent the offers below it; -1 if that is unknown. */
    private long publishedSequence = -1;

    private boolean hasSentOffersInTick;

    OfferPublisher(RetainedOffers offers) {
        this.offers = offers;
    }

    void addWitness(Connection connection, CopyRequest request) {
        if (request.nextSequence() > offers.getNextSequence()
                || request.decidedSequence() > offers.getDecidedSequence()) {
            connection.close();
            return;
        }
        var cursor = new RetainedOffers.Cursor(request);
        cursors.put(connection, cursor);
        publishedSequence = -1;
        connection.send(offers.createCopy(cursor));
    }

    void onClosed(Connection connection) {
        cursors.remove(connection);
        probeNanos.remove(connection);
    }

    ReachableWitnesses probeWitnesses(WitnessProbe probe, long nowNanos) {
        int indexMask = 0;
        for (Map.Entry<Connection, RetainedOffers.Cursor> entry : cursors.entrySet()) {
            if (entry.getValue().streamId != probe.streamId()) {
                continue;
            }
            Long sentNanos = probeNanos.putIfAbsent(entry.getKey(), nowNanos);
            if (sentNanos == null) {
                entry.getKey().send(probe);
            }
            if (sentNanos == null || nowNanos - sentNanos < ECHO_TIMEOUT_NANOS) {
                indexMask |= 1 << entry.getValue().witnessIndex;
            }
        }
        return new ReachableWitnesses(probe.streamId(), indexMask);
    }

    void onProbeEcho(Connection connection) {
        probeNanos.remove(connection);
    }

    void relayAck(Connection witness, CopyAck ack, Connection gateway) {
        RetainedOffers.Cursor cursor = cursors.get(witness);
        if (cursor != null && cursor.streamId == ack.streamId()) {
            gateway.send(new RelayedAck(cursor.witnessIndex, ack));
        }
    }

    void setActiveWitnesses(ActiveWitnesses active) {
        activeMasks.keySet().removeIf(streamId -> streamId < Collections.min(offers.getStreamIds()));
        activeMasks.put(active.streamId(), active.indexMask());
        publishedSequence = -1;
    }

    /** Sends one message to each active witness that lacks offers, and returns whether one still does. */
    boolean sendOffers() {
        if (publishedSequence == offers.getNextSequence()) {
            return false;
        }
        boolean hasBacklog = false;
        for (Map.Entry<Connection, RetainedOffers.Cursor> entry : cursors.entrySet()) {
            RetainedOffers.Cursor cursor = entry.getValue();
            if (isActive(cursor) && offers.hasOffersAfter(cursor)) {
                entry.getKey().send(offers.createCopy(cursor));
                entry.getKey().flush();
                hasSentOffersInTick = true;
                hasBacklog |= offers.hasOffersAfter(cursor);
            }
        }
        publishedSequence = hasBacklog ? -1 : offers.getNextSequence();
        return hasBacklog;
    }

    /** No response waits for outcomes and releases, so they travel alone only after a tick without offers. */
    void onTick() {
        sendChanges(!hasSentOffersInTick);
        hasSentOffersInTick = false;
    }

    void sendChanges(boolean includeActive) {
        cursors.forEach((connection, cursor) -> {
            if (!isActive(cursor)) {
                Optional.ofNullable(offers.createRelease(cursor)).ifPresent(connection::send);
            } else if (includeActive && offers.hasChangesAfter(cursor)) {
                connection.send(offers.createCopy(cursor));
            }
        });
    }

    private boolean isActive(RetainedOffers.Cursor cursor) {
        return (activeMasks.getOrDefault(cursor.streamId, 0) & (1 << cursor.witnessIndex)) != 0;
    }

    void close() {
        sendChanges(true);
        cursors.keySet().forEach(Connection::close);
        cursors.clear();
    }
}
