package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.RequestTarget;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads one request of any HTTP version, and gives it to its endpoint. A refusal is sent as soon as its cause is known,
 * and the rest of the body is discarded, so that the connection stays usable.
 */
final class RequestReader implements BodyMemory.Holder {
    private final BidServer server;
    private final HttpConnection connection;
    private final BidExchange exchange;

    /** Present while an unanswered bid request lacks part of its body. */
    private @Nullable RequestBody body;

    private @Nullable Future<?> deadlineTimer;

    RequestReader(HttpConnection connection, BidExchange exchange) {
        server = connection.server;
        this.connection = connection;
        this.exchange = exchange;
    }

    /** The caller passes a refusal to {@link #refuseRequest}. */
    void readHead(RequestHead head) throws RequestRefusal {
        String path = head.target().equals(BidServer.BID_PATH)
                ? BidServer.BID_PATH
                : RequestTarget.parse(head.target()).rawPath();
        if (!path.equals(BidServer.BID_PATH)) {
            answerHealthRequest(head, path);
            return;
        }
        if (!head.method().equals("POST")) {
            throw new RequestRefusal(405, "method=" + head.method() + " must be POST");
        }
        requireToken(head, Scope.BID, "a bid token");
        body = new RequestBody(head, server.bodyMemory, this);
    }

    void readContent(byte[] bytes, int offset, int length, boolean isLast) {
        try {
            if (body != null && isLast) {
                byte[] content = body.finishBody(bytes, offset, length);
                exchange.completionNanos = connection.inputArrivalNanos;
                boolean isGzip = body.isGzip;
                discardBody();
                if (isGzip) {
                    connection.decompressionQueue.submitTask(() -> submitCompressedBody(content));
                } else {
                    server.handler.onBidRequest(content, exchange);
                }
            } else if (body != null) {
                body.appendPart(bytes, offset, length);
            }
        } catch (RequestRefusal refusal) {
            refuseRequest(refusal);
        }
    }

    /** Returns the number of bytes that it has processed. */
    private int submitCompressedBody(byte[] compressed) {
        if (getRemainingNanos() <= 0) {
            server.handler.onBodyTimeout(exchange);
            return 0;
        }
        try {
            byte[] json = RequestBody.decompressBody(compressed);
            server.handler.onBidRequest(json, exchange);
            return compressed.length + json.length;
        } catch (RequestRefusal refusal) {
            refuseRequest(refusal);
            return BidServer.MAX_BODY_BYTES;
        }
    }

    private long getRemainingNanos() {
        return exchange.getArrivalNanos() + server.timeouts.deadline().toNanos() - System.nanoTime();
    }

    boolean isAwaitingBody() {
        return body != null;
    }

    /** Call this when the available input is used up. A body that is incomplete at its deadline cannot get a bid. */
    void startDeadlineTimer() {
        if (body != null && deadlineTimer == null) {
            deadlineTimer = server.loop.schedule(this::expireBody, getRemainingNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void expireBody() {
        discardBody();
        server.handler.onBodyTimeout(exchange);
    }

    @Override
    public void evictBody() {
        discardBody();
        server.handler.onNoBid(exchange, NoBidReason.OVERLOAD);
    }

    void refuseRequest(RequestRefusal refusal) {
        discardBody();
        if (refusal.status == 204) {
            server.handler.onNoBid(exchange, NoBidReason.UNAVAILABLE);
        } else {
            server.handler.onRefusal(refusal.status);
            exchange.sendError(refusal.status, refusal.error);
        }
    }

    /** Any rest of the body is discarded as it arrives. */
    void discardBody() {
        if (body != null) {
            body.discardParts();
            body = null;
        }
        if (deadlineTimer != null) {
            deadlineTimer.cancel(false);
            deadlineTimer = null;
        }
    }

    private void requireToken(RequestHead head, Scope scope, String description) throws RequestRefusal {
        // A 401 would blame the caller for the wallet's outage, so a gateway that cannot check a token answers no-bid.
        if (!server.tokens.isConfirmed(exchange.getArrivalNanos())) {
            throw new RequestRefusal(scope == Scope.BID ? 204 : 503, TokenStore.NOT_CONFIRMED_ERROR);
        }
        Token token = server.tokens.authenticate(head.authorization());
        if (token == null || !token.scope().includes(scope)) {
            throw new RequestRefusal(401, "header Authorization must be 'Bearer TOKEN' with " + description);
        }
    }

    private void answerHealthRequest(RequestHead head, String path) throws RequestRefusal {
        boolean isHead = head.method().equals("HEAD");
        if (!HealthEndpoints.PATHS.contains(path) || !(isHead || head.method().equals("GET"))) {
            throw new RequestRefusal(404, "no such endpoint; bid requests go to POST " + BidServer.BID_PATH);
        }
        if (path.equals(HealthEndpoints.METRICS_PATH)) {
            requireToken(head, Scope.READ_ONLY, "an admin or read-only token");
        }
        Thread.startVirtualThread(() -> {
            HealthEndpoints.Response response = server.health.createResponse(path);
            ResponseHead responseHead = ResponseHead.forDocument(response.status(), response.contentType());
            int length = response.body().length;
            server.loop.execute(
                    () -> exchange.sendResponse(responseHead, length, response.body(), isHead ? 0 : length));
        });
    }
}
