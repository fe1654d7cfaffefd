package com.saltmarsh.receipt.replication;

import com.saltmarsh.receipt.storage.Block;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.transport.Connection;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection to a receipt store. Its TLS work runs on {@code loop}, and its disk work on its own thread. */
public final class StoreServer implements ConnectionListener {
    private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);

    private final ReceiptStore store;
    private final EventLoop loop;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private final ExecutorService worker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("receipt-store").factory());

    public StoreServer(ReceiptStore store, EventLoop loop) {
        this.store = store;
        this.loop = loop;
    }

    @Override
    public void onOpen(Connection connection) {
        worker.execute(connection.moveToLoop(loop)::join);
    }

    @Override
    public void onFrame(Connection connection, byte[] bytes, int offset, int length) {
        if (isBusy.getAndSet(true)) {
            throw new WireFormatException("a request arrived before the reply to the previous one");
        }
        StoreMessage request = StoreMessage.CODEC.read(new WireReader(bytes, offset, length));
        worker.execute(() -> {
            StoreMessage reply;
            try {
                reply = handleRequest(request);
            } catch (IOException exception) {
                LOG.warn("A receipt store request of peer={} failed: {}", connection, exception.toString());
                reply = new StoreMessage.Failure(exception.toString());
            }
            isBusy.set(false);
            connection.send(StoreMessage.CODEC.encode(reply));
        });
    }

    private StoreMessage handleRequest(StoreMessage request) throws IOException {
        return switch (request) {
            case StoreMessage.ListExtents _ -> new StoreMessage.Extents(store.listExtents());
            case StoreMessage.ReadBlocks(long leaseId, long position) ->
                new StoreMessage.Blocks(leaseId, Block.concatenateBlocks(store.readBlocks(leaseId, position)));
            case StoreMessage.Blocks(long leaseId, byte[] bytes) -> {
                store.storeBlocks(leaseId, Block.decodeAll(leaseId, bytes));
                yield new StoreMessage.Done();
            }
            default ->
                throw new IOException("message=%s is not a request"
                        .formatted(request.getClass().getSimpleName()));
        };
    }

    @Override
    public void onClose(Connection connection) {
        worker.shutdown();
    }
}
