package com.saltmarsh.load;

import com.saltmarsh.load.RequestBatch.PendingRequest;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One sender's connections to one gateway. A request that finds none available waits while another is opened. The newest
 * waiting request goes first, because under overload it is the only one that can still be answered in time.
 */
final class ConnectionPool {
    /** The gateway counts as failed when it has had requests for this long and has served none. */
    private static final long SILENCE_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Limits the burst of handshakes that a short stall of the gateway causes. */
    private static final int MAX_CONCURRENT_CONNECTS = 8;

    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final int LATENCY_SAMPLE_COUNT = 8;
    private static final long NEVER = Long.MAX_VALUE;

    private final Sender sender;
    private final EventLoop loop;
    private final SslContext tlsContext;
    private final Gateway gateway;
    private final int gatewayIndex;
    private final Set<BidConnection> connections = new HashSet<>();
    private final Deque<BidConnection> availableConnections = new ArrayDeque<>();
    private final Deque<PendingRequest> waitingRequests = new ArrayDeque<>();
    private int connectingCount;
    private long averageLatencyNanos;
    private long unservedSinceNanos = NEVER;

    ConnectionPool(Sender sender, EventLoop loop, SslContext tlsContext, Gateway gateway, int gatewayIndex) {
        this.sender = sender;
        this.loop = loop;
        this.tlsContext = tlsContext;
        this.gateway = gateway;
        this.gatewayIndex = gatewayIndex;
    }

    void submitRequest(PendingRequest pending, long nowNanos) {
        unservedSinceNanos = Math.min(unservedSinceNanos, nowNanos);
        while (!availableConnections.isEmpty()) {
            BidConnection connection = switch (sender.getConnectionOptions().reuse()) {
                case LIFO -> availableConnections.removeLast();
                case FIFO -> availableConnections.removeFirst();
            };
            connection.isAvailable = false;
            if (connection.hasCapacity()) {
                connection.sendRequest(pending, sender.encodeRequest(pending));
                releaseConnection(connection);
                return;
            }
        }
        waitingRequests.addLast(pending);
        if (connectingCount < MAX_CONCURRENT_CONNECTS && connections.size() < sender.getMaxConnectionsPerGateway()) {
            openConnection();
        }
    }

    void openConnection() {
        InetSocketAddress address = gateway.getAddress();
        Channel channel = EventLoops.createClientChannel();
        channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        if (gateway.usesTls()) {
            channel.pipeline()
                    .addLast(tlsContext.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        BidConnection connection = sender.getConnectionOptions().usesHttp2()
                ? new Http2BidConnection(this, channel, gateway)
                : new Http1BidConnection(this, channel, gateway);
        connections.add(connection);
        connectingCount++;
        channel.closeFuture().addListener(_ -> removeConnection(connection));
        loop.register(channel)
                .addListener(_ -> channel.connect(address).addListener(result -> {
                    connectingCount--;
                    if (result.isSuccess()) {
                        releaseConnection(connection);
                    } else {
                        avoidGateway();
                        channel.close();
                    }
                }));
    }

    void completeRequest(PendingRequest pending, RequestOutcome outcome, @Nullable Bid bid) {
        boolean isRefusal = outcome == RequestOutcome.UNAVAILABLE;
        if (gateway.isRefusing != isRefusal) {
            gateway.isRefusing = isRefusal;
        }
        if (outcome == RequestOutcome.LOST) {
            gateway.isHealthy = false;
        } else if (!isRefusal) {
            unservedSinceNanos = NEVER;
        }
        long latencyNanos = sender.recordAnswer(pending, gatewayIndex, outcome, bid);
        if (!isRefusal) {
            averageLatencyNanos +=
                    (Math.min(latencyNanos, SILENCE_LIMIT_NANOS) - averageLatencyNanos) / LATENCY_SAMPLE_COUNT;
        }
    }

    /** Returns the smoothed latency, or the time without an answer if that is longer. */
    long estimateLatencyNanos(long nowNanos) {
        return Math.max(averageLatencyNanos, nowNanos - Math.min(nowNanos, unservedSinceNanos));
    }

    /** Moves traffic off a gateway that refuses connections or ends keep-alive, until its next successful probe. */
    void avoidGateway() {
        gateway.isHealthy = false;
        gateway.isRefusing = false;
    }

    /** Uses the capacity that {@code connection} has. */
    void releaseConnection(BidConnection connection) {
        while (!waitingRequests.isEmpty() && connection.hasCapacity()) {
            PendingRequest pending = waitingRequests.removeLast();
            connection.sendRequest(pending, sender.encodeRequest(pending));
        }
        if (!connection.isAvailable && connection.hasCapacity()) {
            connection.isAvailable = true;
            availableConnections.addLast(connection);
        }
    }

    private void removeConnection(BidConnection connection) {
        connections.remove(connection);
        availableConnections.remove(connection);
    }

    /** Detects silence, and hands back the waiting requests that have expired or whose gateway has failed. */
    void checkProgress(long nowNanos) {
        if (unservedSinceNanos < nowNanos - SILENCE_LIMIT_NANOS) {
            gateway.isHealthy = false;
            unservedSinceNanos = NEVER;
        }
        for (int remaining = waitingRequests.size(); remaining > 0 && !waitingRequests.isEmpty(); remaining--) {
            if (gateway.isHealthy && !Sender.isExpired(waitingRequests.getFirst(), nowNanos)) {
                return;
            }
            sender.routeRequest(waitingRequests.removeFirst(), nowNanos);
        }
    }

    void abandonRequestsDueBefore(long limitNanos) {
        connections.stream()
                .filter(connection -> connection.hasRequestDueBefore(limitNanos))
                .toList()
                .forEach(connection -> connection.channel.close());
    }

    void closeConnections() {
        List.copyOf(connections).forEach(connection -> connection.channel.close());
    }
}
