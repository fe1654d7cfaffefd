package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.transport.ServerIdentity;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A request to the Raft group was refused, or ended without an answer and may still take effect. */
public final class RaftRequestException extends RuntimeException {
    private final RaftError error;
    private final @Nullable String reachedAddress;

    RaftRequestException(RaftError error, String message) {
        this(error, message, null);
    }

    private RaftRequestException(RaftError error, String message, @Nullable String reachedAddress) {
        super(message, null, false, false);
        this.error = error;
        this.reachedAddress = reachedAddress;
    }

    RaftRequestException(Status status) {
        this(status.getRaftError(), String.valueOf(status.getErrorMsg()));
    }

    static RaftRequestException from(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return from(failure.getCause());
        }
        return failure instanceof RaftRequestException exception
                ? exception
                : new RaftRequestException(RaftError.EINTERNAL, failure.toString());
    }

    /** The receiver is not the leader and did nothing, so the request can be repeated. */
    static RaftRequestException createNotLeader() {
        return new RaftRequestException(RaftError.EAGAIN, "the wallet has no reachable leader");
    }

    /** The replica at {@code address} counts as down, because another one refused the connection. */
    static RaftRequestException createWrongAddressee(String address, ServerIdentity server) {
        return new RaftRequestException(
                RaftError.EHOSTDOWN, "replica=%s leads to %s".formatted(address, server), server.advertisedAddress());
    }

    /** Returns the address of the replica that answered instead of the addressee. */
    Optional<String> findReachedAddress() {
        return Optional.ofNullable(reachedAddress);
    }

    public static RaftRequestException createEntryTooLarge(int entryBytes) {
        return new RaftRequestException(
                RaftError.EREQUEST,
                "entryBytes=%d must not exceed %d".formatted(entryBytes, TermAppender.MAX_ENTRY_BYTES));
    }

    /** Returns whether an entry was not sent, and never can be. */
    public boolean isEntryTooLarge() {
        return error == RaftError.EREQUEST;
    }

    static RaftRequestException createInProgress(List<String> addedReplicas) {
        return new RaftRequestException(
                RaftError.EEXISTS,
                "replicas=%s are still copying the ledger, and the change continues; repeat the request to wait for it"
                        .formatted(addedReplicas));
    }

    /** Returns whether a change of the members has outlasted the request, and the same request waits for it again. */
    public boolean isInProgress() {
        return error == RaftError.EEXISTS;
    }

    /** Returns whether the request conflicts with the state of the group, and had no effect. */
    public boolean isInvalidRequest() {
        return error == RaftError.EINVAL;
    }

    boolean isRetryable() {
        return error == RaftError.EAGAIN || error == RaftError.EHOSTDOWN;
    }

    RaftError error() {
        return error;
    }
}
