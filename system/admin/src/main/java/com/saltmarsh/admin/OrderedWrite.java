package com.saltmarsh.admin;

import com.saltmarsh.admin.PendingWrites.Numbering;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpHandler;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteRequest;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.WriteOrder.TargetKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The write of one request, from the arrival of its headers until it is committed or dropped. */
final class OrderedWrite {
    /** Has the write count that the caller read before it sent the request, and so also covers a delay in the network. */
    private static final String WRITE_COUNT_HEADER = "X-Write-Count";
    /** Has the {@code retry_id} of the superseded attempt that the request repeats. */
    private static final String RETRY_ID_HEADER = "X-Retry-Id";

    /** How long a superseded write with a caller's count stays open. Its retry would otherwise lose each race against other writers. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMillis(200);

    /** An integer in a header has at most 18 digits. */
    private static final long WRITE_ID_BOUND = 1_000_000_000_000_000_000L;

    private static final int MAX_NAMES_PER_ENTRY = 4096;

    /** Answers a request that may write. */
    interface Handler {
        void handleWrite(HttpExchange exchange, OrderedWrite write) throws Exception;
    }

    private final LedgerClient ledgerClient;
    private final WriteNumberer numberer;
    private final HttpExchange exchange;
    private final long callerWriteCount;
    private final WriteRequest request;
    private final CompletableFuture<Numbering> pendingNumbering;
    private @Nullable Numbering numbering;
    private boolean isApplied;
    private boolean isRetryExpected;
    /** Whether a target may have this write's number. */
    private boolean isRecorded;
    /** Whether a refusal may have replaced the number of another caller's later write. */
    private boolean hidesOtherWrite;

    private OrderedWrite(LedgerClient ledgerClient, HttpExchange exchange, TargetKind kind, String campaignId) {
        this.ledgerClient = ledgerClient;
        this.numberer = ledgerClient.getWriteNumberer();
        this.exchange = exchange;
        this.callerWriteCount = parseHeader(exchange, WRITE_COUNT_HEADER, Long.MAX_VALUE);
        this.request = new WriteRequest(
                ThreadLocalRandom.current().nextLong(1, WRITE_ID_BOUND),
                kind,
                campaignId,
                parseHeader(exchange, RETRY_ID_HEADER, 0));
        this.pendingNumbering = numberer.openWrite(request, exchange.getArrivalTime());
    }

    /** Returns the handler of a route that writes targets other than campaigns. */
    static HttpHandler createHandler(LedgerClient ledgerClient, TargetKind kind, Handler handler) {
        return HttpHandler.fromPreparation(exchange -> startWrite(ledgerClient, exchange, kind, "", handler));
    }

    /** Opens the write of a request whose body may not have arrived yet, without blocking, and returns its handler. */
    static HttpHandler startWrite(
            LedgerClient ledgerClient, HttpExchange exchange, TargetKind kind, String campaignId, Handler handler) {
        var write = new OrderedWrite(ledgerClient, exchange, kind, campaignId);
        exchange.setCancellationListener(write::endWrite);
        return _ -> {
            try {
                handler.handleWrite(exchange, write);
            } finally {
                write.endWrite();
            }
        };
    }

    WriteRequest getRequest() {
        return request;
    }

    /** Waits, at the first call, for the write's number and then for the writes with lower ones. */
    Numbering awaitEarlierWrites() {
        if (numbering == null) {
            // Without a quorum this fails after one timeout, and pendingNumbering after up to two.
            ledgerClient.awaitReadBarrier(LedgerClient.TIMEOUT);
            numbering = LedgerClient.awaitQuorum(pendingNumbering, "the change is not in effect, so repeat it");
            // The earliest arrival of this caller's next request is then after this write's number.
            numberer.drainSockets();
            try {
                new WriteSequencer(ledgerClient, numberer.getClock())
                        .awaitEarlierWrites(request, numbering.writeNumber());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new HttpProblem(503, "the request was interrupted, so the change is not in effect");
            }
        }
        return numbering;
    }

