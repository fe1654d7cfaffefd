package com.saltmarsh.transport;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.VersionRange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Opens and accepts framed mutual TLS connections. Each starts with a {@link Handshake}, which verifies its addressee. */
public final class Transport {
    /** A dial of a node's previous address can last this long, which delays the next lookup. TCP would resend a SYN after 1 s. */
    private static final int CONNECT_TIMEOUT_MILLIS = 500;

    private static final int CLOSE_TIMEOUT_MILLIS = 100;

    /** Resolves names and probes their addresses, which can block. */
    private static final Executor SETUP_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("connection-setup").factory());

    /** Verifies certificates, which takes milliseconds. When a whole fleet connects, the event loops keep half of the cores. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
            Thread.ofPlatform().daemon().name("tls-handshake").factory());

    private final EventLoopGroup group;
    private final ClusterTls tls;
    private final Handshake handshake;

    public Transport(EventLoopGroup group, ClusterTls tls) {
        this(group, tls, () -> ClusterVersion.SUPPORTED);
    }

    /** Creates a transport whose new connections use one of the current {@code versions}. */
    public Transport(EventLoopGroup group, ClusterTls tls, Supplier<VersionRange> versions) {
        this(group, tls, new Handshake(Handshake.CLUSTER_PREFIX, versions));
    }

    private Transport(EventLoopGroup group, ClusterTls tls, Handshake handshake) {
        this.group = group;
        this.tls = tls;
        this.handshake = handshake;
    }

    /** Returns a transport on the same event loops whose handshake succeeds only with itself. */
    public Transport createIsolatedTransport() {
        return new Transport(group, tls, new Handshake(UUID.randomUUID() + "/", () -> ClusterVersion.SUPPORTED));
    }

    public boolean isIsolated() {
        return handshake.isIsolated();
    }

    /** Listens as the node {@code name}, which advertises the address that it binds. */
    public ServerSocket listen(Address address, String name, Map<Service, Supplier<ConnectionListener>> services)
            throws IOException {
        return listen(
                address, port -> new ServerIdentity(name, new Address(address.host(), port).toString()), services);
    }

    /**
     * Blocks until {@code address} is bound. Each accepted connection gets a listener from its service's supplier.
     *
     * @param identityFactory gets the bound port, for each connection
     */
    public ServerSocket listen(
            Address address,
            IntFunction<ServerIdentity> identityFactory,
            Map<Service, Supplier<ConnectionListener>> services)
            throws IOException {
        return ServerSocket.bind(group, address, channel -> {
            int port = ((InetSocketAddress) channel.parent().localAddress()).getPort();
            var connection =
                    new FramedConnection(channel, channel.eventLoop(), String.valueOf(channel.remoteAddress()));
            var handler = new ConnectionHandler(
                    connection,
                    null,
                    hello -> handshake.acceptHello(connection, hello, identityFactory.apply(port), services));
            channel.pipeline().addLast(createTlsHandler(tls.serverContext(), channel), handler);
        });
    }

    /**
     * Resolves the address and starts to connect. Frames may be sent at once, and no node but {@code addressee} receives
     * them. A failure or refusal is reported as {@code onClose}.
     */
    public FramedConnection connect(Addressee addressee, Service service, ConnectionListener listener) {
        EventLoop loop = group.next();
        SocketChannel channel = EventLoops.createClientChannel();
        channel.config().setKeepAlive(true).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        var connection = new FramedConnection(channel, loop, addressee.address());
        connection.setService(service);
        var handler = new ConnectionHandler(connection, listener, reply -> {
            Handshake.readReply(connection, reply);
            return listener;
        });
        channel.pipeline().addLast(createTlsHandler(tls.clientContext(), channel), handler);
        connection.registerChannel(() -> SETUP_EXECUTOR.execute(() -> Address.tryParse(addressee.address())
                .flatMap(AddressSelector::selectAddress)
                .ifPresentOrElse(
                        selected -> channel.connect(selected).addListener(ChannelFutureListener.CLOSE_ON_FAILURE),
                        connection::close)));
        connection.send(handshake.encodeHello(service, addressee));
        return connection;
    }

    private static SslHandler createTlsHandler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc(), HANDSHAKE_EXECUTOR);
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
        return handler;
    }
}
