package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.List;

/** A gateway's end of catalog replication to one bidder. One delta is in flight at a time. */
public final class CatalogFeed {
    private static final int NO_REQUEST = -1;

    /** A bidder indexes a delta between two requests, so its deltas are smaller than a gateway's. */
    private static final int DELTA_SIZE = 128;

    private final Connection connection;
    private int followerVersion = NO_REQUEST;

    public CatalogFeed(Connection connection) {
        this.connection = connection;
    }

    public void onRequest(CatalogRequest request) {
        followerVersion = request.afterVersion();
    }

    public boolean isFollowerCurrent(Catalog catalog) {
        return followerVersion >= catalog.getVersion();
    }

    public void sendChanges(Catalog catalog) {
        if (followerVersion == NO_REQUEST || isFollowerCurrent(catalog)) {
            return;
        }
        List<CatalogEntry> entries = catalog.listChanges(followerVersion, DELTA_SIZE).stream()
                .map(entry -> new CatalogEntry(
                        entry.campaignIndex(),
                        entry.revision(),
                        entry.definition().withoutMarkup()))
                .toList();
        connection.send(new CatalogDelta(entries));
        followerVersion = NO_REQUEST;
    }
}
