package com.saltmarsh.admin;

import com.saltmarsh.admin.PendingWrites.Report;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Carries the reports of {@link PendingWrites} between replicas. A request is an id, and its response that id and a report. */
public final class PendingWriteService {
    /** The service to offer on the peer port of wallet replicas. */
    public static final Service SERVICE = new Service("pending-writes", 1);

    /** A silent connection is then replaced, because TCP's retransmission backoff would outlast the partition. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private static final Codec<Report> CODEC = Codecs.deriveCodec(Report.class);

    private final Map<String, PeerConnection> connectionsByAddress = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private final Transport transport;

    public PendingWriteService(Transport transport) {
        this.transport = transport;
    }

    public static ConnectionListener createListener(PendingWrites pendingWrites) {
        return (connection, bytes, offset, length) -> {
            long requestId = new WireReader(bytes, offset, length).readLong();
            var _ = pendingWrites.requestReport().thenAccept(report -> {
                var response = new WireWriter();
                response.writeLong(requestId);
                CODEC.write(report, response);
                connection.send(response);
            });
        };
    }

    public CompletableFuture<Report> requestReport(String peerAddress) {
        return connectionsByAddress
                .compute(
                        peerAddress,
                        (_, peer) -> peer == null || peer.closed.isDone() ? new PeerConnection(peerAddress) : peer)
                .sendRequest(lastRequestId.incrementAndGet());
    }

    private final class PeerConnection implements ConnectionListener {
        private final Map<Long, CompletableFuture<Report>> responsesById = new ConcurrentHashMap<>();
        private final CompletableFuture<IOException> closed = new CompletableFuture<>();
        private final FramedConnection connection;

        PeerConnection(String address) {
            connection = transport.connect(Addressee.ofAdvertisedAddress(address), SERVICE, this);
        }

        CompletableFuture<Report> sendRequest(long requestId) {
            var response = new CompletableFuture<Report>();
            responsesById.put(requestId, response);
            if (closed.isDone()) {
                response.completeExceptionally(closed.join());
            }
            var request = new WireWriter();
            request.writeLong(requestId);
            connection.send(request);
            return response.orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).whenComplete((_, failure) -> {
                responsesById.remove(requestId, response);
                if (failure != null) {
                    connection.close();
                }
            });
        }

        @Override
        public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
            var input = new WireReader(bytes, offset, length);
            CompletableFuture<Report> response = responsesById.get(input.readLong());
            if (response != null) {
                response.complete(CODEC.read(input));
            }
        }

        @Override
        public void onClose(FramedConnection source) {
            closed.complete(new IOException("the connection to the replica has closed"));
            responsesById.values().forEach(response -> response.completeExceptionally(closed.join()));
        }
    }
}
