package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.LogScanner;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A blocking client of one receipt store, for one thread at a time. It connects on demand, and again after a failure. */
public final class StoreClient implements AutoCloseable {
    private final Transport transport;
    private final Addressee addressee;
    private @Nullable Session session;
    private Duration timeout = Duration.ZERO;
    private long deadlineNanos;

    private record Session(FramedConnection connection, BlockingQueue<StoreMessage> replies) {}

    public StoreClient(Transport transport, NodeInfo store) {
        this(transport, toAddressee(store));
    }

    StoreClient(Transport transport, Addressee addressee) {
        this.transport = transport;
        this.addressee = addressee;
    }

    /** A store is addressed by name, because another one can have taken over its address. */
    public static Addressee toAddressee(NodeInfo store) {
        return Addressee.ofNode(store.name(), store.peerAddress());
    }

    public List<Block> readBlocks(long leaseId, long position, Duration timeout) throws IOException {
        var reply = sendRequest(new StoreMessage.ReadBlocks(leaseId, position), StoreMessage.Blocks.class, timeout);
        return Block.decodeAll(leaseId, reply.bytes());
    }

    public LogScanner.Page scanPage(LogScanner.Query query, ArchiveLayout archiveLayout, Duration timeout)
            throws IOException {
        return sendRequest(new StoreMessage.ScanLog(query, archiveLayout), StoreMessage.ScannedPage.class, timeout)
                .page();
    }

    public <T extends StoreMessage> T sendRequest(StoreMessage request, Class<T> replyType, Duration timeout)
            throws IOException {
        startRequest(List.of(request), timeout);
        return awaitReply(replyType);
    }

    /** Sends the {@code messages} of one request without blocking. {@link #awaitReply} must precede the next request. */
    void startRequest(List<StoreMessage> messages, Duration timeout) {
        this.timeout = timeout;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (session == null || session.connection().isClosed()) {
            session = openSession();
        }
        FramedConnection connection = session.connection();
        // One task, so that the loop wakes up and flushes once.
        connection.getEventLoop().execute(() -> {
            var buffer = new WireWriter();
            messages.forEach(message -> connection.sendValue(StoreMessage.CODEC, message, buffer));
        });
    }

    <T extends StoreMessage> T awaitReply(Class<T> replyType) throws IOException {
        StoreMessage reply;
        try {
            reply = Objects.requireNonNull(session)
                    .replies()
                    .poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            reply = new StoreMessage.Failure("the request was interrupted");
        }
        if (replyType.isInstance(reply)) {
            return replyType.cast(reply);
        }
        close();
        String detail = reply instanceof StoreMessage.Failure failure
                ? failure.detail()
                : "no valid reply within timeoutMillis=" + timeout.toMillis();
        throw new IOException("the receipt store of %s: %s".formatted(addressee, detail));
    }

    private Session openSession() {
        BlockingQueue<StoreMessage> replies = new LinkedBlockingQueue<>(2);
        FramedConnection connection = transport.connect(addressee, StoreMessage.SERVICE, new ConnectionListener() {
            @Override
            public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
                replies.offer(FramedConnection.readValue(StoreMessage.CODEC, bytes, offset, length));
            }

            @Override
            public void onClose(FramedConnection source) {
                replies.offer(new StoreMessage.Failure("the connection was refused or closed"));
            }
        });
        return new Session(connection, replies);
    }

    @Override
    public void close() {
        if (session != null) {
            session.connection().close();
            session = null;
        }
    }
}
