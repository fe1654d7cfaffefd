package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.CatalogDeltaCache;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Sends catalog deltas to the gateways in request order. Few deltas of a large import are in flight at a time, so that
 * Raft heartbeats do not queue behind one for every gateway.
 */
final class CatalogService {
    private static final int DELTA_SIZE = 256;
    private static final int MAX_BULK_DELTAS_IN_FLIGHT = 12;
    /** After this time a gateway that has not asked for its next delta no longer delays the others. */
    private static final Duration DELTA_TIMEOUT = Duration.ofMillis(50);

    private final CatalogDeltaCache deltaCache = new CatalogDeltaCache(DELTA_SIZE, UnaryOperator.identity());
    private final Map<Connection, CatalogRequest> requests = new LinkedHashMap<>();
    private final Map<Connection, Long> bulkSendNanos = new HashMap<>();

    void onRequest(Connection connection, CatalogRequest request) {
        onClosed(connection);
        requests.put(connection, request);
    }

    void onClosed(Connection connection) {
        requests.remove(connection);
        bulkSendNanos.remove(connection);
    }

    void sendChanges(Catalog catalog, Ticker ticker) {
        bulkSendNanos.values().removeIf(sendNanos -> ticker.hasElapsed(sendNanos, DELTA_TIMEOUT));
        var iterator = requests.entrySet().iterator();
        while (iterator.hasNext() && bulkSendNanos.size() < MAX_BULK_DELTAS_IN_FLIGHT) {
            Map.Entry<Connection, CatalogRequest> request = iterator.next();
            long afterVersion = request.getValue().afterVersion();
            if (afterVersion < catalog.getVersion()) {
                CatalogDelta delta = deltaCache.getDelta(catalog, request.getValue());
                request.getKey().send(delta);
                if (delta.getEntries().getLast().revision() < catalog.getVersion()) {
                    bulkSendNanos.put(request.getKey(), ticker.getRunningNanos());
                }
                iterator.remove();
            }
        }
    }
}
