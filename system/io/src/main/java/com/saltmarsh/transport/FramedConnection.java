package com.saltmarsh.transport;

import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.VersionTooOldException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of an ordered stream of frames, each a 32-bit length and that many bytes. The frames sent during one event
 * loop iteration leave in one TLS write. Any thread may call any method, and none blocks.
 */
public final class FramedConnection {
    public static final int MAX_FRAME_BYTES = 128 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);
    private static final int BATCH_BYTES = 16 << 10;

    private final Channel channel;
    private final String peerDescription;
    private final Runnable flushTask = this::runScheduledFlush;
    private int maxPendingBytes = BATCH_BYTES;
    private @Nullable ByteBuf batch;
    private long pendingBytes;
    private boolean isFlushScheduled;
    /** The channel takes no write yet, so {@link #batch} grows. */
    private boolean isRegistrationPending;

    private volatile EventLoop loop;
    private volatile boolean isClosed;
    private volatile int version;
    private volatile @Nullable ServerIdentity serverIdentity;

    FramedConnection(Channel channel, EventLoop loop, String peerDescription) {
        this.channel = channel;
        this.loop = loop;
        this.peerDescription = peerDescription;
    }

    public void send(byte[] frame) {
        send(frame, 0, frame.length);
    }

    public void send(WireWriter frame) {
        send(frame.array(), 0, frame.size());
    }

    /**
     * Sends {@code value} in the negotiated version, or before the handshake ends in the oldest one that holds it. A frame
     * starts with its version. A value that the peer cannot read closes the connection.
     *
     * @param buffer is overwritten
     */
    public <T> void sendValue(Codec<T> codec, T value, WireWriter buffer) {
        buffer.clear();
        int negotiatedVersion = version;
        try {
            if (negotiatedVersion == 0) {
                codec.withClusterVersion().write(value, buffer);
            } else {
                buffer.writeFormatVersion(negotiatedVersion);
                codec.write(value, buffer);
            }
        } catch (VersionTooOldException exception) {
            LOG.warn("Closing connection to peer={}: {}", this, exception.getMessage());
            close();
            return;
        }
        send(buffer);
    }

    /** Decodes a frame of {@link #sendValue}. */
    public static <T> T readValue(Codec<T> codec, byte[] bytes, int offset, int length) {
        var input = new WireReader(bytes, offset, length);
        input.readFormatVersion(ClusterVersion.SUPPORTED.newest());
        return codec.read(input);
    }

    /** Returns the newest cluster version that both ends support, or 0 before the handshake ends. */
    public int getVersion() {
        return version;
    }

    /** Copies and queues one frame. It waits while the connection opens, and is dropped if the connection closes. */
    public void send(byte[] bytes, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "frame length=%d exceeds MAX_FRAME_BYTES=%d".formatted(length, MAX_FRAME_BYTES));
        }
        if (loop.inEventLoop()) {
            appendFrame(bytes, offset, length);
        } else if (!isClosed) {
            byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
            loop.execute(() -> appendFrame(copy, 0, length));
        }
    }

    /** On the event loop, writes the queued frames without waiting for the end of the iteration. */
    public void flush() {
        if (loop.inEventLoop() && batch != null) {
            flushChannel();
        }
    }

    /** Stops delivering frames, writes the queued frames that the socket can take, and closes it. */
    public void close() {
        if (isClosed) {
            return;
        }
        if (!loop.inEventLoop()) {
            loop.execute(this::close);
            return;
        }
        isClosed = true;
        loop.execute(() -> {
            flushChannel();
            channel.close();
        });
    }

    /**
     * Moves an accepted connection to {@code target}, so that its traffic does not delay the port's event loop. Call it
     * from {@code onOpen}, and send nothing until the result completes.
     */
    public CompletableFuture<Boolean> moveToLoop(EventLoop target) {
        var isMoved = new CompletableFuture<Boolean>();
        // The handshake reply is flushed first, because its task was scheduled earlier.
        EventLoops.runAfterIteration(
                loop,
                () -> channel.deregister().addListener(_ -> {
                    loop = target;
                    target.register(channel).addListener(registration -> isMoved.complete(registration.isSuccess()));
                }));
        return isMoved;
    }

    /** Linux answers each small segment with an ACK packet on a connection that only receives. This halves them. */
    public void delayAcknowledgements() {
        channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** On the client, returns the node that answered the handshake, even if it refused the connection. */
    public Optional<ServerIdentity> findServerIdentity() {
        return Optional.ofNullable(serverIdentity);
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    @Override
    public String toString() {
        return peerDescription;
    }

    /**
     * Registers a new channel after the loop's current batch of events, and then runs {@code continuation}. Netty dispatches
     * epoll events by descriptor, so the batch can hold one for a closed socket whose descriptor this channel has reused.
     */
    void registerChannel(Runnable continuation) {
        isRegistrationPending = true;
        loop.execute(() -> {
            loop.register(channel);
            isRegistrationPending = false;
            flush();
            continuation.run();
        });
    }

    void setService(Service service) {
        maxPendingBytes = service.getMaxPendingBytes();
    }

    /** Sets both the idle time before the first TCP keepalive probe and the time between probes. */
    void setKeepAliveInterval(int seconds) {
        if (channel.isOpen()) {
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, seconds);
            channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, seconds);
        }
    }

    void setServerIdentity(ServerIdentity identity) {
        serverIdentity = identity;
    }

    void setVersion(int negotiatedVersion) {
        version = negotiatedVersion;
    }

    void markClosed() {
        isClosed = true;
    }

    private void appendFrame(byte[] bytes, int offset, int length) {
        if (isClosed) {
            return;
        }
        if (pendingBytes > maxPendingBytes) {
            LOG.warn(
                    "Closing connection to peer={}: pendingBytes={} exceeds maxPendingBytes={}",
                    this,
                    pendingBytes,
                    maxPendingBytes);
            close();
            return;
        }
        int frameBytes = Integer.BYTES + length;
        if (batch == null || (batch.writableBytes() < frameBytes && !isRegistrationPending)) {
            writeBatch();
            batch = channel.alloc().directBuffer(Math.max(frameBytes, BATCH_BYTES));
        }
        batch.writeInt(length).writeBytes(bytes, offset, length);
        pendingBytes += frameBytes;
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            EventLoops.runAfterIteration(loop, flushTask);
        }
    }

    private void writeBatch() {
        ByteBuf fullBatch = batch;
        if (fullBatch != null && !isRegistrationPending) {
            batch = null;
            int batchBytes = fullBatch.readableBytes();
            channel.write(fullBatch).addListener(_ -> pendingBytes -= batchBytes);
        }
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flush();
    }

    private void flushChannel() {
        writeBatch();
        // Before the socket is connected, the TLS handler keeps the writes, and sends them after its handshake.
        if (channel.isActive()) {
            channel.flush();
        }
    }
}
