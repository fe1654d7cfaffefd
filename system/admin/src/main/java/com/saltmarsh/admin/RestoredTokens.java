package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.receipt.finance.RestoreGateways;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Transport;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the token changes that a backup lacks, from each gateway's {@link TokenCopy}.
 *
 * <p>A revocation is acknowledged only once every registered gateway has stored it. One copy proves nothing, because its
 * gateway may have been removed before the revocation. So a restored replica confirms no token until it has merged the
 * copy of each gateway in the latest membership, or the operator has finished the restore.
 */
public final class RestoredTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredTokens.class);
    private static final Duration MERGE_INTERVAL = Duration.ofMillis(250);

    private record LedgerState(boolean isRestored, boolean isPending, List<NodeInfo> gateways) {}

    private final LedgerClient ledgerClient;
    private final WalletAccess wallet;
    private final Transport transport;
    private final Function<LedgerView, RestoreGateways> gatewayFetcher;
    private final Set<NodeInfo> answeredGateways = new HashSet<>();
    private Set<String> lastMissingNames = Set.of();
    private volatile boolean hasSeenPendingRestore;
    private volatile boolean isMergeComplete;

    public static RestoredTokens create(
            WalletAccess wallet, Transport transport, Supplier<StoreClients> clientFactory) {
        var ledgerClient = new LedgerClient(wallet);
        return new RestoredTokens(wallet, transport, ledger -> {
            try (StoreClients clients = clientFactory.get()) {
                return RestoreGateways.fetch(ledger, ledgerClient.getHistory().findClusterId(ledger), clients);
            } catch (UncheckedIOException exception) {
                throw new HttpProblem(503, "cannot read the backup's cluster id: " + exception.getMessage());
            }
        });
    }

    RestoredTokens(WalletAccess wallet, Transport transport, Function<LedgerView, RestoreGateways> gatewayFetcher) {
        this.gatewayFetcher = gatewayFetcher;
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
        if (!isMergeComplete && (!state.isPending() || hasEveryAnswer())) {
            isMergeComplete = true;
        }
    }

    /** A gateway counts only if its membership was read too, because that may name further gateways. */
    private boolean hasEveryAnswer() {
        if (answeredGateways.isEmpty()) {
            return false;
        }
        RestoreGateways gateways = gatewayFetcher.apply(ledgerClient.copyLedger());
        Set<String> missingNames = new TreeSet<>(gateways.requiredNames());
        answeredGateways.stream()
                .map(NodeInfo::name)
                .filter(gateways.reachableNames()::contains)
                .forEach(missingNames::remove);
        if (!missingNames.isEmpty() && !missingNames.equals(lastMissingNames)) {
            LOG.warn(
                    "No token is accepted until gateways={} have answered; start them, or finish the restore with this replica's recovery secret",
                    missingNames);
        }
        lastMissingNames = missingNames;
        return missingNames.isEmpty();
    }

    private static LedgerState readState(LedgerView ledger) {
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
        TokenTable tokens = ledgerClient.readLocalLedger(LedgerView::getTokens);
        if (copy.equals(TokenTable.EMPTY) || copy.isFromOtherCluster(tokens)) {
            return;
        }
        TokenTable changes = copy.filterEntries(_ -> isRestorePending);
        if (!tokens.mergeTable(changes).equals(tokens)) {
            var _ = LedgerClient.awaitProposal(ledgerClient.startProposal(new AdminCommand.MergeTokens(changes)));
        }
    }
}
