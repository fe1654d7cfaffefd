package com.saltmarsh.transport;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Opens and accepts framed mutual TLS connections. The client's first frame is a service name and version. The
 * server's first frame is the reason for a refusal, or an empty string.
 */
public final class Transport {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int CLOSE_TIMEOUT_MILLIS = 100;

    /** Resolves names, which can block. */
    private static final Executor SETUP_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("connection-setup").factory());

    /** Verifies certificates, which takes milliseconds. When a whole fleet connects, the event loops keep half of the cores. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
            Thread.ofPlatform().daemon().name("tls-handshake").factory());

    private final EventLoopGroup group;
    private final ClusterTls tls;
    private final String servicePrefix;

    public Transport(EventLoopGroup group, ClusterTls tls) {
        this(group, tls, "");
    }

    private Transport(EventLoopGroup group, ClusterTls tls, String servicePrefix) {
        this.group = group;
        this.tls = tls;
        this.servicePrefix = servicePrefix;
    }

    /** Returns a transport on the same event loops whose handshake succeeds only with itself. */
    public Transport createIsolatedTransport() {
        return new Transport(group, tls, UUID.randomUUID() + "/");
    }

    public boolean isIsolated() {
        return !servicePrefix.isEmpty();
    }

    /** Blocks until {@code address} is bound. Each accepted connection gets a listener from its service's supplier. */
    public ServerSocket listen(Address address, Map<Service, Supplier<ConnectionListener>> services)
            throws IOException {
        return ServerSocket.bind(group, address, channel -> {
            var connection =
                    new FramedConnection(channel, channel.eventLoop(), String.valueOf(channel.remoteAddress()));
            channel.pipeline()
                    .addLast(
                            createTlsHandler(tls.serverContext(), channel),
                            new ConnectionHandler(
                                    connection, null, hello -> acceptService(connection, hello, services)));
        });
    }

    /** Starts to connect. Frames may be sent at once, and a failure is reported as {@code onClose}. */
    public FramedConnection connect(Address address, Service service, ConnectionListener listener) {
        return connect(address.toString(), service, listener);
    }

    /** Connects to an address that another node sent. An invalid one fails like any other connection. */
    public FramedConnection connect(String address, Service service, ConnectionListener listener) {
        EventLoop loop = group.next();
        SocketChannel channel = EventLoops.createClientChannel();
        channel.config().setKeepAlive(true).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        var connection = new FramedConnection(channel, loop, address);
        connection.setService(service);
        var handler = new ConnectionHandler(connection, listener, reply -> {
            String refusal = reply.readString();
            if (!refusal.isEmpty()) {
                throw new WireFormatException(refusal);
            }
            return listener;
        });
        channel.pipeline().addLast(createTlsHandler(tls.clientContext(), channel), handler);
        connection.registerChannel(() -> SETUP_EXECUTOR.execute(() -> Address.tryParse(address)
                .ifPresentOrElse(
                        parsed -> channel.connect(parsed.resolve()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE),
                        connection::close)));

        var hello = new WireWriter();
        hello.writeString(servicePrefix + service.name());
        hello.writeInt(service.version());
        connection.send(hello);
        return connection;
    }

    private ConnectionListener acceptService(
            FramedConnection connection, WireReader hello, Map<Service, Supplier<ConnectionListener>> services) {
        String name = hello.readString();
        int version = hello.readInt();
        var reply = new WireWriter();
        for (var entry : services.entrySet()) {
            Service service = entry.getKey();
            if (name.equals(servicePrefix + service.name()) && service.version() == version) {
                connection.setService(service);
                reply.writeString("");
                connection.send(reply);
                return entry.getValue().get();
            }
        }
        String refusal = "the client requested service=%s version=%d, but the server supports %s"
                .formatted(
                        name,
                        version,
                        services.keySet().stream()
                                .map(service -> service.name() + " version=" + service.version())
                                .toList());
        reply.writeString(refusal);
        connection.send(reply);
        throw new WireFormatException(refusal);
    }

    private static SslHandler createTlsHandler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc(), HANDSHAKE_EXECUTOR);
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
        return handler;
    }
}
