package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Renews a wallet replica's lease on the tokens of its ledger. Each renewal is a read barrier, which costs the group about as
 * many packets as a commit, so it is the replica's only periodic one. See journal/background-cpu.md.
 */
public final class ReplicaTokens {
    /** A replica or a gateway loses up to this fraction of its token lease in an outage. */
    private static final int RENEWALS_PER_TTL = 40;

    private static final Duration MAX_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private final LedgerClient ledgerClient;
    private final NodeTokens tokens;
    private final Duration leaseTtl;
    private final TokenMigration migration;
    private final RestoredTokens restoredTokens;

    public ReplicaTokens(
            WalletAccess wallet,
            NodeTokens tokens,
            Duration leaseTtl,
            TokenMigration migration,
            RestoredTokens restoredTokens) {
        this.ledgerClient = new LedgerClient(wallet);
        this.tokens = tokens;
        this.leaseTtl = leaseTtl;
        this.migration = migration;
        this.restoredTokens = restoredTokens;
    }

    /** {@code barrierListener} runs after each renewal, and gets the {@link System#nanoTime} before its barrier. */
    public void startRenewing(LongConsumer barrierListener) {
        restoredTokens.startMerging();
        Duration interval = Collections.min(List.of(leaseTtl.dividedBy(RENEWALS_PER_TTL), MAX_INTERVAL));
        TokenThreads.startRepeating("token-lease", RETRY_INTERVAL, () -> {
            long startNanos = System.nanoTime();
            renewLease();
            barrierListener.accept(startNanos);
            if (tokens.getStore().getRemainingNanos(System.nanoTime()) > 0) {
                LockSupport.parkNanos(
                        startNanos + interval.minus(RETRY_INTERVAL).toNanos() - System.nanoTime());
            }
        });
    }

    /** The lease counts from before the barrier, so it ends at most one TTL after any revocation that this replica lacks. */
    void renewLease() throws IOException {
        long startNanos = System.nanoTime();
        ledgerClient.awaitReadBarrier(LedgerClient.TIMEOUT);
        migration.commitTokens(ledgerClient);
        // A ledger of release 0.1.0 has no token until some replica has migrated its file.
        if (restoredTokens.isComplete() && !tokens.getTable().equals(TokenTable.EMPTY)) {
            tokens.getStore().extendLease(startNanos + leaseTtl.toNanos());
        }
    }
}
