package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.DuplexSocket;
import com.saltmarsh.socket.TcpListener;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server of {@code POST /openrtb2/bid} and the health endpoints. It serves the connections of one event loop. */
public final class BidServer {
    public static final String BID_PATH = "/openrtb2/bid";
    public static final int MAX_BODY_BYTES = 256 << 10;

    static final int MAX_HEADER_BYTES = 20 << 10;

    /** The limit of pipelined requests, or of concurrent streams. */
    static final int MAX_REQUESTS_PER_CONNECTION = 256;

    /** Responses of one connection are collected up to this size for one write. */
    static final int MAX_WRITE_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BidServer.class);
    private static final Duration DELIVERY_POLL_INTERVAL = Duration.ofMillis(10);

    /**
     * The time limits of a connection.
     *
     * @param deadline from a request's first byte until an incomplete body gets a no-bid
     * @param upload the silence inside a request that ends its connection
     * @param idle the least time without a request that ends a connection, and then the least time that the caller has
     *     to read its responses
     */
    public record Timeouts(Duration deadline, Duration upload, Duration idle) {
        public static Timeouts of(Duration deadline) {
            return new Timeouts(deadline, Duration.ofSeconds(5), Duration.ofMinutes(10));
        }
    }

    final EventLoop loop;
    final TokenStore tokens;
    final HealthEndpoints health;
    final Timeouts timeouts;
    final BidHandler handler;
    final int loopCount;
    final BodyMemory bodyMemory;
    final HeadCache headCache = new HeadCache();
    final Set<HttpConnection> connections = new HashSet<>();

    /** Shared by all connections, and empty between calls. */
    final WireWriter outputBuffer = new WireWriter(MAX_WRITE_BYTES);

    /** The sum over the {@link UnsentResponses} of all connections. */
    long unsentByteCount;

    private volatile boolean isKeepAliveEnabled = true;

    public BidServer(EventLoop loop, TokenStore tokens, HealthEndpoints health, Timeouts timeouts, BidHandler handler) {
        this(loop, 1, tokens, health, timeouts, handler);
    }

    /** Creates one of {@code loopCount} servers, which divide the limits on memory. */
    public BidServer(
            EventLoop loop,
            int loopCount,
            TokenStore tokens,
            HealthEndpoints health,
            Timeouts timeouts,
            BidHandler handler) {
        this.loopCount = loopCount;
        bodyMemory = new BodyMemory(loopCount);
        this.loop = loop;
        this.tokens = tokens;
        this.health = health;
        this.timeouts = timeouts;
        this.handler = handler;
    }

    public TcpListener listen(HttpBinding binding) throws IOException {
        return listen(List.of(this), binding);
    }

    /** Opens one port, whose connections are divided evenly among {@code servers}. */
    public static TcpListener listen(List<BidServer> servers, HttpBinding binding) throws IOException {
        return new TcpListener(
                binding.address(),
                binding.tlsContext(),
                servers.stream()
                        .map(server -> new TcpListener.Target(
                                server.loop, server::serveSocket, server.handler::hasLastingBacklog))
                        .toList());
    }

    public void serveSocket(DuplexSocket socket) {
        var _ = new Http1Connection(this, socket);
    }

    /** Ends every connection, and blocks until an exit would lose no response, or for {@code timeout}. */
    public void endConnections(Duration timeout) throws InterruptedException {
        endConnections(List.of(this), timeout);
    }

    /** Does {@link #endConnections(Duration)} for all {@code servers} at once. */
    public static void endConnections(List<BidServer> servers, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        Set<HttpConnection> endingConnections = new HashSet<>();
        for (BidServer server : servers) {
            server.loop
                    .submit(() -> {
                        endingConnections.addAll(server.connections);
                        List.copyOf(server.connections).forEach(HttpConnection::stopReading);
                    })
                    .await();
        }
        do {
            Thread.sleep(DELIVERY_POLL_INTERVAL);
            for (BidServer server : servers) {
                server.loop
                        .submit(() -> endingConnections.removeIf(connection ->
                                connection.server.equals(server) && connection.socket.isOutputDelivered()))
                        .await();
            }
        } while (!endingConnections.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos());
        if (!endingConnections.isEmpty()) {
            LOG.warn(
                    "The callers of connectionCount={} did not read their responses before the drain timeout",
                    endingConnections.size());
        }
    }

    /** Makes the next request of each connection its last. */
    public void disableKeepAlive() {
        isKeepAliveEnabled = false;
    }

    boolean isKeepAliveEnabled() {
        return isKeepAliveEnabled;
    }

    /** Moves the content of {@link #outputBuffer} to {@code socket}. */
    void flushOutput(DuplexSocket socket) {
        int length = outputBuffer.size();
        outputBuffer.clear();
        socket.writeBytes(outputBuffer.array(), 0, length);
    }
}
