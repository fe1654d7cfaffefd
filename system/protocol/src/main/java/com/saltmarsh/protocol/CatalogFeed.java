package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A gateway's end of catalog replication to one bidder. One delta is in flight at a time. */
public final class CatalogFeed {
    /** The gateway encodes a delta between two requests, which takes about 0.3 ms. */
    private static final int DELTA_SIZE = 128;

    /** Spreads an import of 40,000 campaigns over 2 s, in which indexing takes a third of a bidder's time. */
    private static final long PACED_INTERVAL_NANOS = 6_000_000;

    private final Connection connection;
    private final CatalogDeltaCache deltaCache;
    private @Nullable CatalogRequest request;
    private long lastSendNanos;

    public CatalogFeed(Connection connection, CatalogDeltaCache deltaCache, long nowNanos) {
        lastSendNanos = nowNanos;
        this.connection = connection;
        this.deltaCache = deltaCache;
    }

    /** Creates the cache that the feeds of one gateway share. Bidders need no markup. */
    public static CatalogDeltaCache createDeltaCache() {
        return new CatalogDeltaCache(
                DELTA_SIZE, entry -> entry.withDefinition(entry.definition().withoutMarkup()));
    }

    public void onRequest(CatalogRequest request) {
        this.request = request;
    }

    public boolean isFollowerCurrent(Catalog catalog) {
        return request != null && request.afterVersion() >= catalog.getVersion();
    }

    /** Returns the delay until the next delta, which is sent at once unless the feed {@code isPaced}. */
    public long getNanosUntilDelta(Catalog catalog, boolean isPaced, long nowNanos) {
        if (request == null || isFollowerCurrent(catalog)) {
            return Long.MAX_VALUE;
        }
        return isPaced ? Math.max(0, lastSendNanos + PACED_INTERVAL_NANOS - nowNanos) : 0;
    }

    public void sendDelta(Catalog catalog, long nowNanos) {
        lastSendNanos = nowNanos;
        connection.send(deltaCache.getDelta(catalog, Objects.requireNonNull(request)));
        request = null;
    }
}
