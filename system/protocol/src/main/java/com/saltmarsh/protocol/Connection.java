package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.wire.ClusterVersion;

/** An ordered message channel that loses only a suffix. Neither method calls back into the protocol. */
public interface Connection {
    /** Queues a message, or drops it if the connection is closed. */
    void send(Message message);

    /** Sends the queued messages now. Otherwise they leave after the node's next poll. */
    default void flush() {}

    /** Closes the connection after an attempt to send the queued messages. */
    void close();

    /** Returns the newest cluster version whose messages the peer reads, or 0 while that is unknown. */
    default int getVersion() {
        return ClusterVersion.SUPPORTED.newest();
    }

    /** Returns for how long the peer's next ping has been overdue. Only connections to a wallet replica have pings. */
    default long getOverdueNanos() {
        return 0;
    }
}
