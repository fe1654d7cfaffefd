package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ReplicaProber;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAnnouncement;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.LatencyReply;
import com.saltmarsh.protocol.message.Message.ProbeReply;
import com.saltmarsh.protocol.message.Message.ReplicaList;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a gateway exchanges with every wallet replica, leader or not, and keeps from one lease to the next. */
final class ReplicaConnections {
    final CatalogDownload catalogDownload;

    /** The delegation under which each follower answers grant requests. */
    final Map<Connection, Long> delegationIds = new LinkedHashMap<>();

    private final WalletLink link;
    private final ReplicaProber prober;
    private final ReplicaLatencies latencies;

    ReplicaConnections(CellConfig config, Clock clock, WalletLink link, CatalogFollower catalogFollower) {
        this.link = link;
        catalogDownload = new CatalogDownload(
                catalogFollower, link, clock, config.terms().gateway().incarnation());
        prober = new ReplicaProber(config.terms().gateway(), clock);
        latencies = new ReplicaLatencies(clock, link, config.deadline());
    }

    /** Returns false if {@code message} is for the cell or its lease. */
    boolean tryAcceptMessage(Connection connection, Message message) {
        if (link.isLeader(connection)) {
            prober.onLeaderMessage(message);
        }
        switch (message) {
            case ReplicaList replicas -> {
                prober.addReplica(connection);
                latencies.addReplica(connection);
                catalogDownload.putReplica(connection, replicas.restoreId());
            }
            case CatalogDelta delta -> catalogDownload.onDelta(connection, delta);
            case LatencyReply reply -> latencies.onReply(connection, reply);
            case DelegateAnnouncement(long delegationId) -> delegationIds.put(connection, delegationId);
            case ProbeReply _ -> prober.onProbeReply(connection);
            default -> {
                return false;
            }
        }
        return true;
    }

    void onClosed(Connection connection) {
        prober.onClosed(connection);
        delegationIds.remove(connection);
        catalogDownload.onClosed(connection);
        latencies.onClosed(connection);
    }

    /** {@code needsLeader} is false once the gateway will take no further lease. */
    void sendRequestsIfDue(boolean needsLeader) {
        if (needsLeader) {
            prober.sendProbesIfDue();
            latencies.sendProbesIfDue();
        }
        catalogDownload.repeatRequestIfDue();
    }
}
