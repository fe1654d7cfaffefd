package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LedgerView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What the admin API needs from the wallet replica that serves it. Every method may be called on any thread. */
public interface WalletAccess {
    /** Completes once this replica has applied the command. After a failure the command may still be applied. */
    CompletableFuture<CommandResult> proposeCommand(AdminCommand command, Duration timeout);

    /** Completes once this replica has applied every command that was committed before the call. */
    CompletableFuture<Void> requestReadBarrier(Duration timeout);

    /**
     * Returns the start time, in epoch milliseconds, of the latest barrier or proposal that completed in this process.
     * It is 0 until the replica has caught up after its start.
     */
    long getLastQuorumMillis();

    /** Runs {@code reader} on the thread that owns this replica's ledger, without a barrier. */
    <T> CompletableFuture<T> readLedger(Function<LedgerView, T> reader);

    /** Collects the bodies of recent bid requests from the gateways. */
    CompletableFuture<List<byte[]>> requestSamples();

    LedgerHistory getHistory();

    Optional<String> findLeaderName();
}