    /** Commits {@code command} unless a later request has written its target, and returns its result. */
    CommandResult proposeCommand(AdminCommand command) {
        long readWriteCount = Math.min(computeReadWriteCount(command), callerWriteCount);
        ledgerClient.awaitReadBarrier(LedgerClient.TIMEOUT);
        Exchanges.requireCaller(exchange);
        var proposal = ledgerClient.startProposal(
                new AdminCommand.Conditional(readWriteCount, command, callerWriteCount, request.writeId()));
        boolean isSuperseded = LedgerClient.isRefused(proposal, CommandResult.Reason.SUPERSEDED);
        isRecorded |= !isSuperseded;
        // A retry that fails has been overtaken, so the next attempt needs a new number.
        if (isSuperseded && callerWriteCount != Long.MAX_VALUE && request.previousAttemptId() == 0) {
            isRetryExpected = true;
            throw new HttpProblem(
                    503,
                    ((CommandResult.Refused) proposal.join()).detail(),
                    Map.of("superseded", true, "retry_id", Long.toString(request.writeId())));
        }
        CommandResult result = LedgerClient.awaitProposal(proposal);
        isApplied = true;
        return result;
    }

    /** Supersedes every delayed write to the named targets, which this request answers about and does not change. */
    void recordRefusal(List<String> names) {
        long writeNumber = awaitEarlierWrites().writeNumber();
        names.stream().gather(Gatherers.windowFixed(MAX_NAMES_PER_ENTRY)).forEach(part -> {
            var command = new AdminCommand.RecordWrite(request.kind(), part, request.writeId());
            hidesOtherWrite |= computeReadWriteCount(command) < writeNumber - 1;
            isRecorded = true;
            LedgerClient.awaitProposal(ledgerClient.startProposal(command));
        });
    }

    /** Returns the highest write number that {@code command} may overwrite. The connection orders its own writes. */
    private long computeReadWriteCount(AdminCommand command) {
        Numbering ownNumbering = awaitEarlierWrites();
        long writeNumber = ownNumbering.writeNumber();
        var connectionWrites = ConnectionWrites.getInstance(exchange);
        long knownCount = connectionWrites.raiseReadWriteCount(ownNumbering.readWriteCount());
        // A retry's number can be below that of an earlier write of its connection.
        if (knownCount >= writeNumber - 1) {
            return writeNumber - 1;
        }
        return ledgerClient.readLedger(ledger -> ledger.getWriteOrder()
                        .listConflictingNumbers(request, command)
                        .filter(number -> number > knownCount && !connectionWrites.containsWrite(number))
                        .reduce(writeNumber, Math::min))
                - 1;
    }

    private void endWrite() {
        // The retry of another connection can take over the number.
        if (numbering != null && isRecorded && !hidesOtherWrite && !isRetryExpected) {
            ConnectionWrites.getInstance(exchange).addWrite(numbering.writeNumber());
        }
        if (isRetryExpected) {
            dropWriteAt(numberer.getClock().getNanos() + RETRY_TIMEOUT.toNanos());
        } else if (!isApplied) {
            numberer.dropWrite(request.writeId());
        }
    }

    private void dropWriteAt(long deadlineNanos) {
        CompletableFuture.delayedExecutor(RETRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (numberer.getClock().getNanos() - deadlineNanos >= 0) {
                        numberer.dropWrite(request.writeId());
                    } else {
                        dropWriteAt(deadlineNanos);
                    }
                });
    }

    /** Throws an {@link HttpProblem} unless the header is absent or a nonnegative integer. */
    private static long parseHeader(HttpExchange exchange, String name, long defaultValue) {
        String text = exchange.getHeader(name);
        return text == null ? defaultValue : Exchanges.parseInteger(name, text, 0, Long.MAX_VALUE);
    }
}
