package com.saltmarsh.socket;

import com.saltmarsh.os.FileDescriptors;
import com.saltmarsh.os.TimestampedReceiver;
import com.saltmarsh.transport.Address;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket whose connections are {@link DuplexSocket}s, each on the event loop that has the fewest. Any thread may call it. */
public final class TcpListener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TcpListener.class);
    private static final int MAX_ACCEPTS_PER_ITERATION = 16;

    /** The size of Netty's encoding of a peer's address. */
    private static final int PEER_ADDRESS_BYTES = 26;

    /**
     * An event loop that serves connections.
     *
     * @param initializer runs on the loop, and must set the socket's listener
     * @param hasLastingBacklog runs on the loop, and returns whether some reads should take the newest input first
     */
    public record Target(EventLoop loop, Consumer<DuplexSocket> initializer, BooleanSupplier hasLastingBacklog) {
        public Target(EventLoop loop, Consumer<DuplexSocket> initializer) {
            this(loop, initializer, () -> false);
        }
    }

    private final Socket socket;
    private final int port;
    private final IoEventLoop acceptLoop;
    private final List<LoopConnections> loops;
    private final Acceptor acceptor = new Acceptor();
    private final IoRegistration registration;
    private int nextLoopIndex;

    public TcpListener(
            EventLoop loop, Address address, @Nullable SslContext tlsContext, Consumer<DuplexSocket> initializer)
            throws IOException {
        this(address, tlsContext, List.of(new Target(loop, initializer)));
    }

    /** Blocks until {@code address} is bound. Port 0 selects a free port. The first target's loop accepts. */
    public TcpListener(Address address, @Nullable SslContext tlsContext, List<Target> targets) throws IOException {
        socket = bindSocket(address);
        port = socket.localAddress().getPort();
        loops = targets.stream()
                .map(target -> new LoopConnections(target, tlsContext))
                .toList();
        acceptLoop = (IoEventLoop) targets.getFirst().loop();
        registration = acceptLoop.register(acceptor).syncUninterruptibly().getNow();
        runOnLoop(acceptLoop, () -> {
            loops.getFirst().startTicks();
            registration.submit(EpollIoOps.EPOLLIN);
        });
    }

    /** An accepted socket inherits the options, and so has timestamps before it is accepted. */
    private static Socket bindSocket(Address address) throws IOException {
        Epoll.ensureAvailability();
        InetSocketAddress socketAddress = address.resolve();
        Socket socket = Socket.newSocketStream();
        try {
            if (socketAddress.isUnresolved()) {
                throw new IOException("the host is unknown");
            }
            socket.setReuseAddress(true);
            socket.setKeepAlive(true);
            socket.setTcpNoDelay(true);
            socket.setIntOpt(TimestampedReceiver.SOL_SOCKET, TimestampedReceiver.SO_TIMESTAMPNS, 1);
            socket.bind(socketAddress);
            socket.listen(NetUtil.SOMAXCONN);
            return socket;
        } catch (IOException exception) {
            socket.close();
            throw new IOException(
                    "cannot listen on address=%s: %s".formatted(address, exception.getMessage()), exception);
        }
    }

    public int getPort() {
        return port;
    }

    public int getConnectionCount() {
        return loops.stream().mapToInt(loop -> loop.count.get()).sum();
    }

    /** Closes only the listening socket, and waits until the port is free. */
    public void stopAccepting() {
        runOnLoop(acceptLoop, acceptor::close);
    }

    /** Closes the listening socket and its connections. */
    @Override
    public void close() {
        stopAccepting();
        loops.forEach(loop -> runOnLoop(loop.resources.loop, loop::closeConnections));
    }

    /** A loop that shuts down closes its sockets by itself. */
    private static void runOnLoop(EventLoop loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else if (!loop.isShuttingDown()) {
            loop.submit(task).syncUninterruptibly();
        }
    }

    /** Ties go to the loops in turn, so that short connections are spread too. */
    private void assignConnection(Socket accepted) throws IOException {
        if (getConnectionCount() >= FileDescriptors.MAX_CONNECTIONS) {
            accepted.close();
            return;
        }
        nextLoopIndex = (nextLoopIndex + 1) % loops.size();
        LoopConnections selected = loops.get(nextLoopIndex);
        for (LoopConnections loop : loops) {
            if (loop.count.get() < selected.count.get()) {
                selected = loop;
            }
        }
        selected.submitSocket(accepted, loops.getFirst().resources.stalls.copyDetector());
    }

    /** The connections of one event loop. */
    private final class LoopConnections {
        final LoopResources resources;

        /** Includes the sockets that are on their way to the loop. */
        final AtomicInteger count = new AtomicInteger();

        private final Set<TcpSocket> connections = new HashSet<>();
        private final UnaryOperator<DuplexSocket> tlsWrapper;
        private final Consumer<DuplexSocket> initializer;

        /** Only the accepting loop and those with connections tick, so that an unused loop sleeps. */
        private @Nullable Future<?> stallTicks;

        LoopConnections(Target target, @Nullable SslContext tlsContext) {
            EventLoop loop = target.loop();
            initializer = target.initializer();
            resources = new LoopResources(loop, target.hasLastingBacklog());
            tlsWrapper = tlsContext == null ? UnaryOperator.identity() : TlsSocket.createWrapper(loop, tlsContext);
        }

        void startTicks() {
            stallTicks = resources.loop.scheduleWithFixedDelay(
                    () -> resources.stalls.recordTick(System.nanoTime()),
                    0,
                    StallDetector.TICK_NANOS,
                    TimeUnit.NANOSECONDS);
        }

        private void stopTicks() {
            if (stallTicks != null) {
                stallTicks.cancel(false);
                stallTicks = null;
            }
        }

        /** {@code acceptorStalls} covers the time before the socket has a loop. */
        void submitSocket(Socket accepted, StallDetector acceptorStalls) {
            count.incrementAndGet();
            resources.loop.execute(() -> addConnection(accepted, acceptorStalls));
        }

        private void addConnection(Socket accepted, StallDetector acceptorStalls) {
            if (stallTicks == null) {
                resources.stalls = acceptorStalls;
                startTicks();
            }
            var connection = new TcpSocket(accepted, resources, this::removeConnection);
            connections.add(connection);
            try {
                // On the event loop, a registration completes at once.
                connection.setRegistration(resources.loop.register(connection).resultNow());
                initializer.accept(tlsWrapper.apply(connection));
            } catch (RuntimeException exception) {
                LOG.warn("Cannot serve a connection on port={}", port, exception);
                connection.close();
            }
        }

        private void removeConnection(TcpSocket connection) {
            connections.remove(connection);
            count.decrementAndGet();
            if (connections.isEmpty() && !resources.loop.equals(acceptLoop)) {
                stopTicks();
            }
        }

        void closeConnections() {
            stopTicks();
            List.copyOf(connections).forEach(TcpSocket::close);
        }
    }

    private final class Acceptor implements EpollIoHandle {
        private final byte[] peerAddress = new byte[PEER_ADDRESS_BYTES];

        @Override
        public FileDescriptor fd() {
            return socket;
        }

        @Override
        public void handle(IoRegistration eventRegistration, IoEvent event) {
            try {
                for (int count = 0; count < MAX_ACCEPTS_PER_ITERATION; count++) {
                    int descriptor = socket.accept(peerAddress);
                    if (descriptor < 0) {
                        return;
                    }
                    assignConnection(new Socket(descriptor));
                }
            } catch (IOException exception) {
                LOG.debug("Cannot accept a connection on port={}", port, exception);
            }
        }

        @Override
        public void close() {
            registration.cancel();
            try {
                socket.close();
            } catch (IOException exception) {
                LOG.warn("Cannot close port={}", port, exception);
            }
        }
    }
}
