package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sends the offers and outcomes of a bidder's streams to their witnesses, which may ask before a successor has started. */
final class OfferPublisher {
    private final RetainedOffers offers;
    private final Map<Connection, RetainedOffers.Cursor> cursors = new LinkedHashMap<>();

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
        connection.send(offers.createCopy(cursor));
    }

    void onClosed(Connection connection) {
        cursors.remove(connection);
    }

    /** Sends one message to each witness that lacks offers or outcomes. Returns whether one still lacks offers. */
    boolean sendCopies() {
        boolean hasBacklog = false;
        for (Map.Entry<Connection, RetainedOffers.Cursor> entry : cursors.entrySet()) {
            RetainedOffers.Cursor cursor = entry.getValue();
            if (offers.hasOffersAfter(cursor) || offers.hasChangesAfter(cursor)) {
                entry.getKey().send(offers.createCopy(cursor));
                entry.getKey().flush();
                hasBacklog |= offers.hasOffersAfter(cursor);
            }
        }
        return hasBacklog;
    }

    void close() {
        sendCopies();
        cursors.keySet().forEach(Connection::close);
        cursors.clear();
    }
}
