package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Requests and responses between Raft ports, over mutual TLS. It has its own event loop, so that heartbeats do not
 * wait for the application. A member's identity is its Raft address, so only the replica that advertises an address
 * gets the requests for it.
 *
 * <p>A request frame is id, type, cluster id and body. A response frame is id, error code, and body or error message.
 */
public final class RaftTransport implements AutoCloseable {
    private static final Service SERVICE = new Service("raft");
    private static final RequestType[] REQUEST_TYPES = RequestType.values();
    private static final int MAX_HEADER_BYTES = 48;
    /** A silent connection is replaced, because TCP's retransmission backoff would outlast the partition. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Runs on the event loop, in the order of each connection's requests. */
    interface RequestHandler {
        CompletableFuture<byte[]> handleRequest(RequestType type, long clusterId, byte[] body);
    }

    /** Each peer has one connection for each class, so that heartbeats and votes do not wait behind log entries. */
    enum TrafficClass {
        CONTROL,
        DATA
    }

    private record Route(String address, TrafficClass trafficClass) {}

    private record PendingRequest(WireWriter frame, CompletableFuture<byte[]> response, Future<?> timeoutTask) {}

    private final EventLoop loop = EventLoops.createLoop("raft-io");
    private final Transport transport;
    private final Map<Route, PeerConnection> connections = new HashMap<>();

    public RaftTransport(ClusterTls tls) {
        this(tls, UnaryOperator.identity());
    }

    private RaftTransport(ClusterTls tls, UnaryOperator<Transport> decorator) {
        transport = decorator.apply(new Transport(loop, tls));
    }

    /** Returns a transport that connects only to its own ports. */
    static RaftTransport createIsolated(ClusterTls tls) {
        return new RaftTransport(tls, Transport::createIsolatedTransport);
    }

    void listen(Address address, ServerIdentity identity, RequestHandler handler) throws IOException {
        ConnectionListener listener = (connection, bytes, offset, length) ->
                serveRequest(connection, new WireReader(bytes, offset, length), handler);
        transport.listen(address, _ -> identity, Map.of(SERVICE, () -> listener));
    }

    /** Sends a request, in order with this thread's earlier requests of {@code trafficClass} to {@code address}. */
    CompletableFuture<byte[]> sendRequest(
            String address,
            TrafficClass trafficClass,
            RequestType type,
            long clusterId,
            byte[] body,
            long timeoutMillis) {
        var response = new CompletableFuture<byte[]>();
        try {
            loop.execute(() -> openConnection(new Route(address, trafficClass))
                    .sendRequest(type, clusterId, body, timeoutMillis, response));
        } catch (RejectedExecutionException closed) {
            response.completeExceptionally(closed);
        }
        return response;
    }

