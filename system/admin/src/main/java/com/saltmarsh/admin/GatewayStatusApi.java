package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.READ_ONLY;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.GatewayStatusService.Status;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves the traffic counters and faults of all gateways. It needs no quorum. */
public final class GatewayStatusApi {
    private static final long TIMEOUT_MILLIS = 1_000;
    /** Bounds a gateway's work, however many callers poll. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LedgerClient ledgerClient;
    private final Transport transport;
    private final Map<Addressee, StatusClient> clients = new HashMap<>();

    public GatewayStatusApi(WalletAccess wallet, Transport transport) {
        this.ledgerClient = new LedgerClient(wallet);
        this.transport = transport;
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/gateways", READ_ONLY, this::listGateways);
    }

    private void listGateways(HttpExchange exchange) {
        List<Addressee> addressees = ledgerClient.readLocalLedger(ledger -> List.copyOf(ledger.getNodes())).stream()
                .filter(node -> node.role() == NodeInfo.Role.GATEWAY)
                .map(node -> Addressee.ofNode(node.name(), node.peerAddress()))
                .toList();
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode gateways = body.putArray("gateways");
        requestStatuses(addressees).forEach((name, reply) -> {
            Optional<Status> status = reply.join();
            ObjectNode gateway = gateways.addObject().put("name", name);
            status.ifPresent(value -> gateway.set("status", ApiJson.MAPPER.valueToTree(value)));
        });
        Exchanges.sendJson(exchange, 200, body);
    }

    private synchronized Map<String, CompletableFuture<Optional<Status>>> requestStatuses(List<Addressee> addressees) {
        clients.entrySet().removeIf(entry -> {
            boolean isObsolete = entry.getValue().hasFailed() || !addressees.contains(entry.getKey());
            if (isObsolete) {
                entry.getValue().connection.close();
            }
            return isObsolete;
        });
        Map<String, CompletableFuture<Optional<Status>>> replies = new TreeMap<>();
        addressees.forEach(addressee -> replies.put(
                addressee.name(),
                clients.computeIfAbsent(addressee, StatusClient::new).requestStatus()));
        return replies;
    }

    /** Keeps its connection, because a TLS handshake would delay the gateway's bids. One request is in flight at a time. */
    private final class StatusClient implements ConnectionListener {
        final FramedConnection connection;
        private volatile CompletableFuture<Optional<Status>> reply = new CompletableFuture<>();
        private long requestNanos;

        StatusClient(Addressee addressee) {
            connection = transport.connect(addressee, GatewayStatusService.SERVICE, this);
            sendRequest();
        }

        boolean hasFailed() {
            return connection.isClosed() || (reply.isDone() && reply.join().isEmpty());
        }

        CompletableFuture<Optional<Status>> requestStatus() {
            if (reply.isDone() && System.nanoTime() - requestNanos >= MIN_INTERVAL_NANOS) {
                reply = new CompletableFuture<>();
                sendRequest();
            }
            return reply;
        }

        private void sendRequest() {
            requestNanos = System.nanoTime();
            reply.completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            connection.send(new byte[1]);
        }

        @Override
        public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
            reply.complete(Optional.of(FramedConnection.readValue(GatewayStatusService.CODEC, bytes, offset, length)));
        }

        @Override
        public void onClose(FramedConnection source) {
            reply.complete(Optional.empty());
        }
    }
}
