package com.saltmarsh.node.gateway.http;

import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.socket.DuplexSocket;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of one connection's responses that the kernel has not taken. A charged response cannot be dropped, so
 * memory is bounded by refusing further bids.
 */
final class UnsentResponses {
    static final int MAX_CONNECTION_BYTES = 8 << 20;
    static final int MAX_SERVER_BYTES = 256 << 20;

    /** What a connection may have even above the server's limit, so that callers who read are still served. */
    static final int MIN_CONNECTION_BYTES = 32 << 10;

    private final BidServer server;
    private final DuplexSocket socket;
    private long byteCount;

    /** The part of {@link #byteCount} that the socket has. */
    private long writtenByteCount;

    private boolean isClosed;

    UnsentResponses(BidServer server, DuplexSocket socket) {
        this.server = server;
        this.socket = socket;
    }

    /** See {@link BidExchange#findNoBidReason}. */
    @Nullable
    NoBidReason findNoBidReason(int responseBytes) {
        if (!socket.isOutputOpen()) {
            return NoBidReason.UNAVAILABLE;
        }
        int maxBytes = server.unsentByteCount < MAX_SERVER_BYTES / server.loopCount
                ? MAX_CONNECTION_BYTES
                : MIN_CONNECTION_BYTES;
        return byteCount + responseBytes > maxBytes ? NoBidReason.OVERLOAD : null;
    }

    void addBytes(long addedCount) {
        if (!isClosed) {
            byteCount += addedCount;
            server.unsentByteCount += addedCount;
        }
    }

    void markWritten(int writtenCount) {
        writtenByteCount += writtenCount;
    }

    /** Has no effect while the socket keeps output. */
    void releaseWrittenBytes() {
        if (socket.isWritable()) {
            addBytes(-writtenByteCount);
            writtenByteCount = 0;
        }
    }

    void close() {
        addBytes(-byteCount);
        isClosed = true;
    }
}
