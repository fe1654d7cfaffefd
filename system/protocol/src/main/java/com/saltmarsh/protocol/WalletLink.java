package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node's connection to the wallet leader. A node is connected to every replica and follows the highest announced term,
 * so a failover needs no timeout, redirect or handshake.
 */
public final class WalletLink {
    private @Nullable Connection leader;
    private long term;
    private long restoreId;

    /** Returns whether the wallet was restored since this node first followed a leader, so that its state is invalid. */
    public boolean isFromOtherRestore(LeaderAnnouncement announcement) {
        return term != 0 && announcement.restoreId() != restoreId;
    }

    /** Follows the announcing leader, unless it was restored, a later term is known, or it is followed already. */
    public boolean tryFollow(Connection connection, LeaderAnnouncement announcement) {
        if (isFromOtherRestore(announcement)
                || announcement.term() < term
                || (announcement.term() == term && isLeader(connection))) {
            return false;
        }
        leader = connection;
        term = announcement.term();
        restoreId = announcement.restoreId();
        return true;
    }

    public void onClosed(Connection connection) {
        if (isLeader(connection)) {
            leader = null;
        }
    }

    public boolean isLeader(Connection connection) {
        return connection.equals(leader);
    }

    public @Nullable Connection getLeader() {
        return leader;
    }

    public long getRestoreId() {
        return restoreId;
    }

    public boolean isConnected() {
        return leader != null;
    }

    public long getTerm() {
        return term;
    }

    /** Drops the message if there is no leader. */
    public void send(Message message) {
        if (leader != null) {
            leader.send(message);
        }
    }

    /** Sends the queued messages now. */
    public void flush() {
        if (leader != null) {
            leader.flush();
        }
    }

    /** Returns whether there is a leader whose ping is overdue by less than {@code timeout}. */
    public boolean isLeaderReachable(Duration timeout) {
        return leader != null && leader.getOverdueNanos() < timeout.toNanos();
    }
}
