package com.saltmarsh.node.gateway.http;

import com.saltmarsh.socket.DuplexSocket;
import com.saltmarsh.socket.SocketListener;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A caller's connection in one HTTP version, with its idle timeout. */
abstract class HttpConnection implements SocketListener {
    final BidServer server;
    final DuplexSocket socket;
    final UnsentResponses unsentResponses;
    final DecompressionQueue decompressionQueue;

    /** When the input that is being decoded reached this machine. */
    long inputArrivalNanos;

    private final Future<?> idleCheck;

    /** The idle checks since the last request. */
    private int idleCheckCount;

    HttpConnection(BidServer server, DuplexSocket socket) {
        this.server = server;
        this.socket = socket;
        unsentResponses = new UnsentResponses(server, socket);
        decompressionQueue = new DecompressionQueue(server.loop);
        long idleNanos = server.timeouts.idle().toNanos();
        idleCheck = server.loop.scheduleWithFixedDelay(this::closeIfIdle, idleNanos, idleNanos, TimeUnit.NANOSECONDS);
        server.connections.add(this);
        socket.setListener(this);
    }

    /** Starts no further request, and ends the connection after the responses. */
    abstract void stopReading();

    final void recordRequest() {
        idleCheckCount = 0;
    }

    /** Leaves the socket to another connection, or to nobody. */
    final void detachSocket() {
        idleCheck.cancel(false);
        unsentResponses.close();
        server.connections.remove(this);
    }

    /** The second check follows a whole period without a request, and the third a whole period for reading. */
    private void closeIfIdle() {
        idleCheckCount++;
        if (idleCheckCount == 2) {
            stopReading();
        } else if (idleCheckCount > 2) {
            socket.close();
        }
    }
}
