package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.ConnectionOptions;
import com.saltmarsh.load.ConnectionOptions.Reuse;

/** How the generator uses its connections. */
enum Client {
    /** HTTP/1.1, on the newest idle connection. */
    LIFO,
    /** HTTP/1.1, on {@link #FIFO_CONNECTIONS_PER_LOOP} connections for each of the system's event loops, in turn. */
    FIFO,
    HTTP2;

    private static final int FIFO_CONNECTIONS_PER_LOOP = 4000;

    /** A process may often open only 20,000 files. */
    private static final int MAX_CONNECTIONS = 18_000;

    ConnectionOptions createOptions(int loopCount) {
        int fifoCount = Math.min(FIFO_CONNECTIONS_PER_LOOP * loopCount, MAX_CONNECTIONS);
        return switch (this) {
            case LIFO -> ConnectionOptions.DEFAULTS;
            case FIFO -> new ConnectionOptions(fifoCount, fifoCount, Reuse.FIFO, /* usesHttp2= */ false);
            case HTTP2 -> new ConnectionOptions(0, 0, Reuse.FIFO, /* usesHttp2= */ true);
        };
    }
}
