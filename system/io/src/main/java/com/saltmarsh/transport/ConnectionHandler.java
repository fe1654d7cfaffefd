package com.saltmarsh.transport;

import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.channels.NotYetConnectedException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a channel's events into calls of a {@link ConnectionListener}. The first frame is the handshake. */
final class ConnectionHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);
    private static final WarningLimiter WARNING_LIMITER = new WarningLimiter(System::nanoTime);

    /**
     * Covers name resolution, TCP, TLS and the first frame. It is long, because a server that a whole fleet dials at
     * once would otherwise spend its time on handshakes that have already timed out.
     */
    private static final int OPEN_TIMEOUT_SECONDS = 10;

    /** A side that waits in the handshake has nothing to retransmit, so only a probe finds that its peer has rebooted. */
    private static final int HANDSHAKE_KEEPALIVE_SECONDS = 1;

    private static final int OPEN_KEEPALIVE_SECONDS = 60;

    private final FramedConnection connection;
    private final Function<WireReader, ConnectionListener> handshake;
    private final FrameDecoder decoder = new FrameDecoder(this::deliverFrame);
    private @Nullable ConnectionListener listener;
    private @Nullable Future<?> openTimeout;
    private boolean isOpen;

    /**
     * Creates the handler of one channel.
     *
     * @param listener receives {@code onClose} if the handshake never completes
     * @param handshake checks the first frame and returns the listener, or throws {@link WireFormatException}
     */
    ConnectionHandler(
            FramedConnection connection,
            @Nullable ConnectionListener listener,
            Function<WireReader, ConnectionListener> handshake) {
        this.connection = connection;
        this.listener = listener;
        this.handshake = handshake;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        connection.setKeepAliveInterval(HANDSHAKE_KEEPALIVE_SECONDS);
        openTimeout = context.executor().schedule(connection::close, OPEN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> {
            cancelOpenTimeout();
            connection.markClosed();
            context.executor().execute(this::notifyClose);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.flush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            if (!connection.isClosed()) {
                decoder.decodeFrames(input);
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isOpen && listener != null && !connection.isClosed()) {
            listener.onReadComplete(connection);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        switch (cause) {
            case DecoderException _
            when cause.getCause() instanceof SSLHandshakeException ->
                logWarning("the TLS handshake failed; both ends need the certificates of one 'saltmarsh init': "
                        + cause.getMessage());
            case WireFormatException _, DecoderException _ -> logWarning(String.valueOf(cause.getMessage()));
            // Netty reports ENOTCONN as a NotYetConnectedException.
            case IOException _, NotYetConnectedException _ ->
                LOG.debug("Lost connection to peer={}: {}", connection, cause.getMessage());
            default -> reportUncaughtException(cause);
        }
        connection.close();
    }

    private void logWarning(String cause) {
        WARNING_LIMITER
                .tryAdmitWarning(cause)
                .ifPresent(suppressedCount -> LOG.warn(
                        "Closing connection to peer={}: {}{}",
                        connection,
                        cause,
                        suppressedCount == 0
                                ? ""
                                : " (suppressedCount=%d connection warnings since the previous one)"
                                        .formatted(suppressedCount)));
    }

    private void deliverFrame(byte[] bytes, int length) {
        if (connection.isClosed()) {
            return;
        }
        if (isOpen && listener != null) {
            listener.onFrame(connection, bytes, 0, length);
        } else {
            listener = handshake.apply(new WireReader(bytes, 0, length));
            isOpen = true;
            cancelOpenTimeout();
            connection.setKeepAliveInterval(OPEN_KEEPALIVE_SECONDS);
            listener.onOpen(connection);
        }
    }

    private void cancelOpenTimeout() {
        Objects.requireNonNull(openTimeout).cancel(false);
    }

    private void notifyClose() {
        try {
            if (listener != null) {
                listener.onClose(connection);
            }
        } catch (RuntimeException | Error exception) {
            reportUncaughtException(exception);
        }
    }

    /** Netty would log the exception and continue, with the listener's state half updated. */
    private static void reportUncaughtException(Throwable exception) {
        Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), exception);
    }
}
