package com.saltmarsh.socket;

import com.saltmarsh.transport.EventLoops;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a socket's input through an {@link SSLEngine} one record at a time, and its output likewise.
 *
 * <p>The engine stops encrypting once it reads a close_notify alert, so a record that may be one waits for the output
 * that is due. TLS 1.3 hides a record's type, but that alert is short, and nothing follows it.
 */
final class TlsSocket implements DuplexSocket, SocketListener {
    private static final Logger LOG = LoggerFactory.getLogger(TlsSocket.class);
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final int HEADER_BYTES = 5;
    private static final int VERSION_OFFSET = 1;
    private static final int LENGTH_OFFSET = 3;
    private static final int MAJOR_VERSION = 3;
    private static final int MAX_ALERT_BYTES = 128;
    private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
    private static final int MAX_RECORD_BYTES = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 2048;
    private static final byte[] NO_BYTES = {};

    /** The buffers of one direction, which all sockets of a listener share. The engine copies others than direct ones. */
    private record Buffers(ByteBuffer source, ByteBuffer target, byte[] result) {
        Buffers() {
            this(
                    ByteBuffer.allocateDirect(MAX_RECORD_BYTES),
                    ByteBuffer.allocateDirect(2 * MAX_RECORD_BYTES),
                    new byte[2 * MAX_RECORD_BYTES]);
        }

        ByteBuffer loadSource(byte[] bytes, int offset, int length) {
            return source.clear().put(bytes, offset, length).flip();
        }

        byte[] copyResult(int length) {
            target.get(0, result, 0, length);
            return result;
        }
    }

    private final DuplexSocket socket;
    private final EventLoop loop;
    private final SSLEngine engine;
    private final Buffers input;
    private final Buffers output;
    private final Future<?> handshakeTimer;
    private @Nullable SocketListener listener;

    /** An incomplete record, or one that may be a close_notify alert. */
    private byte[] pendingRecord = NO_BYTES;

    private int pendingLength;
    private long pendingArrivalNanos;
    private boolean isHoldingRecord;
    private boolean hasSocketInputEnded;
    private boolean hasInputEnded;
    private boolean hasOutputEnded;
    private boolean isEngineClosed;

    private TlsSocket(DuplexSocket socket, EventLoop loop, SSLEngine engine, Buffers input, Buffers output) {
        this.socket = socket;
        this.loop = loop;
        this.engine = engine;
        this.input = input;
        this.output = output;
        handshakeTimer = loop.schedule(socket::close, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        socket.setListener(this);
    }

    static UnaryOperator<DuplexSocket> createWrapper(EventLoop loop, SslContext context) {
        var input = new Buffers();
        var output = new Buffers();
        return socket -> new TlsSocket(socket, loop, context.newEngine(ByteBufAllocator.DEFAULT), input, output);
    }

    @Override
    public void onInput(byte[] bytes, int offset, int length, long arrivalNanos) {
        int end = offset + length;
        int position = offset;
        while (position < end && !hasInputEnded) {
            if (pendingLength == 0) {
                pendingArrivalNanos = arrivalNanos;
                int recordLength = getRecordLength(bytes, position, end - position);
                if (recordLength > MAX_ALERT_BYTES && recordLength <= end - position) {
                    // The usual record needs no buffer of its connection, which would be a cache miss for each line.
                    decryptRecord(bytes, position, recordLength);
                    position += recordLength;
                    continue;
                }
            }
            int partLength = Math.min(end - position, getRecordLength() - pendingLength);
            if (pendingRecord.length < pendingLength + partLength) {
                pendingRecord = Arrays.copyOf(pendingRecord, getRecordLength());
            }
            System.arraycopy(bytes, position, pendingRecord, pendingLength, partLength);
            pendingLength += partLength;
            position += partLength;
            if (pendingLength == getRecordLength()) {
                isHoldingRecord = position == end && pendingLength <= MAX_ALERT_BYTES && isOutputDue();
                if (!isHoldingRecord) {
                    decryptRecord();
                }
            }
        }
    }

    private int getRecordLength() {
        return getRecordLength(pendingRecord, 0, pendingLength);
    }

    /** Returns the length of the header until that is complete. The engine refuses an invalid header. */
    private static int getRecordLength(byte[] bytes, int start, int availableCount) {
        if (availableCount < HEADER_BYTES || bytes[start + VERSION_OFFSET] != MAJOR_VERSION) {
            return HEADER_BYTES;
        }
        int length =
                HEADER_BYTES + ((bytes[start + LENGTH_OFFSET] & 0xff) << 8 | (bytes[start + LENGTH_OFFSET + 1] & 0xff));
        return length <= MAX_RECORD_BYTES ? length : HEADER_BYTES;
    }

    private void decryptRecord() {
        decryptRecord(pendingRecord, 0, pendingLength);
    }

    private void decryptRecord(byte[] bytes, int offset, int length) {
        ByteBuffer record = input.loadSource(bytes, offset, length);
        pendingLength = 0;
        try {
            do {
                SSLEngineResult result = engine.unwrap(record, input.target().clear());
                boolean hasHandshakeStep = continueHandshake(result.getHandshakeStatus());
                if (result.bytesProduced() > 0 && !hasInputEnded) {
                    getListener()
                            .onInput(
                                    input.copyResult(result.bytesProduced()),
                                    0,
                                    result.bytesProduced(),
                                    pendingArrivalNanos);
                }
                if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                    isEngineClosed = true;
                    endInput();
                } else if (result.bytesConsumed() + result.bytesProduced() == 0 && !hasHandshakeStep) {
                    throw new SSLException("the engine refused a record with status=" + result.getStatus());
                }
            } while (record.hasRemaining() && !hasInputEnded);
        } catch (SSLException exception) {
            LOG.debug("Ending a TLS connection", exception);
            endOutput();
            endInput();
        }
    }

