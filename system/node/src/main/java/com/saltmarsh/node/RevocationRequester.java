package com.saltmarsh.node;

import com.saltmarsh.admin.TokenService;
import com.saltmarsh.http.CallerAuthorization;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.TokenTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A revocation waits for replicas and gateways but not for bidders, so a bidder asks one of those for each call. */
public final class RevocationRequester {
    private static final long REPLICA_TIMEOUT_MILLIS = 2_000;

    private final NodeContext context;
    private final Set<WalletConnection> connections = ConcurrentHashMap.newKeySet();
    private final Map<Long, CompletableFuture<Optional<List<String>>>> repliesByRequestId = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private volatile @Nullable String gatewayAddress;

    RevocationRequester(NodeContext context) {
        this.context = context;
    }

    /** Authorizes the current HTTP caller against every confirmed revocation, or throws {@link HttpProblem}. Blocks. */
    public void confirmAuthorization() {
        List<String> revokedDigests = requestFromReplicas()
                .or(() -> Optional.ofNullable(gatewayAddress)
                        .flatMap(address -> TokenService.fetchRevocations(context.transport(), address)))
                .orElseThrow(() -> new HttpProblem(
                        503, "this bidder cannot confirm the token: neither a wallet replica nor its gateway answers"));
        context.tokenListener().accept(TokenTable.of(List.of(), revokedDigests));
        CallerAuthorization.repeatCheck();
    }

    void onConnected(WalletConnection connection) {
        connections.add(connection);
    }

    void onClosed(WalletConnection connection) {
        connections.remove(connection);
    }

    void onReply(Message.RevocationReply reply) {
        CompletableFuture<Optional<List<String>>> result = repliesByRequestId.get(reply.requestId());
        if (result != null) {
            result.complete(Optional.of(reply.revokedDigests()));
        }
    }

    void setGatewayAddress(String gatewayAddress) {
        this.gatewayAddress = gatewayAddress;
    }

    private Optional<List<String>> requestFromReplicas() {
        if (connections.isEmpty()) {
            return Optional.empty();
        }
        var request = new Message.RevocationRequest(lastRequestId.incrementAndGet());
        var result = new CompletableFuture<Optional<List<String>>>();
        repliesByRequestId.put(request.requestId(), result);
        try {
            context.loop().execute(() -> connections.forEach(connection -> connection.send(request)));
            return result.completeOnTimeout(Optional.empty(), REPLICA_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            repliesByRequestId.remove(request.requestId());
        }
    }
}
