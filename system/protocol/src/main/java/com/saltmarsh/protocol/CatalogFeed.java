package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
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

    /** The interval shrinks so that any backlog is sent within this time. */
    private static final long MAX_BACKLOG_NANOS = 2_000_000_000;

    private final Connection connection;
    private final CatalogDeltaCache deltaCache;
    private @Nullable CatalogRequest request;
    private long appliedVersion;
    private long nextSendNanos;
    private boolean hasBacklog;
    private long backlogEndNanos;

    public CatalogFeed(Connection connection, CatalogDeltaCache deltaCache, long nowNanos) {
        nextSendNanos = nowNanos + PACED_INTERVAL_NANOS;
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
        appliedVersion = request.completeVersion();
    }

    /** Returns a version up to which the follower has applied every entry. */
    public long getAppliedVersion() {
        return appliedVersion;
    }

    public boolean isFollowerCurrent(Catalog catalog) {
        return request != null && request.afterVersion() >= catalog.getVersion();
    }

    /** Returns the delay until the next delta, which is sent at once unless the feed {@code isPaced}. */
    public long getNanosUntilDelta(Catalog catalog, boolean isPaced, long nowNanos) {
        if (request == null || isFollowerCurrent(catalog)) {
            return Long.MAX_VALUE;
        }
        return isPaced ? Math.max(0, nextSendNanos - nowNanos) : 0;
    }

    public void sendDelta(Catalog catalog, long nowNanos) {
        CatalogDelta delta = deltaCache.getDelta(catalog, Objects.requireNonNull(request));
        if (!hasBacklog) {
            backlogEndNanos = nowNanos + MAX_BACKLOG_NANOS;
        }
        long remainingEntryCount =
                Math.min(catalog.getVersion() - delta.getEntries().getLast().revision(), catalog.size());
        long remainingDeltaCount = 1 + remainingEntryCount / delta.getEntries().size();
        hasBacklog = remainingEntryCount > 0;
        nextSendNanos = nowNanos + Math.min(PACED_INTERVAL_NANOS, (backlogEndNanos - nowNanos) / remainingDeltaCount);
        connection.send(delta);
        request = null;
    }
}