    /** Runs the engine's tasks and sends its own records. Returns whether there were any. */
    private boolean continueHandshake(HandshakeStatus initialStatus) throws SSLException {
        HandshakeStatus status = initialStatus;
        boolean hasStep = false;
        while ((status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) && !hasOutputEnded) {
            hasStep = true;
            for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                task.run();
            }
            SSLEngineResult result = encryptRecord(NO_BYTES, 0, 0);
            status = result.getHandshakeStatus();
            if (status == HandshakeStatus.NEED_WRAP && result.bytesProduced() == 0) {
                break;
            }
        }
        if (initialStatus == HandshakeStatus.FINISHED) {
            handshakeTimer.cancel(false);
        }
        return hasStep;
    }

    private SSLEngineResult encryptRecord(byte[] bytes, int offset, int length) throws SSLException {
        SSLEngineResult result = engine.wrap(
                output.loadSource(bytes, offset, length), output.target().clear());
        if (result.getHandshakeStatus() == HandshakeStatus.FINISHED) {
            handshakeTimer.cancel(false);
        }
        socket.writeBytes(output.copyResult(result.bytesProduced()), 0, result.bytesProduced());
        return result;
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) {
        try {
            int end = offset + length;
            int position = offset;
            while (position < end && !hasOutputEnded) {
                SSLEngineResult result = encryptRecord(bytes, position, Math.min(end - position, MAX_PLAINTEXT_BYTES));
                if (result.bytesProduced() == 0) {
                    throw new SSLException("the engine refused output with status=" + result.getStatus());
                }
                position += result.bytesConsumed();
            }
        } catch (SSLException exception) {
            LOG.debug("Ending a TLS connection", exception);
            endOutput();
        }
        if (isHoldingRecord) {
            EventLoops.runAfterIteration(loop, this::releaseRecord);
        }
    }

    private void releaseRecord() {
        if (isHoldingRecord && !hasInputEnded && !isOutputDue()) {
            isHoldingRecord = false;
            decryptRecord();
            if (hasSocketInputEnded) {
                endInput();
            }
        }
    }

    @Override
    public void onInputEnd() {
        hasSocketInputEnded = true;
        if (!isHoldingRecord) {
            endInput();
        }
    }

    private void endInput() {
        if (!hasInputEnded) {
            hasInputEnded = true;
            getListener().onInputEnd();
        }
    }

    /** Sends a close_notify alert, or the alert that explains a failure. */
    @Override
    public void endOutput() {
        if (!hasOutputEnded) {
            hasOutputEnded = true;
            engine.closeOutbound();
            try {
                encryptRecord(NO_BYTES, 0, 0);
            } catch (SSLException exception) {
                LOG.debug("Cannot send the last TLS record", exception);
            }
        }
        socket.endOutput();
    }

    @Override
    public void onClose() {
        hasInputEnded = true;
        hasOutputEnded = true;
        handshakeTimer.cancel(false);
        ReferenceCountUtil.release(engine);
        getListener().onClose();
    }

    @Override
    public void setListener(SocketListener listener) {
        this.listener = listener;
    }

    @Override
    public boolean isWritable() {
        return socket.isWritable();
    }

    @Override
    public boolean isOutputOpen() {
        return !hasOutputEnded && !isEngineClosed && socket.isOutputOpen();
    }

    @Override
    public void setReading(boolean isReading) {
        socket.setReading(isReading);
    }

    @Override
    public boolean isOutputDelivered() {
        return socket.isOutputDelivered();
    }

    @Override
    public void close() {
        socket.close();
    }

    @Override
    public void onWritable() {
        getListener().onWritable();
    }

    @Override
    public boolean isOutputDue() {
        return getListener().isOutputDue();
    }

    private SocketListener getListener() {
        return Objects.requireNonNull(listener);
    }
}
