package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message;

/** The protocol logic of one process. One thread makes all calls, and none from inside another. */
public interface ProtocolNode {
    void onMessage(Connection connection, Message message);

    /** Reports that a connection ended or could not be established. No message of it may follow. */
    void onClosed(Connection connection);

    /**
     * Sends batched work and runs timers. Call it after each batch of events.
     *
     * @return the longest delay in nanoseconds until the next call
     */
    long poll();
}
