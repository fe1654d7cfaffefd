package com.saltmarsh.socket;

import com.saltmarsh.os.TimestampedReceiver;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted TCP socket in the epoll set of a Netty event loop, without a channel. See journal/bid-server.md. */
final class TcpSocket implements DuplexSocket, EpollIoHandle {
    /** Edge-triggered, so that the registration never changes. */
    static final EpollIoOps EVENTS = EpollIoOps.EPOLLIN
            .with(EpollIoOps.EPOLLOUT)
            .with(EpollIoOps.EPOLLRDHUP)
            .with(EpollIoOps.EPOLLET);

    private static final Logger LOG = LoggerFactory.getLogger(TcpSocket.class);
    private static final int IPPROTO_TCP = 6;

    /** The first byte of this socket option is the TCP state. */
    private static final int TCP_INFO = 11;

    /** The TCP state in which the peer has acknowledged all output and its end. */
    private static final int TCP_FIN_WAIT2 = 5;

    /** The state in which the input has ended too. Epoll reports the change to it. */
    private static final int TCP_CLOSE = 7;

    private final Socket socket;
    private final LoopResources resources;
    private final Consumer<TcpSocket> closeObserver;
    private @Nullable SocketListener listener;
    private final ArrayDeque<ByteBuffer> unsentOutput = new ArrayDeque<>(0);

    /** The time by which the first unread byte had arrived. Valid while {@link #isReadable}. */
    private long readableSinceNanos;

    private boolean isReadable;
    private boolean isReading = true;
    private boolean isReadQueued;
    private boolean hasPeerShutdown;
    private boolean hasInputEnded;
    private boolean isOutputEnding;
    private boolean isOutputShutDown;
    private boolean isClosed;
    private @Nullable IoRegistration registration;

    TcpSocket(Socket socket, LoopResources resources, Consumer<TcpSocket> closeObserver) {
        this.socket = socket;
        this.resources = resources;
        this.closeObserver = closeObserver;
    }

    void setRegistration(IoRegistration registration) {
        this.registration = registration;
        registration.submit(EVENTS);
    }

    @Override
    public void setListener(SocketListener listener) {
        this.listener = listener;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    /** An event may stem from an earlier socket with the same descriptor, so each one is only a hint. */
    @Override
    public void handle(IoRegistration eventRegistration, IoEvent event) {
        EpollIoOps events = ((EpollIoEvent) event).ops();
        try {
            if (events.contains(EpollIoOps.EPOLLERR) && socket.getSoError() != 0) {
                close();
                return;
            }
            hasPeerShutdown |= events.contains(EpollIoOps.EPOLLRDHUP);
            if (events.contains(EpollIoOps.EPOLLIN)) {
                markReadable();
            }
            if (!isWritable() && events.contains(EpollIoOps.EPOLLOUT)) {
                sendUnsentOutput();
            }
            finishOutput();
        } catch (IOException | RuntimeException exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public void setReading(boolean isReading) {
        this.isReading = isReading;
        queueRead();
    }

    private void markReadable() {
        if (!isReadable) {
            isReadable = true;
            readableSinceNanos = System.nanoTime();
        }
        queueRead();
    }

    private void queueRead() {
        if (!isReadQueued && canRead()) {
            isReadQueued = true;
            resources.reader.addSocket(this);
        }
    }

    private boolean canRead() {
        return isReadable && isReading && !hasInputEnded && !isClosed;
    }

    /** Reads once. Only the {@link SocketReader} calls this. */
    void readInput() {
        isReadQueued = false;
        if (!canRead()) {
            return;
        }
        isReadable = false;
        try {
            int byteCount = resources.receiver.receiveBytes(socket.intValue());
            if (byteCount == TimestampedReceiver.END_OF_INPUT) {
                hasInputEnded = true;
                getListener().onInputEnd();
                finishOutput();
            } else if (byteCount > 0) {
                long arrivalNanos = computeArrivalNanos();
                // Epoll does not report the remaining bytes or the end of the input again.
                if (byteCount == resources.input.length || hasPeerShutdown) {
                    markReadable();
                }
                getListener().onInput(resources.input, 0, byteCount, arrivalNanos);
            }
        } catch (IOException | RuntimeException exception) {
            closeAfterFailure(exception);
        }
    }

    /** The kernel's timestamp is that of the newest byte, so the first byte's event may give an earlier time. */
    private long computeArrivalNanos() {
        long ageNanos = resources.receiver.getAgeNanos();
        long nowNanos = System.nanoTime();
        resources.stalls.recordTick(nowNanos);
        return resources.stalls.getEarliestArrivalNanos(nowNanos - Math.max(ageNanos, nowNanos - readableSinceNanos));
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) {
        if (!isOutputOpen()) {
            return;
        }
        try {
            int sentCount = isWritable() ? sendBytes(bytes, offset, length) : 0;
            if (sentCount < length) {
                unsentOutput.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset + sentCount, offset + length)));
            }
        } catch (IOException exception) {
            closeAfterFailure(exception);
        }
    }