    /** Closes the port and every connection. */
    @Override
    public void close() {
        var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private PeerConnection openConnection(Route route) {
        // A follower sends only probes. Its data connection must be open before it becomes the leader.
        connections.computeIfAbsent(new Route(route.address(), TrafficClass.DATA), PeerConnection::new);
        return connections.computeIfAbsent(route, PeerConnection::new);
    }

    /** Closes both connections, because an idle one would not detect that its peer was restarted or partitioned. */
    private void closeConnections(String address, RaftRequestException connectFailure) {
        for (TrafficClass trafficClass : TrafficClass.values()) {
            PeerConnection peer = connections.remove(new Route(address, trafficClass));
            if (peer != null) {
                peer.connectFailure = connectFailure;
                peer.connection.close();
            }
        }
    }

    private static void serveRequest(FramedConnection connection, WireReader request, RequestHandler handler) {
        long requestId = request.readLong();
        RequestType type = request.readEnum(REQUEST_TYPES);
        long clusterId = request.readFixedLong();
        var _ = CompletableFuture.completedFuture(request.readBytes())
                .thenCompose(body -> handler.handleRequest(type, clusterId, body))
                .whenComplete((body, failure) -> {
                    var response = new WireWriter();
                    response.writeLong(requestId);
                    if (failure == null) {
                        response.writeInt(0);
                        response.writeBytes(body);
                    } else {
                        RaftRequestException exception = RaftRequestException.from(failure);
                        response.writeInt(exception.error().getNumber());
                        response.writeString(String.valueOf(exception.getMessage()));
                    }
                    connection.send(response);
                });
    }

    private final class PeerConnection implements ConnectionListener {
        private final String address;
        private final FramedConnection connection;
        private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
        private long nextRequestId;
        private boolean isOpen;
        private boolean isSilent;
        private long silenceStartNanos;

        /** Set by whichever connection to this address ends first, because only that one may have learned the cause. */
        private @Nullable RaftRequestException connectFailure;

        PeerConnection(Route route) {
            this.address = route.address();
            this.connection = transport.connect(Addressee.ofAdvertisedAddress(address), SERVICE, this);
        }

        void sendRequest(
                RequestType type, long clusterId, byte[] body, long timeoutMillis, CompletableFuture<byte[]> response) {
            long requestId = nextRequestId++;
            var frame = new WireWriter(MAX_HEADER_BYTES + body.length);
            frame.writeLong(requestId);
            frame.writeEnum(type);
            frame.writeFixedLong(clusterId);
            frame.writeBytes(body);
            Future<?> timeoutTask =
                    loop.schedule(() -> expireRequest(requestId, timeoutMillis), timeoutMillis, TimeUnit.MILLISECONDS);
            pendingRequests.put(requestId, new PendingRequest(frame, response, timeoutTask));
            if (!isSilent) {
                isSilent = true;
                silenceStartNanos = System.nanoTime();
            }
            if (isOpen) {
                connection.send(frame);
            }
        }

        /** Requests wait until here, so that those of a connection that never opens are known to have had no effect. */
        @Override
        public void onOpen(FramedConnection opened) {
            isOpen = true;
            pendingRequests.values().forEach(request -> opened.send(request.frame()));
        }

        @Override
        public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
            isSilent = false;
            var response = new WireReader(bytes, offset, length);
            long requestId = response.readLong();
            int errorCode = response.readInt();
            byte[] body = response.readBytes();
            PendingRequest request = pendingRequests.remove(requestId);
            if (request == null) {
                return;
            }
            request.timeoutTask().cancel(false);
            if (errorCode == 0) {
                request.response().complete(body);
            } else {
                request.response()
                        .completeExceptionally(new RaftRequestException(
                                RaftError.forNumber(errorCode), new String(body, StandardCharsets.UTF_8)));
            }
        }

        @Override
        public void onClose(FramedConnection closed) {
            discardConnections();
            var failure = isOpen
                    ? new RaftRequestException(RaftError.ECANCELED, "lost the connection to replica=" + address)
                    : Objects.requireNonNull(connectFailure);
            List.copyOf(pendingRequests.keySet()).forEach(requestId -> failRequest(requestId, failure));
        }

        private RaftRequestException createConnectFailure() {
            return connection
                    .findServerIdentity()
                    .filter(server -> !Addressee.ofAdvertisedAddress(address).matchesServer(server))
                    .map(server -> RaftRequestException.createWrongAddressee(address, server))
                    .orElseGet(() ->
                            new RaftRequestException(RaftError.EHOSTDOWN, "cannot connect to replica=" + address));
        }

        private void expireRequest(long requestId, long timeoutMillis) {
            failRequest(
                    requestId,
                    new RaftRequestException(
                            RaftError.ETIMEDOUT,
                            "replica=%s did not answer within timeoutMillis=%d".formatted(address, timeoutMillis)));
            // Before the connection opens, the transport's own timeout applies.
            if (isOpen && isSilent && System.nanoTime() - silenceStartNanos > MAX_SILENCE_NANOS) {
                discardConnections();
            }
        }

        private void discardConnections() {
            if (connections.containsValue(this)) {
                closeConnections(address, createConnectFailure());
            }
        }

        private void failRequest(long requestId, RaftRequestException failure) {
            PendingRequest request = pendingRequests.remove(requestId);
            if (request != null) {
                request.timeoutTask().cancel(false);
                request.response().completeExceptionally(failure);
            }
        }
    }
}
