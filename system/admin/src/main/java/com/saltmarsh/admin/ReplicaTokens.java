package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import java.io.IOException;
import java.time.Duration;

/** Renews a wallet replica's lease on the tokens of its ledger. Each renewal is a read barrier. */
public final class ReplicaTokens {
    /** A replica or a gateway loses up to this fraction of its token lease in an outage. */
    private static final int RENEWALS_PER_TTL = 40;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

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

    public void startRenewing() {
        restoredTokens.startMerging();
        long renewalThresholdNanos =
                leaseTtl.minus(leaseTtl.dividedBy(RENEWALS_PER_TTL)).toNanos();
        TokenThreads.startRepeating("token-lease", CHECK_INTERVAL, () -> {
            if (tokens.getStore().getRemainingNanos(System.nanoTime()) < renewalThresholdNanos) {
                renewLease();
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
