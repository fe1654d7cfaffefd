package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gets revocations from the other replicas for one that follows no leader, such as a removed member. */
public final class RevocationFetcher {
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(1);

    private final WalletAccess wallet;
    private final Transport transport;
    private final ReplicaTokens replicaTokens;

    public RevocationFetcher(WalletAccess wallet, Transport transport, ReplicaTokens replicaTokens) {
        this.wallet = wallet;
        this.transport = transport;
        this.replicaTokens = replicaTokens;
    }

    public void startFetching() {
        ReplicaTokens.startRepeating("revocation-fetch", FETCH_INTERVAL, () -> {
            if (wallet.getLastQuorumMillis() != 0 && wallet.findLeaderName().isEmpty()) {
                fetchRevocations();
            }
        });
    }

    /** Returns once each replica of the local ledger has answered or timed out. */
    void fetchRevocations() {
        wallet.readLedger(ledger -> List.copyOf(ledger.getNodes())).join().stream()
                .filter(node -> node.role() == NodeInfo.Role.WALLET)
                .map(node -> TokenService.requestTokens(transport, node.peerAddress())
                        .thenAccept(reply ->
                                replicaTokens.addPeerRevocations(reply.tokens().revokedDigests())))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
