package com.saltmarsh.node;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.transport.Connection;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.Service;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of a connection to a wallet replica. A frame is one message, or empty for a ping. Messages are encoded
 * and decoded on the socket's event loop.
 *
 * <p>A silent connection is closed, because TCP's retransmission backoff would outlast the partition. Silence is
 * counted in timer runs, so a local pause of any length counts once.
 */
public final class WalletLink implements com.saltmarsh.protocol.Connection, ConnectionListener {
    public static final Service SERVICE = new Service("wallet", 1);
    private static final Logger LOG = LoggerFactory.getLogger(WalletLink.class);
    private static final byte[] PING = new byte[0];
    private static final long PING_INTERVAL_MILLIS = 500;
    private static final int MAX_SILENT_INTERVALS = 4;
    private static final int MAX_QUEUED_MESSAGES = 4096;

    /** Receives a link's events, in order, on the link's executor. */
    public interface Handler {
        /** The link may be used from here on. */
        default void onConnected(WalletLink link) {}

        void onMessage(WalletLink link, Message message);

        /** Called exactly once, also for a link that never connected. */
        void onClosed(WalletLink link);
    }

    private final Executor executor;
    private final Handler handler;
    private final AtomicInteger queuedMessageCount = new AtomicInteger();
    private volatile @Nullable Connection socket;
    private int silentIntervalCount;
    private boolean hasSentInInterval;
    /** Confined to the executor. */
    private boolean isClosed;

    public WalletLink(Executor executor, Handler handler) {
        this.executor = executor;
        this.handler = handler;
    }

    @Override
    public void send(Message message) {
        Connection connection = Objects.requireNonNull(socket);
        if (connection.getEventLoop().inEventLoop()) {
            writeMessage(connection, message);
        } else {
            connection.getEventLoop().execute(Halt.guardTask(() -> writeMessage(connection, message)));
        }
    }

    @Override
    public void close() {
        isClosed = true;
        Objects.requireNonNull(socket).close();
    }

    @Override
    public void onOpen(Connection connection) {
        socket = connection;
        scheduleLivenessCheck(connection);
        executor.execute(() -> handler.onConnected(this));
    }

    @Override
    public void onFrame(Connection connection, byte[] bytes, int offset, int length) {
        silentIntervalCount = 0;
        if (length == 0) {
            return;
        }
        Message message = MessageCodec.INSTANCE.read(new WireReader(bytes, offset, length));
        if (queuedMessageCount.incrementAndGet() > MAX_QUEUED_MESSAGES) {
            LOG.warn(
                    "Closing connection to peer={}: it has more than {} unprocessed messages",
                    connection,
                    MAX_QUEUED_MESSAGES);
            connection.close();
            return;
        }
        executor.execute(() -> {
            queuedMessageCount.decrementAndGet();
            if (!isClosed) {
                handler.onMessage(this, message);
            }
        });
    }

    /** Part of a large frame also ends the silence. */
    @Override
    public void onReadComplete(Connection connection) {
        silentIntervalCount = 0;
    }

    @Override
    public void onClose(Connection connection) {
        executor.execute(() -> handler.onClosed(this));
    }

    private void writeMessage(Connection connection, Message message) {
        var frame = new WireWriter();
        MessageCodec.INSTANCE.write(message, frame);
        connection.send(frame);
        hasSentInInterval = true;
    }

    private void scheduleLivenessCheck(Connection connection) {
        var _ = connection
                .getEventLoop()
                .schedule(() -> checkLiveness(connection), PING_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkLiveness(Connection connection) {
        if (connection.isClosed() || ++silentIntervalCount > MAX_SILENT_INTERVALS) {
            connection.close();
            return;
        }
        if (!hasSentInInterval) {
            connection.send(PING);
        }
        hasSentInInterval = false;
        scheduleLivenessCheck(connection);
    }
}
