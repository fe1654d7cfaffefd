package com.saltmarsh.http;

import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds when each connection entered an accept queue that is never empty: after it was missing from the queue's length. */
final class AcceptQueueHistory {
    /** At most {@code connectionCount} connections had entered the queue at {@code nanos}. */
    private record Sample(long nanos, long connectionCount) {}

    private final Queue<Sample> samples = new ArrayDeque<>();
    /** Netty offers TCP_INFO only on this class. It shares the listener's descriptor, and is never registered or closed. */
    private final EpollSocketChannel listenerView;

    private long acceptedCount;
    private long earliestNanos = Long.MIN_VALUE;

    AcceptQueueHistory(EpollServerSocketChannel listener) {
        listenerView = new EpollSocketChannel(listener.fd().intValue());
    }

    /** Must be called before the next connection is accepted. Returns a time before this one entered the queue. */
    long recordAccept() {
        acceptedCount++;
        while (!samples.isEmpty() && samples.element().connectionCount() < acceptedCount) {
            earliestNanos = samples.remove().nanos();
        }
        long nanos = System.nanoTime();
        // For a listening socket, Linux reports the length of the accept queue in tcpi_unacked.
        samples.add(new Sample(nanos, acceptedCount + listenerView.tcpInfo().unacked()));
        return earliestNanos;
    }
}
