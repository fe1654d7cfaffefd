package com.saltmarsh.node;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.PingTimer;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.transport.Service;
import com.saltmarsh.wire.WireWriter;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of a connection to a wallet replica. A frame is one message, or empty for a ping. Messages are encoded
 * and decoded on the socket's event loop.
 *
 * <p>A silent connection is closed, because TCP's retransmission backoff would outlast the partition. Silence is
 * counted in timer runs, so a local pause of any length counts once. Every message gets a reply or a ping soon. A
 * replica with many connections has the idle ones pinged less often, so that their packets do not grow with the fleet.
 */
public final class WalletConnection implements Connection, ConnectionListener {
    public static final Service SERVICE = new Service("wallet");
    private static final Logger LOG = LoggerFactory.getLogger(WalletConnection.class);
    private static final byte[] PING = new byte[0];
    private static final long CHECK_INTERVAL_MILLIS = PingTimer.CHECK_INTERVAL.toMillis();
    private static final int MAX_SILENT_INTERVALS = 8;

    private static final int MAX_QUEUED_MESSAGES = 4096;

    /** This many connections are checked in one wake-up. With more, their pings would delay a grant. */
    private static final int CHECK_GROUP_SIZE = 16;

    /** About 0.38 check intervals, which spreads any number of groups evenly. */
    private static final long GROUP_OFFSET_NANOS = 95_491_503;

    private static final AtomicLong CONNECTION_COUNTER =
            new AtomicLong((long) CHECK_GROUP_SIZE * ThreadLocalRandom.current().nextInt(1 << 16));

    /** Receives a connection's events, in order, on the connection's executor. */
    public interface Handler {
        /** The connection may be used from here on. */
        default void onConnected(WalletConnection connection) {}

        void onMessage(WalletConnection connection, Message message);

        /** Called on the socket's event loop instead, so it can overtake earlier messages. Returns whether {@code message} is handled. */
        default boolean tryHandleAtOnce(WalletConnection connection, Message message) {
            return false;
        }

        /** Called exactly once, also for a connection that never connected. */
        void onClosed(WalletConnection connection);
    }

    private final long checkOffsetNanos = CONNECTION_COUNTER.getAndIncrement() / CHECK_GROUP_SIZE * GROUP_OFFSET_NANOS;
    private final Executor executor;
    private final Handler handler;
    private final IntSupplier connectionCount;
    private final AtomicInteger queuedMessageCount = new AtomicInteger();
    private final PingTimer pingTimer = new PingTimer();
    private volatile @Nullable FramedConnection socket;
    private int silentIntervalCount;
    private int unansweredIntervalCount;

    private volatile long overdueNanos;
    private boolean isReplyExpected;

    /** Confined to the executor. */
    private boolean isClosed;

    public WalletConnection(Executor executor, Handler handler) {
        this(executor, handler, () -> 0);
    }

    /** Creates the end of a replica that has {@code connectionCount} connections. */
    public WalletConnection(Executor executor, Handler handler, IntSupplier connectionCount) {
        this.connectionCount = connectionCount;
        this.executor = executor;
        this.handler = handler;
    }

    @Override
    public void send(Message message) {
        FramedConnection openSocket = Objects.requireNonNull(socket);
        if (openSocket.getEventLoop().inEventLoop()) {
            writeMessage(openSocket, message);
        } else {
            openSocket.getEventLoop().execute(Halt.guardTask(() -> writeMessage(openSocket, message)));
        }
    }

    /** On the client, returns the replica that accepted this connection. */
    ServerIdentity getServerIdentity() {
        return Objects.requireNonNull(socket).findServerIdentity().orElseThrow();
    }

    @Override
    public int getVersion() {
        return Objects.requireNonNull(socket).getVersion();
    }

    @Override
    public long getOverdueNanos() {
        return overdueNanos;
    }

    @Override
    public void close() {
        isClosed = true;
        Objects.requireNonNull(socket).close();
    }

    @Override
    public void onOpen(FramedConnection openSocket) {
        socket = openSocket;
        scheduleLivenessCheck(openSocket);
        executor.execute(() -> handler.onConnected(this));
    }

    @Override
    public void onFrame(FramedConnection openSocket, byte[] bytes, int offset, int length) {
        endSilence();
        if (length == 0) {
            return;
        }
        Message message = FramedConnection.readValue(MessageCodec.INSTANCE, bytes, offset, length);
        pingTimer.onMessageReceived();
        if (message instanceof Message.PingInterval(int checkCount)) {
            pingTimer.raiseInterval(checkCount);
            return;
        }
        if (handler.tryHandleAtOnce(this, message)) {
            return;
        }
        if (queuedMessageCount.incrementAndGet() > MAX_QUEUED_MESSAGES) {
            LOG.warn(
                    "Closing connection to peer={}: it has more than {} unprocessed messages",
                    openSocket,
                    MAX_QUEUED_MESSAGES);
            openSocket.close();
            return;
        }
        long arrivalNanos = System.nanoTime();
        executor.execute(() -> deliverMessage(message, arrivalNanos));
    }

    /** Refuses the grants whose requests have timed out in the queue, so that a backlog of them cannot delay reports. */
    private void deliverMessage(Message message, long arrivalNanos) {
        queuedMessageCount.decrementAndGet();
        if (isClosed) {
            return;
        }
        if (message instanceof GrantBatch batch && System.nanoTime() - arrivalNanos > batch.timeoutNanos()) {
            handler.onMessage(this, batch.removePrices());
        } else {
            handler.onMessage(this, message);
        }
    }

    /** Part of a large frame also ends the silence. */
    @Override
    public void onReadComplete(FramedConnection openSocket) {
        endSilence();
    }

    @Override
    public void onClose(FramedConnection openSocket) {
        executor.execute(() -> handler.onClosed(this));
    }

    private void writeMessage(FramedConnection openSocket, Message message) {
        openSocket.sendValue(MessageCodec.INSTANCE, message, new WireWriter());
        pingTimer.onSend();
        isReplyExpected = true;
    }

    private void endSilence() {
        silentIntervalCount = 0;
        overdueNanos = 0;
        unansweredIntervalCount = 0;
        isReplyExpected = false;
    }

    private void scheduleLivenessCheck(FramedConnection openSocket) {
        long intervalNanos = TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS);
        long delayNanos = intervalNanos - Math.floorMod(System.nanoTime() - checkOffsetNanos, intervalNanos);
        var _ = openSocket.getEventLoop().schedule(() -> checkLiveness(openSocket), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void checkLiveness(FramedConnection openSocket) {
        int pingInterval = pingTimer.getInterval();
        if (openSocket.isClosed()
                || ++silentIntervalCount >= pingInterval + MAX_SILENT_INTERVALS
                || (isReplyExpected && ++unansweredIntervalCount > MAX_SILENT_INTERVALS)) {
            openSocket.close();
            return;
        }
        overdueNanos =
                TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS * Math.max(0, silentIntervalCount - pingInterval));
        int requiredInterval = PingTimer.computeInterval(connectionCount.getAsInt());
        if (requiredInterval > pingInterval) {
            pingTimer.raiseInterval(requiredInterval);
            writeMessage(openSocket, new Message.PingInterval(requiredInterval));
        }
        if (pingTimer.runCheck()) {
            openSocket.send(PING);
        }
        scheduleLivenessCheck(openSocket);
    }
}
