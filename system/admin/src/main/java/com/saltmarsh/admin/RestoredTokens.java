package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Commits the token changes that a backup lacks, from each gateway's {@link TokenCopy}.
 *
 * <p>A revocation is acknowledged only once every gateway has stored it, so one gateway's copy has all of them. Until a
 * restored replica has merged a copy, or has learned that no gateway has one, it confirms no token.
 */
public final class RestoredTokens {
    private static final Duration MERGE_INTERVAL = Duration.ofMillis(250);

    private record LedgerState(boolean isRestored, boolean isPending, List<NodeInfo> gateways) {}

    private final LedgerClient ledgerClient;
    private final WalletAccess wallet;
    private final Transport transport;
    private final Set<NodeInfo> answeredGateways = new HashSet<>();
    private boolean hasMergedCopy;
    private volatile boolean hasSeenPendingRestore;
    private volatile boolean isMergeComplete;

    public RestoredTokens(WalletAccess wallet, Transport transport) {
        this.ledgerClient = new LedgerClient(wallet);
        this.wallet = wallet;
        this.transport = transport;
    }

    void startMerging() {
        TokenThreads.startRepeating("token-restore", MERGE_INTERVAL, this::mergeCopies);
    }

    /** Returns whether the local ledger has every acknowledged revocation. Call it after a read barrier. */
    boolean isComplete() {
        if (ledgerClient.readLocalLedger(ledger -> ledger.getPendingRestore().isPending())) {
            hasSeenPendingRestore = true;
        }
        return !hasSeenPendingRestore || isMergeComplete;
    }

    /** Asks each gateway process of a restored ledger until it has answered once, also after the restore has finished. */
    void mergeCopies() {
        if (wallet.getLastQuorumMillis() == 0) {
            return;
        }
        LedgerState state = ledgerClient.readLocalLedger(RestoredTokens::readState);
        if (!state.isRestored()) {
            return;
        }
        answeredGateways.retainAll(state.gateways());
        Map<NodeInfo, CompletableFuture<TokenService.Reply>> replies = new LinkedHashMap<>();
        for (NodeInfo gateway : state.gateways()) {
            if (!answeredGateways.contains(gateway)) {
                Addressee addressee = Addressee.ofNode(gateway.name(), gateway.peerAddress());
                replies.put(gateway, TokenService.requestTokens(transport, addressee));
            }
        }
        replies.forEach((gateway, future) -> {
            TokenService.Reply reply = future.join();
            if (reply.error().isEmpty()) {
                mergeCopy(reply.report().storedTokens(), state.isPending());
                answeredGateways.add(gateway);
            }
        });
        boolean hasEveryAnswer = !answeredGateways.isEmpty() && answeredGateways.containsAll(state.gateways());
        if (hasMergedCopy || hasEveryAnswer || !state.isPending()) {
            isMergeComplete = true;
        }
    }

    private static LedgerState readState(Ledger ledger) {
        boolean isRestored = ledger.getLeaseTable().getRestoreId() != 0;
        return new LedgerState(
                isRestored,
                ledger.getPendingRestore().isPending(),
                isRestored
                        ? ledger.getNodes().stream()
                                .filter(node -> node.role() == NodeInfo.Role.GATEWAY)
                                .toList()
                        : List.of());
    }

    /** After the restore has finished, a gateway's copy may be arbitrarily old, so it can only revoke tokens. */
    private void mergeCopy(TokenTable copy, boolean isRestorePending) {
        TokenTable tokens = ledgerClient.readLocalLedger(Ledger::getTokens);
        if (copy.equals(TokenTable.EMPTY) || copy.isFromOtherCluster(tokens)) {
            return;
        }
        TokenTable changes = copy.filterEntries(_ -> isRestorePending);
        if (!tokens.mergeTable(changes).equals(tokens)) {
            var _ = LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.MergeTokens(changes)));
        }
        hasMergedCopy = true;
    }
}
