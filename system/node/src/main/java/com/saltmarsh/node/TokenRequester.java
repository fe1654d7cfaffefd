package com.saltmarsh.node;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.security.TokenStore;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gets the tokens of a gateway or a bidder from the wallet replicas, and renews its lease on them. Its state is confined to
 * the node's event loop.
 *
 * <p>A replica passes on the rest of its own lease, and that counts from when the request was sent. So no delay on the way
 * lets a token outlive its revocation by more than one lease TTL.
 */
public final class TokenRequester {
    private static final long CHECK_INTERVAL_MILLIS = 50;
    private static final long REPLY_TIMEOUT_MILLIS = 2_000;

    /** A gateway asks again when this fraction of its lease has passed. */
    private static final int RENEWALS_PER_LEASE = 20;

    private final EventLoop loop;
    private final NodeTokens tokens;
    private final Set<WalletConnection> connections = new HashSet<>();
    private final Map<Long, CompletableFuture<Boolean>> waitersBySentNanos = new HashMap<>();
    private long nextRenewalNanos = System.nanoTime();

    public TokenRequester(EventLoop loop, NodeTokens tokens) {
        this.loop = loop;
        this.tokens = tokens;
    }

    /** Keeps a gateway's lease valid, because a bid request cannot wait for the wallet. */
    public void startRenewing() {
        var _ = loop.scheduleWithFixedDelay(
                Halt.guardTask(() -> {
                    long nowNanos = System.nanoTime();
                    if (nowNanos - nextRenewalNanos >= 0) {
                        sendRequest(nowNanos);
                    }
                }),
                0,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /**
     * Renews a bidder's lease for one call, or throws {@link HttpProblem}. Blocks. A revocation does not wait for bidders,
     * and periodic renewals would make the wallet's work grow with their number.
     */
    public void confirmTokens() {
        var confirmation = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            long sentNanos = System.nanoTime();
            waitersBySentNanos.values().removeIf(CompletableFuture::isDone);
            var _ = waitersBySentNanos
                    .computeIfAbsent(sentNanos, _ -> confirmation)
                    .thenAccept(confirmation::complete);
            sendRequest(sentNanos);
            if (connections.isEmpty()) {
                confirmation.complete(false);
            }
        });
        if (!confirmation
                .completeOnTimeout(false, REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join()) {
            throw new HttpProblem(503, TokenStore.NOT_CONFIRMED_ERROR);
        }
    }

    void onConnected(WalletConnection connection) {
        connections.add(connection);
    }

    void onClosed(WalletConnection connection) {
        connections.remove(connection);
    }

    void onTokenList(Message.TokenList list) {
        tokens.mergeTokens(list.tokens());
    }

    void onTokenLease(Message.TokenLease lease) {
        tokens.getStore().extendLease(lease.sentNanos() + lease.remainingNanos());
        long renewalNanos = lease.sentNanos() + lease.remainingNanos() / RENEWALS_PER_LEASE;
        if (renewalNanos - nextRenewalNanos > 0) {
            nextRenewalNanos = renewalNanos;
        }
        CompletableFuture<Boolean> waiter = waitersBySentNanos.remove(lease.sentNanos());
        if (waiter != null) {
            waiter.complete(true);
        }
    }

    private void sendRequest(long sentNanos) {
        var request = new Message.TokenRequest(sentNanos);
        connections.forEach(connection -> connection.send(request));
    }
}
