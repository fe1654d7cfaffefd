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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a wallet replica accepts: the ledger's, once the replica has caught up, and the edits of its token
 * file. Those apply at once, also without a quorum, and are committed when there is one.
 */
public final class ReplicaTokens {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTokens.class);
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(100);
    private static final Duration RECORDING_TIMEOUT = Duration.ofSeconds(5);

    private final TokenFile file;
    private final NodeTokens nodeTokens;
    private final Executor changeExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("token-change-write").factory());
    /** Orders the contents that this replica reads from the file. The wallet's event loop never takes it. */
    private final Object fileMonitor = new Object();

    private TokenFile.Content content;

    /** The tokens that {@link #content} is known to record. */
    private @Nullable TokenTable recordedTokens;

    private volatile TokenTable fileTokens;
    private volatile TokenTable fileEdits;
    private volatile TokenTable ledgerTokens = TokenTable.EMPTY;
    private volatile boolean isCaughtUp;

    /** The additions since the start. An earlier one may have been revoked while this replica was down. */
    private TokenTable newTokens;

    public ReplicaTokens(TokenFile file, NodeTokens nodeTokens) throws IOException {
        this.file = file;
        this.nodeTokens = nodeTokens;
        content = file.readContent();
        fileTokens = TokenFileEdits.createTable(content);
        fileEdits = TokenFileEdits.findEdits(content, content);
        newTokens = TokenTable.of(List.of(), fileEdits.revokedDigests());
        publishTokens();
    }

    public void startSyncing(WalletAccess wallet) {
        var ledgerClient = new LedgerClient(wallet);
        startRepeating("token-file-read", SYNC_INTERVAL, this::readFile);
        startRepeating("token-file-write", SYNC_INTERVAL, this::writeFile);
        startRepeating("token-commit", SYNC_INTERVAL, () -> commitEdits(ledgerClient));
    }

    /** Takes the ledger's tokens, before the result of the command that changed them is published. */
    public void setLedgerTokens(TokenTable tokens) {
        if (!tokens.equals(ledgerTokens)) {
            ledgerTokens = tokens;
            publishTokens();
        }
    }

    void readFile() throws IOException {
        synchronized (fileMonitor) {
            applyContent(file.readContent());
        }
    }

    void commitEdits(LedgerClient ledgerClient) {
        if (!isCaughtUp) {
            if (ledgerClient.readLedger(Ledger::getTokens).equals(TokenTable.EMPTY)) {
                commitCommand(ledgerClient, new AdminCommand.InitializeTokens(fileTokens.mergeTable(fileEdits)));
            }
            isCaughtUp = true;
            publishTokens();
        }
        TokenTable committedTokens = ledgerTokens;
        TokenTable editedTokens = restrictScopes(committedTokens.mergeTable(fileEdits))
                .mergeTable(TokenTable.of(List.of(), nodeTokens.getTable().revokedDigests()));
        if (!editedTokens.equals(committedTokens)) {
            commitCommand(ledgerClient, new AdminCommand.MergeTokens(editedTokens));
            LOG.warn("Committed the edits of the token file, and the revocations that nodes have stored");
        }
    }

    /** Records the tokens in the file, so that they can be revoked there, and changes survive a restart or a restore. */
    void writeFile() throws IOException {
        synchronized (fileMonitor) {
            TokenTable tokens = getTokensToRecord();
            if (tokens.equals(recordedTokens)) {
                return;
            }
            if (content.applyUpdate(copy -> TokenFileEdits.recordTable(tokens, copy))
                    .equals(content)) {
                recordedTokens = tokens;
                return;
            }
        }
        // A paused process can hold the file's lock for any time, so waiting for it must not block readFile.
        file.updateContent(newContent -> {
            synchronized (fileMonitor) {
                // Otherwise a token that was deleted since the last read would be recorded again.
                applyContent(newContent.copyContent(newContent.revisionId()));
                TokenFileEdits.recordTable(getTokensToRecord(), newContent);
            }
        });
        readFile();
    }

    /**
     * Updates the file after a committed change, for the commands that take their secret from it. After {@link
     * #RECORDING_TIMEOUT} the update continues in the background.
     */
    void recordChange(List<Token> addedTokens) {
        // The timeout completes a copy, because runAsync skips a queued task whose own future is complete.
        CompletableFuture.runAsync(() -> writeChange(addedTokens), changeExecutor)
                .copy()
                .completeOnTimeout(null, RECORDING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void writeChange(List<Token> addedTokens) {
        try {
            writeFile();
            for (Token token : addedTokens) {
                file.storeToken(token);
            }
            readFile();
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("The token change applies, but the token file lacks it: {}", exception.toString());
        }
    }

    private void applyContent(TokenFile.Content newContent) {
        if (newContent.equals(content)) {
            return;
        }
        TokenTable edits = fileEdits.mergeTable(TokenFileEdits.findEdits(content, newContent));
        TokenTable additions = TokenFileEdits.findNewTokens(content, newContent);
        TokenTable newFileTokens = TokenFileEdits.createTable(newContent);
        fileTokens.mergeTable(newFileTokens).mergeTable(edits).entries().stream()
                .filter(token -> !newFileTokens.entries().contains(token))
                .forEach(token -> LOG.warn(
                        "Token name={} keeps its name and scope={}: the token file renames it, raises its scope, or is a copy that never had it",
                        token.name(),
                        token.scope()));
        content = newContent;
        recordedTokens = null;
        synchronized (this) {
            fileTokens = newFileTokens;
            fileEdits = edits;
            newTokens = newTokens.mergeTable(TokenTable.of(additions.entries(), edits.revokedDigests()));
            publishTokens();
        }
    }

    private TokenTable getTokensToRecord() {
        return isCaughtUp ? ledgerTokens.mergeTable(fileEdits) : fileEdits;
    }

    /** Applies the file's scopes. They can only remove rights, so they count even if the file is an outdated copy. */
    private TokenTable restrictScopes(TokenTable tokens) {
        return tokens.mergeTable(fileTokens.filterEntries(tokens::hasEntry));
    }

    /** The commands of this class have the same effect in any order, so they need no condition. */
    private static void commitCommand(LedgerClient ledgerClient, AdminCommand command) {
        LedgerClient.awaitProposal(ledgerClient.startProposal(command));
    }

    private synchronized void publishTokens() {
        boolean isLoaded = isCaughtUp;
        TokenTable tokens = isLoaded ? ledgerTokens.mergeTable(fileEdits) : newTokens;
        nodeTokens.setTokens(restrictScopes(tokens), isLoaded);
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
