package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gets the revocations that a replica's ledger may lack: from the other replicas if it follows no leader, as a removed
 * member does, and from the gateways if it was restored from a backup.
 */
public final class RevocationFetcher {
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(1);

    private final Set<NodeInfo> answeredGateways = new HashSet<>();
    private final WalletAccess wallet;
    private final Transport transport;
    private final NodeTokens tokens;

    public RevocationFetcher(WalletAccess wallet, Transport transport, NodeTokens tokens) {
        this.wallet = wallet;
        this.transport = transport;
        this.tokens = tokens;
    }

    public void startFetching() {
        ReplicaTokens.startRepeating("revocation-fetch", FETCH_INTERVAL, () -> {
            if (wallet.getLastQuorumMillis() != 0 && wallet.findLeaderName().isEmpty()) {
                fetchRevocations();
            } else {
                fetchGatewayRevocations();
            }
        });
    }

    /** Returns once each replica of the local ledger has answered or timed out. */
    void fetchRevocations() {
        var _ = queryNodes(listNodes(NodeInfo.Role.WALLET));
    }

    /** Asks each gateway process of a restored ledger until it has answered once. */
    void fetchGatewayRevocations() {
        if (wallet.readLedger(ledger -> ledger.getLeaseTable().getRestoreId() != 0)
                .join()) {
            List<NodeInfo> gateways = listNodes(NodeInfo.Role.GATEWAY);
            answeredGateways.retainAll(gateways);
            answeredGateways.addAll(queryNodes(gateways.stream()
                    .filter(node -> !answeredGateways.contains(node))
                    .toList()));
        }
    }

    private List<NodeInfo> listNodes(NodeInfo.Role role) {
        return wallet.readLedger(ledger -> List.copyOf(ledger.getNodes())).join().stream()
                .filter(node -> node.role() == role)
                .toList();
    }

    /** Applies the revocations of {@code nodes}, and returns the nodes that answered. */
    private Set<NodeInfo> queryNodes(List<NodeInfo> nodes) {
        Set<NodeInfo> answeredNodes = ConcurrentHashMap.newKeySet();
        nodes.stream()
                .map(node -> TokenService.requestTokens(transport, Addressee.ofNode(node.name(), node.peerAddress()))
                        .thenAccept(reply -> {
                            if (reply.error().isEmpty()) {
                                tokens.addRevocations(reply.tokens().revokedDigests());
                                answeredNodes.add(node);
                            }
                        }))
                .toList()
                .forEach(CompletableFuture::join);
        return answeredNodes;
    }
}
