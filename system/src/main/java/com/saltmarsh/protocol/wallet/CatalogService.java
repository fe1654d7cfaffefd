package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.CatalogFeed;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends catalog deltas to the gateways in request order. Few deltas of a large import are in flight at a time, so that
 * Raft heartbeats do not queue behind one for every gateway.
 */
final class CatalogService {
    private static final int MAX_BULK_DELTAS_IN_FLIGHT = 6;
    /** After this time a gateway that has not asked for its next delta no longer delays the others. */
    private static final Duration DELTA_TIMEOUT = Duration.ofMillis(50);

    private final Map<Connection, CatalogFeed> feeds = new LinkedHashMap<>();
    private final Map<Connection, Long> bulkSendNanos = new HashMap<>();

    void onRequest(Connection connection, CatalogRequest request) {
        onClosed(connection);
        var feed = new CatalogFeed(connection, NodeInfo.Role.GATEWAY);
        feed.onRequest(request);
        feeds.put(connection, feed);
    }

    void onClosed(Connection connection) {
        feeds.remove(connection);
        bulkSendNanos.remove(connection);
    }

    void sendChanges(Catalog catalog, Ticker ticker) {
        bulkSendNanos.values().removeIf(sendNanos -> ticker.hasElapsed(sendNanos, DELTA_TIMEOUT));
        feeds.forEach((connection, feed) -> {
            if (bulkSendNanos.size() < MAX_BULK_DELTAS_IN_FLIGHT && feed.sendChanges(catalog)) {
                bulkSendNanos.put(connection, ticker.getRunningNanos());
            }
        });
    }
}
