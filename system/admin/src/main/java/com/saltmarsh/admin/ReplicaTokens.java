package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a wallet replica accepts: the ledger's, once the replica has caught up, and the edits of its token
 * file. Those apply at once, also without a quorum, and are committed when there is one.
 */
public final class ReplicaTokens {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTokens.class);
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(100);

    private final TokenFile file;
    private final NodeTokens nodeTokens;
    private volatile TokenFile.Content content;
    private volatile TokenTable fileEdits;
    private volatile TokenTable ledgerTokens = TokenTable.EMPTY;
    private volatile boolean isCaughtUp;
    private TokenTable peerRevocations = TokenTable.EMPTY;

    /** The additions since the start. An earlier one may have been revoked while this replica was down. */
    private TokenTable newTokens;

    public ReplicaTokens(TokenFile file, NodeTokens nodeTokens) throws IOException {
        this.file = file;
        this.nodeTokens = nodeTokens;
        content = file.readContent();
        fileEdits = findEdits(content, content);
        newTokens = TokenTable.of(List.of(), fileEdits.revokedDigests());
        publishTokens();
    }

    public void startSyncing(WalletAccess wallet) {
        var ledgerClient = new LedgerClient(wallet);
        startRepeating("token-file-read", SYNC_INTERVAL, this::readFile);
        startRepeating("token-commit", SYNC_INTERVAL, () -> {
            commitEdits(ledgerClient);
            recordRevocations();
        });
    }

    /** Takes the ledger's tokens, before the result of the command that changed them is published. */
    public void setLedgerTokens(TokenTable tokens) {
        if (!tokens.equals(ledgerTokens)) {
            ledgerTokens = tokens;
            publishTokens();
        }
    }

    synchronized void addPeerRevocations(List<String> digests) {
        peerRevocations = peerRevocations.mergeTable(TokenTable.of(List.of(), digests));
        publishTokens();
    }

    void readFile() throws IOException {
        TokenFile.Content oldContent = content;
        TokenFile.Content newContent = file.readContent();
        if (newContent.equals(oldContent)) {
            return;
        }
        List<Token> additions = newContent.tokens().stream()
                .filter(token -> !oldContent.tokens().contains(token))
                .toList();
        synchronized (this) {
            content = newContent;
            fileEdits = fileEdits.mergeTable(findEdits(oldContent, newContent));
            newTokens = newTokens.mergeTable(createTable(additions, fileEdits.revokedDigests()));
            publishTokens();
        }
    }

    void commitEdits(LedgerClient ledgerClient) {
        if (!isCaughtUp) {
            if (ledgerClient.readLedger(Ledger::getTokens).equals(TokenTable.EMPTY)) {
                commitCommand(
                        ledgerClient,
                        new AdminCommand.InitializeTokens(createTable(content.tokens(), fileEdits.revokedDigests())));
            }
            isCaughtUp = true;
            publishTokens();
        }
        TokenTable committedTokens = ledgerTokens;
        if (!committedTokens.mergeTable(fileEdits).equals(committedTokens)) {
            commitCommand(ledgerClient, new AdminCommand.MergeTokens(fileEdits));
            LOG.warn("Committed the edits of the token file");
        }
    }

    /** Copies the ledger's revocations to the file, which revokes them again after an older backup is restored. */
    void recordRevocations() throws IOException {
        List<String> digests = ledgerTokens.revokedDigests();
        if (!content.revokedDigests().containsAll(digests)) {
            file.revokeDigests(digests);
        }
    }

    /** Updates the file after a committed change, for the commands that take their secret from it. */
    void recordChange(List<Token> addedTokens) {
        try {
            recordRevocations();
            for (Token token : addedTokens) {
                file.storeToken(token);
            }
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("The token change applies, but the token file lacks it: {}", exception.toString());
        }
    }

    static TokenTable.Entry createEntry(Token token) {
        return new TokenTable.Entry(
                token.getDigest(), token.name(), token.scope().getLabel());
    }

    /** The commands of this class have the same effect in any order, so they need no condition. */
    private static void commitCommand(LedgerClient ledgerClient, AdminCommand command) {
        LedgerClient.awaitProposal(ledgerClient.startProposal(command));
    }

    private synchronized void publishTokens() {
        boolean isLoaded = isCaughtUp;
        TokenTable tokens = isLoaded ? ledgerTokens.mergeTable(fileEdits) : newTokens;
        nodeTokens.setTokens(tokens.mergeTable(peerRevocations), isLoaded);
    }

    /** Returns the marked edits of {@code newContent}, and the lines that were added or deleted by hand. */
    private static TokenTable findEdits(TokenFile.Content oldContent, TokenFile.Content newContent) {
        List<Token> additions = newContent.tokens().stream()
                .filter(token -> newContent.addedDigests().contains(token.getDigest())
                        || !oldContent.tokens().contains(token))
                .toList();
        Set<String> revokedDigests = new TreeSet<>();
        oldContent.tokens().forEach(token -> revokedDigests.add(token.getDigest()));
        // A token that disappears with its mark was overwritten by a copy that never had it.
        revokedDigests.removeAll(oldContent.addedDigests());
        revokedDigests.addAll(newContent.addedDigests());
        newContent.tokens().forEach(token -> revokedDigests.remove(token.getDigest()));
        revokedDigests.addAll(newContent.revokedDigests());
        return createTable(additions, List.copyOf(revokedDigests));
    }

    private static TokenTable createTable(List<Token> tokens, List<String> revokedDigests) {
        return TokenTable.EMPTY.mergeTable(
                TokenTable.of(tokens.stream().map(ReplicaTokens::createEntry).toList(), revokedDigests));
    }

    static void startRepeating(String name, Duration interval, Step step) {
        Thread.ofPlatform().daemon().name(name).start(() -> {
            boolean isFailureLogged = false;
            while (true) {
                try {
                    Thread.sleep(interval);
                    step.run();
                    isFailureLogged = false;
                } catch (IOException | HttpProblem exception) {
                    if (!isFailureLogged) {
                        LOG.warn("Retrying step={}: {}", name, exception.getMessage());
                    }
                    isFailureLogged = true;
                } catch (InterruptedException _) {
                    return;
                }
            }
        });
    }

    interface Step {
        void run() throws IOException;
    }
}
