package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica from which a gateway requests each catalog delta. A gateway that is current asks the leader. One
 * that is behind asks any replica, so that an import to many gateways uses the network of all of them.
 */
final class CatalogDownload {
    private static final long DELTA_TIMEOUT_NANOS = 200_000_000;

    private final CatalogFollower follower;
    private final WalletLink link;
    private final Clock clock;
    private final Map<Connection, Long> restoreIdsByReplica = new LinkedHashMap<>();

    /** Selects the replica. Gateways start from different values. */
    private long choice;

    private boolean isAwaitingFollower;
    private long requestNanos;

    CatalogDownload(CatalogFollower follower, WalletLink link, Clock clock, long incarnation) {
        this.follower = follower;
        this.link = link;
        this.clock = clock;
        this.choice = incarnation;
    }

    void putReplica(Connection connection, long restoreId) {
        restoreIdsByReplica.put(connection, restoreId);
    }

    void onClosed(Connection connection) {
        restoreIdsByReplica.remove(connection);
    }

    void requestFromLeader() {
        Connection leader = link.getLeader();
        if (leader != null) {
            isAwaitingFollower = false;
            follower.requestChanges(leader);
        }
    }

    void onDelta(Connection sender, CatalogDelta delta) {
        long lastRevision = delta.getEntries().getLast().revision();
        if (!isValidSource(sender) || lastRevision <= follower.getVersion()) {
            return;
        }
        Connection source = lastRevision < delta.getLedgerVersion() ? selectReplica() : link.getLeader();
        if (source == null) {
            source = sender;
        }
        isAwaitingFollower = !link.isLeader(source);
        requestNanos = clock.getNanos();
        follower.onDelta(source, delta);
        follower.applyEntries(Integer.MAX_VALUE);
    }

    /** A follower that lags or is cut off does not answer. */
    void repeatRequestIfDue() {
        if (isAwaitingFollower && link.isConnected() && clock.getNanos() - requestNanos >= DELTA_TIMEOUT_NANOS) {
            choice++;
            requestFromLeader();
        }
    }

    private @Nullable Connection selectReplica() {
        List<Connection> replicas = restoreIdsByReplica.keySet().stream()
                .filter(this::isValidSource)
                .toList();
        return replicas.isEmpty() ? null : replicas.get(Math.floorMod(choice, replicas.size()));
    }

    /** After a restore, the same revisions name other entries. */
    private boolean isValidSource(Connection connection) {
        Long restoreId = restoreIdsByReplica.get(connection);
        return link.isLeader(connection) || (restoreId != null && restoreId == link.getRestoreId());
    }
}
