package com.saltmarsh.receipt.replication;

import com.saltmarsh.transport.FramedConnection;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IOFunction;

/**
 * The requests that one store is serving. A client reconnects after a timeout, and its request keeps its thread, so a
 * stalled disk or mount would otherwise collect threads without bound. Thread-safe.
 */
public final class RunningRequests {
    /** For each type of request, so that a hung archive does not stop the backups. */
    private static final int MAX_ABANDONED_COUNT = 8;

    private final Map<FramedConnection, Class<?>> typesByConnection = new ConcurrentHashMap<>();

    StoreMessage runRequest(
            FramedConnection connection, StoreMessage request, IOFunction<StoreMessage, StoreMessage> handler)
            throws IOException {
        long abandonedCount = typesByConnection.entrySet().stream()
                .filter(entry ->
                        entry.getValue() == request.getClass() && entry.getKey().isClosed())
                .count();
        if (abandonedCount >= MAX_ABANDONED_COUNT) {
            throw new IOException(
                    "the disk or archive is stalled: abandonedCount=%d requests of type=%s have not finished"
                            .formatted(abandonedCount, request.getClass().getSimpleName()));
        }
        typesByConnection.put(connection, request.getClass());
        try {
            return handler.apply(request);
        } finally {
            typesByConnection.remove(connection);
        }
    }
}
