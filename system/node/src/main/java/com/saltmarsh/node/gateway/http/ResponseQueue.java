package com.saltmarsh.node.gateway.http;

import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.socket.DuplexSocket;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Writes an HTTP/1 connection's responses in request order, and stops reading while too many are outstanding. */
final class ResponseQueue {
    private static final byte[] NO_BYTES = {};

    /** A request that arrives later than this after a response has not waited for that response. */
    private static final long MAX_FOLLOW_UP_NANOS = 1_000_000;

    private final HttpConnection connection;
    private final BidServer server;
    private final DuplexSocket socket;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);
    private boolean isWriteScheduled;
    private boolean isEnding;
    private long lastWriteNanos = System.nanoTime() - MAX_FOLLOW_UP_NANOS;

    ResponseQueue(HttpConnection connection) {
        this.connection = connection;
        server = connection.server;
        socket = connection.socket;
    }

    Exchange addExchange(Persistence persistence, long arrivalNanos) {
        var exchange = new Exchange(persistence, arrivalNanos);
        exchanges.add(exchange);
        updateBackpressure();
        return exchange;
    }

    void removeExchange(Exchange exchange) {
        exchanges.removeLastOccurrence(exchange);
    }

    /** Returns whether a response will be written without further input. */
    boolean isResponseDue() {
        return !exchanges.isEmpty() && !exchanges.element().reader.isAwaitingBody();
    }

    /** Ends the output once every queued request is answered. */
    void closeAfterResponses() {
        isEnding = true;
        if (exchanges.isEmpty()) {
            socket.endOutput();
        }
        updateBackpressure();
    }

    boolean canRead() {
        return isEnding || (exchanges.size() < BidServer.MAX_REQUESTS_PER_CONNECTION && socket.isWritable());
    }

    void updateBackpressure() {
        connection.unsentResponses.releaseWrittenBytes();
        socket.setReading(canRead());
    }

    /**
     * More responses of this connection can share the write. And a loop's writes take less CPU time in a row than between
     * its reads, so only a body, which is written among other bids, leaves at once. See journal/overload-backlog.md.
     */
    private void scheduleWrite() {
        if (!isWriteScheduled) {
            isWriteScheduled = true;
            EventLoops.runAfterIteration(server.loop, this::writeReadyResponses);
        }
    }

    private void writeReadyResponses() {
        isWriteScheduled = false;
        WireWriter output = server.outputBuffer;
        while (!exchanges.isEmpty() && exchanges.element().response != null) {
            byte[] response = exchanges.element().response;
            connection.unsentResponses.markWritten(exchanges.element().bodyBytes);
            isEnding |= exchanges.remove().persistence == Persistence.CLOSE;
            output.writeRaw(response, 0, response.length);
            if (output.size() >= BidServer.MAX_WRITE_BYTES) {
                server.flushOutput(socket);
            }
        }
        lastWriteNanos = System.nanoTime();
        server.flushOutput(socket);
        if (isEnding) {
            closeAfterResponses();
        }
        updateBackpressure();
    }

    /** One request and its position among the responses. */
    final class Exchange extends BidExchange {
        final RequestReader reader = new RequestReader(connection, this);

        private Persistence persistence;
        private byte @Nullable [] response;
        private int bodyBytes;

        private Exchange(Persistence persistence, long arrivalNanos) {
            super(arrivalNanos);
            this.persistence = persistence;
        }

        void markLast() {
            persistence = Persistence.CLOSE;
        }

        void sendContinue() {
            sendResponse(ResponseHead.CONTINUE, 0, NO_BYTES, 0);
        }

        @Override
        public boolean isBlocked() {
            if (exchanges.size() > 1) {
                for (Exchange queued : exchanges) {
                    if (queued.response == null) {
                        return queued != this;
                    }
                }
            }
            return false;
        }

        @Override
        public boolean followsResponse() {
            return getArrivalNanos() - lastWriteNanos < MAX_FOLLOW_UP_NANOS;
        }

        @Override
        public void flushResponse() {
            if (isWriteScheduled) {
                writeReadyResponses();
            }
        }

        @Override
        public @Nullable NoBidReason findNoBidReason(int responseBytes) {
            return connection.unsentResponses.findNoBidReason(responseBytes);
        }

        @Override
        protected void writeResponse(ResponseHead head, int contentLength, byte[] body, int sentLength) {
            bodyBytes = sentLength;
            connection.unsentResponses.addBytes(sentLength);
            WireWriter output = server.outputBuffer;
            output.writeRaw(head.http1Prefix, 0, head.http1Prefix.length);
            if (head.hasContentLength()) {
                byte[] digits = Integer.toString(contentLength).getBytes(StandardCharsets.US_ASCII);
                output.writeRaw(digits, 0, digits.length);
            }
            output.writeRaw(persistence.headEnd, 0, persistence.headEnd.length);
            output.writeRaw(body, 0, sentLength);
            if (exchanges.size() == 1 && sentLength > 0) {
                response = NO_BYTES; // It is in the output buffer already.
                writeReadyResponses();
            } else {
                response = output.toByteArray();
                output.clear();
                scheduleWrite();
            }
        }
    }
}
