package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTokensTest {
    private static final Executor EXECUTOR =
            task -> Thread.ofPlatform().daemon().start(task);

    @Test
    void finishesCallsAndAppliesEditsWhileAnotherWriterHoldsTheFileLock(@TempDir Path directory) throws Exception {
        SecretsDirectory.initialize(directory);
        var file = new TokenFile(directory);
        var wallet = new InMemoryWallet();
        var nodeTokens = new NodeTokens();
        var replica = new ReplicaTokens(file, nodeTokens);
        wallet.ledgerListener = ledger -> replica.setLedgerTokens(ledger.getTokens());
        replica.commitEdits(new LedgerClient(wallet));
        String bidHeader =
                "Bearer " + Token.findSecret(file.readTokens(), Scope.BID).orElseThrow();
        Token token = TokenFile.generateToken("agency", Scope.ADMIN);
        wallet.proposeCommand(new AdminCommand.AddToken(TokenFileEdits.createEntry(token), 0), LedgerClient.TIMEOUT)
                .join();
        var isLocked = new CompletableFuture<Boolean>();
        var isResumed = new CompletableFuture<Boolean>();
        var _ = startTask(() -> file.updateContent(_ -> {
            isLocked.complete(true);
            isResumed.join();
        }));
        isLocked.join();
        try {
            startTask(() -> replica.recordChange(List.of())).get(30, TimeUnit.SECONDS);
            // This update is still queued when its call times out.
            startTask(() -> replica.recordChange(List.of(token))).get(30, TimeUnit.SECONDS);
            assertThat(nodeTokens.getStore().authenticate(bidHeader)).isNotNull();

            Path path = directory.resolve("tokens");
            Files.writeString(path, Files.readString(path).replaceAll("(?m)^bid .*", ""));
            startTask(replica::readFile).get(30, TimeUnit.SECONDS);

            assertThat(nodeTokens.getStore().authenticate(bidHeader)).isNull();
        } finally {
            isResumed.complete(true);
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!file.readTokens().contains(token) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(10);
        }
        assertThat(file.readTokens()).contains(token).noneMatch(other -> other.scope() == Scope.BID);
    }

    private static CompletableFuture<Void> startTask(IORunnable task) {
        return CompletableFuture.runAsync(task.asRunnable(), EXECUTOR);
    }
}
