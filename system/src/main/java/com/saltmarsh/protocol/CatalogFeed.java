package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;

/** A gateway's end of catalog replication to one bidder. One delta is in flight at a time. */
public final class CatalogFeed {
    private static final int NO_REQUEST = -1;

    /** The gateway encodes a delta between two requests, which takes about 0.3 ms. */
    private static final int DELTA_SIZE = 128;

    /** Spreads an import of 40,000 campaigns over 2 s, in which indexing takes a third of a bidder's time. */
    private static final long PACED_INTERVAL_NANOS = 6_000_000;

    private final Connection connection;
    private final CatalogDeltaCache deltaCache;
    private int followerVersion = NO_REQUEST;
    private long lastSendNanos;

    public CatalogFeed(Connection connection, CatalogDeltaCache deltaCache, long nowNanos) {
        lastSendNanos = nowNanos;
        this.connection = connection;
        this.deltaCache = deltaCache;
    }

    /** Creates the cache that the feeds of one gateway share. Bidders need no markup. */
    public static CatalogDeltaCache createDeltaCache() {
        return new CatalogDeltaCache(
                DELTA_SIZE,
                entry -> new CatalogEntry(
                        entry.campaignIndex(),
                        entry.revision(),
                        entry.definition().withoutMarkup()));
    }

    public void onRequest(CatalogRequest request) {
        followerVersion = request.afterVersion();
    }

    public boolean isFollowerCurrent(Catalog catalog) {
        return followerVersion >= catalog.getVersion();
    }

    /** Returns whether the bidder waits for a delta. A bidder that {@code isBidding} gets them at intervals. */
    public boolean isDeltaDue(Catalog catalog, boolean isBidding, long nowNanos) {
        return followerVersion != NO_REQUEST
                && !isFollowerCurrent(catalog)
                && (!isBidding || nowNanos - lastSendNanos >= PACED_INTERVAL_NANOS);
    }

    public void sendDelta(Catalog catalog, long nowNanos) {
        lastSendNanos = nowNanos;
        connection.send(deltaCache.getDelta(catalog, followerVersion));
        followerVersion = NO_REQUEST;
    }
}
