package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.LeaderCommand;

/** The wallet leader's view of Raft. */
public interface ReplicatedLog {
    /**
     * Appends a command as an entry of {@code term}, or drops it if that term is over. The commands of one term commit
     * in order, and only a suffix of them can be lost. It does not call back.
     */
    void append(long term, LeaderCommand command);
}
