package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.LeaderCommand;

/** A wallet replica's view of Raft. The defaults describe a group of one replica. */
public interface ReplicatedLog {
    /** The longest wait of a group of appends that is not urgent. */
    long GROUP_INTERVAL_NANOS = 5_000_000;

    /**
     * Appends a command as an entry of {@code term}, or drops it if that term is over. The commands of one term commit
     * in order, and only a suffix of them can be lost. It does not call back.
     */
    void append(long term, LeaderCommand command);

    /** Follows each group of appends. Unless it {@code isUrgent}, the group may wait for others. */
    default void flushAppends(boolean isUrgent) {}

    /** Returns the term of the leader that this replica follows, or 0 if it leads or knows no leader. */
    default long getFollowedTerm() {
        return 0;
    }

    /** Asks the leader of {@code term} to transfer the leadership to this replica. The request may be lost or refused. */
    default void requestLeadership(long term) {}
}
