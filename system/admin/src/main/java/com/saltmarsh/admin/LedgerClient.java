package com.saltmarsh.admin;

import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.http.CallerAuthorization;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.raft.RaftRequestException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Blocking access to the ledger for HTTP handlers. A refusal or a missing quorum is an {@link HttpProblem}. */
public final class LedgerClient {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final WalletAccess wallet;

    public LedgerClient(WalletAccess wallet) {
        this.wallet = wallet;
    }

    /** Reads linearizably. {@code reader} runs on the wallet's event loop, so it must be brief and must not throw. */
    public <T> T readLedger(Function<LedgerView, T> reader) {
        awaitReadBarrier(TIMEOUT);
        return readLocalLedger(reader);
    }

    /** Returns a linearizable private copy, which the calling thread may read for any length of time. */
    public Ledger copyLedger() {
        return new Ledger(readLedger(LedgerView::captureQuerySnapshot));
    }

    /** Waits for {@code proposal}, and returns whether the ledger refused it for {@code reason}. */
    static boolean isRefused(CompletableFuture<CommandResult> proposal, CommandResult.Reason reason) {
        return proposal.handle(
                        (result, _) -> result instanceof CommandResult.Refused refusal && refusal.reason() == reason)
                .join();
    }

    LedgerHistory getHistory() {
        return wallet.getHistory();
    }

    void awaitReadBarrier(Duration timeout) {
        var _ = awaitQuorum(wallet.requestReadBarrier(timeout), "this replica cannot confirm that its data is current");
        CallerAuthorization.repeatCheck();
    }

    <T> T readLocalLedger(Function<LedgerView, T> reader) {
        return wallet.readLedger(reader).join();
    }

    /** Commits {@code command}, unless the caller's token was revoked. The command must carry its own preconditions. */
    CommandResult commitCommand(AdminCommand command) {
        awaitReadBarrier(TIMEOUT);
        return awaitProposal(startProposal(command));
    }

    CompletableFuture<CommandResult> startProposal(AdminCommand command) {
        return wallet.proposeCommand(command, TIMEOUT);
    }

    static CommandResult awaitProposal(CompletableFuture<CommandResult> proposal) {
        CommandResult result = awaitQuorum(proposal, "the change may or may not take effect, so repeat it");
        if (result instanceof CommandResult.Refused(var reason, var detail)) {
            int status = switch (reason) {
                case NOT_FOUND -> 404;
                case VERSION_MISMATCH, DEFINITION_CHANGED -> 412;
                case IMPORT_INCOMPLETE, SUPERSEDED -> 503;
                default -> 409;
            };
            throw new HttpProblem(status, detail);
        }
        return result;
    }

    /** Returns the index of a campaign after a read barrier. An index never changes. */
    int requireCampaignIndex(String campaignId) {
        awaitReadBarrier(TIMEOUT);
        return requireLocalCampaignIndex(campaignId);
    }

    int requireLocalCampaignIndex(String campaignId) {
        int index = readLocalLedger(ledger -> ledger.getCampaigns().findIndex(campaignId));
        if (index < 0 || ListCodec.isListEntryId(campaignId)) {
            throw new HttpProblem(404, "no campaign has id=" + campaignId);
        }
        return index;
    }

    static <T> T awaitQuorum(CompletableFuture<T> future, String consequence) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            Throwable cause = exception.getCause() == null ? exception : exception.getCause();
            if (cause instanceof RaftRequestException refusal && refusal.isEntryTooLarge()) {
                throw new HttpProblem(
                        413,
                        "the change is too large for one commit, and has no effect: %s; divide it, such as a prune by earlier cutoffs"
                                .formatted(cause.getMessage()));
            }
            String description = cause instanceof TimeoutException
                    ? "the request timed out in this replica"
                    : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            throw new HttpProblem(503, description + "; " + consequence);
        }
    }
}