    /** Returns the number of bytes that the kernel took. If it is below {@code length}, an EPOLLOUT event follows. */
    private int sendBytes(byte[] bytes, int offset, int length) throws IOException {
        int sentCount = 0;
        while (sentCount < length) {
            int partLength = Math.min(length - sentCount, resources.output.capacity());
            int partSentCount =
                    socket.send(resources.output.put(0, bytes, offset + sentCount, partLength), 0, partLength);
            if (partSentCount == 0) {
                break;
            }
            sentCount += partSentCount;
        }
        return sentCount;
    }

    private void sendUnsentOutput() throws IOException {
        for (; !unsentOutput.isEmpty(); unsentOutput.remove()) {
            ByteBuffer part = unsentOutput.element();
            part.position(
                    part.position() + sendBytes(part.array(), part.arrayOffset() + part.position(), part.remaining()));
            if (part.hasRemaining()) {
                return;
            }
        }
        getListener().onWritable();
    }

    @Override
    public boolean isWritable() {
        return unsentOutput.isEmpty();
    }

    @Override
    public boolean isOutputOpen() {
        return !isClosed && !isOutputEnding;
    }

    @Override
    public void endOutput() {
        isOutputEnding = true;
        setReading(true);
        finishOutput();
    }

    private void finishOutput() {
        if (!isOutputEnding || !isWritable() || isClosed) {
            return;
        }
        try {
            if (!isOutputShutDown) {
                isOutputShutDown = true;
                socket.shutdown(/* read= */ false, /* write= */ true);
            }
            if (hasInputEnded && readTcpState() == TCP_CLOSE) {
                close();
            }
        } catch (NotYetConnectedException _) {
            // Netty's exception for ENOTCONN, which shutdown returns after the peer's reset.
            close();
        } catch (IOException exception) {
            closeAfterFailure(exception);
        }
    }

    @Override
    public boolean isOutputDelivered() {
        if (isClosed) {
            return true;
        }
        try {
            return readTcpState() == TCP_FIN_WAIT2;
        } catch (IOException exception) {
            closeAfterFailure(exception);
            return true;
        }
    }

    private int readTcpState() throws IOException {
        ByteBuffer state = resources.output.slice(0, 1);
        socket.getRawOpt(IPPROTO_TCP, TCP_INFO, state);
        return state.get(0);
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        unsentOutput.clear();
        if (registration != null) {
            registration.cancel();
        }
        try {
            socket.close();
        } catch (IOException exception) {
            LOG.debug("Cannot close socket={}", socket, exception);
        }
        closeObserver.accept(this);
        if (listener != null) {
            listener.onClose();
        }
    }

    private void closeAfterFailure(Exception cause) {
        if (cause instanceof IOException) {
            LOG.debug("Closing socket={}", socket, cause);
        } else {
            LOG.warn("Closing socket={} after an unexpected failure", socket, cause);
        }
        close();
    }

    private SocketListener getListener() {
        return Objects.requireNonNull(listener);
    }
}
