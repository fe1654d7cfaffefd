package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;

/** The source's end of catalog replication to one follower. One delta is in flight at a time. */
public final class CatalogFeed {
    private static final int NO_REQUEST = -1;
    private static final int GATEWAY_DELTA_SIZE = 512;
    /** A bidder indexes a delta between two requests, so its deltas are smaller. */
    private static final int BIDDER_DELTA_SIZE = 128;

    private final Connection connection;
    private final NodeInfo.Role followerRole;
    private int followerVersion = NO_REQUEST;

    public CatalogFeed(Connection connection, NodeInfo.Role followerRole) {
        this.connection = connection;
        this.followerRole = followerRole;
    }

    public void onRequest(CatalogRequest request) {
        followerVersion = request.afterVersion();
    }

    public boolean isFollowerCurrent(Catalog catalog) {
        return followerVersion >= catalog.getVersion();
    }

    /** Returns whether a delta was sent that leaves the follower still behind. */
    public boolean sendChanges(Catalog catalog) {
        if (followerVersion == NO_REQUEST || isFollowerCurrent(catalog)) {
            return false;
        }
        List<CatalogEntry> entries = followerRole == NodeInfo.Role.GATEWAY
                ? catalog.listChanges(followerVersion, GATEWAY_DELTA_SIZE)
                : catalog.listChanges(followerVersion, BIDDER_DELTA_SIZE).stream()
                        .map(entry -> new CatalogEntry(
                                entry.campaignIndex(),
                                entry.revision(),
                                entry.definition().withoutMarkup()))
                        .toList();
        connection.send(new CatalogDelta(entries));
        followerVersion = NO_REQUEST;
        return entries.getLast().revision() < catalog.getVersion();
    }
}
