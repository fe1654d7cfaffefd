package com.saltmarsh.admin;

import com.saltmarsh.http.CallerAuthorization;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.WriteOrder.TargetKind;
import com.saltmarsh.raft.RaftRequestException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Blocking access to the ledger for HTTP handlers. A refusal or a missing quorum is an {@link HttpProblem}. */
public final class LedgerClient {
    /** Has the write count that the caller read before it sent the request, and so also covers a delay in the network. */
    public static final String WRITE_COUNT_HEADER = "X-Write-Count";

    /**
     * Writes that this replica learns of within this time of a request's earliest arrival count as preceding it, as if the
     * network had been that much slower. A follower needs this to learn of the same caller's previous write.
     */
    static final Duration ARRIVAL_WINDOW = Duration.ofMillis(300);

    static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_NAMES_PER_ENTRY = 4096;

    private final WalletAccess wallet;

    public LedgerClient(WalletAccess wallet) {
        this.wallet = wallet;
    }

    /** Reads linearizably. {@code reader} runs on the wallet's event loop, so it must be brief and must not throw. */
    public <T> T readLedger(Function<Ledger, T> reader) {
        awaitReadBarrier(TIMEOUT);
        return readLocalLedger(reader);
    }

    /** Returns a linearizable private copy, which the calling thread may read for any length of time. */
    public Ledger copyLedger() {
        return new Ledger(readLedger(Ledger::captureQuerySnapshot));
    }

    /** Commits a write unless its target was written after the request arrived, and returns its result. */
    public CommandResult proposeCommand(HttpExchange exchange, AdminCommand command) {
        return proposeCommand(exchange, command, Long.MAX_VALUE);
    }

    /** No write with a number above {@code maxWriteCount} counts as preceding the request. */
    CommandResult proposeCommand(HttpExchange exchange, AdminCommand command, long maxWriteCount) {
        awaitReadBarrier(TIMEOUT);
        while (true) {
            long writeCount = Math.min(getArrivalWriteCount(exchange), maxWriteCount);
            Exchanges.requireCaller(exchange);
            var proposal = startProposal(new AdminCommand.Conditional(writeCount, command, hasCallerCount(exchange)));
            if (!isRefused(proposal, CommandResult.Reason.SUPERSEDED)
                    || Math.min(getArrivalWriteCount(exchange), maxWriteCount) <= writeCount) {
                return awaitProposal(proposal);
            }
        }
    }

    static boolean hasCallerCount(HttpExchange exchange) {
        return exchange.getHeader(WRITE_COUNT_HEADER) != null;
    }

    /** Returns the number of writes that a request may overwrite. Neither a later read nor an open socket raises it. */
    private long getArrivalWriteCount(HttpExchange exchange) {
        String header = exchange.getHeader(WRITE_COUNT_HEADER);
        return header == null
                ? wallet.getWriteCountAt(exchange.getArrivalNanos() + ARRIVAL_WINDOW.toNanos())
                : Math.min(
                        Exchanges.parseInteger(WRITE_COUNT_HEADER, header, 0, Long.MAX_VALUE),
                        wallet.getWriteCountAt(System.nanoTime()));
    }

    /** Supersedes every delayed write to the named targets. */
    void recordRefusal(TargetKind kind, List<String> names) {
        recordRefusal(kind, names, 0);
    }

    void recordRefusal(TargetKind kind, List<String> names, long importId) {
        names.stream()
                .gather(Gatherers.windowFixed(MAX_NAMES_PER_ENTRY))
                .forEach(part -> awaitProposal(startProposal(new AdminCommand.RecordWrite(kind, part, importId))));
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

    <T> T readLocalLedger(Function<Ledger, T> reader) {
        return wallet.readLedger(reader).join();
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
            throw new HttpProblem(
                    status, detail, reason == CommandResult.Reason.SUPERSEDED ? Map.of("superseded", true) : Map.of());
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
        if (index < 0) {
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
            throw new HttpProblem(503, cause.getMessage() + "; " + consequence);
        }
    }
}
