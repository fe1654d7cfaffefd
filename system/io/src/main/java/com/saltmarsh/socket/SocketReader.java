package com.saltmarsh.socket;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Reads the sockets of one event loop mostly in the order in which they became readable. An iteration reads for a
 * bounded time, so that a backlog delays neither the responses to earlier requests nor the loop's other connections.
 */
final class SocketReader {
    private static final long MAX_ITERATION_NANOS = 300_000;

    /**
     * In a lasting backlog, which would make every request late, one of this many reads takes the newest socket. See
     * journal/worker-overload.md.
     */
    static final int NEWEST_READ_PERIOD = 8;

    private final EventLoop loop;
    private final BooleanSupplier hasLastingBacklog;
    private final ArrayDeque<TcpSocket> readableSockets = new ArrayDeque<>();
    private final Runnable readTask = this::readSockets;
    private final Runnable scheduleTask = this::scheduleRead;
    private boolean isReadScheduled;
    private int readIndex;

    SocketReader(EventLoop loop, BooleanSupplier hasLastingBacklog) {
        this.hasLastingBacklog = hasLastingBacklog;
        this.loop = loop;
    }

    void addSocket(TcpSocket socket) {
        readableSockets.add(socket);
        if (!isReadScheduled) {
            isReadScheduled = true;
            scheduleRead();
        }
    }

    private void scheduleRead() {
        if (!loop.isShuttingDown()) {
            loop.execute(readTask);
        }
    }

    private void readSockets() {
        long startNanos = System.nanoTime();
        do {
            readIndex = (readIndex + 1) % NEWEST_READ_PERIOD;
            (readIndex == 0 && hasLastingBacklog.getAsBoolean()
                            ? readableSockets.removeLast()
                            : readableSockets.removeFirst())
                    .readInput();
        } while (!readableSockets.isEmpty() && System.nanoTime() - startNanos < MAX_ITERATION_NANOS);
        isReadScheduled = !readableSockets.isEmpty();
        if (isReadScheduled) {
            EventLoops.runAfterIteration(loop, scheduleTask);
        }
    }
}
