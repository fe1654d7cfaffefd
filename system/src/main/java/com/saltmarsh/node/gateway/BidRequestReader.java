package com.saltmarsh.node.gateway;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.RequestTarget;
import com.saltmarsh.node.gateway.BidExchange.Persistence;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the requests of one connection. A refusal is sent as soon as its cause is known, and the rest of the body is
 * discarded, so that the connection stays usable.
 */
final class BidRequestReader extends ChannelInboundHandlerAdapter implements BodyMemory.Holder {
    private static final Logger LOG = LoggerFactory.getLogger(BidRequestReader.class);

    private final BidServer server;
    private final TimedRequestDecoder decoder;
    private final ResponseQueue responses;
    private final RequestBody body;

    /** The unanswered request whose body is being read. */
    private @Nullable BidExchange incompleteExchange;

    private boolean hasReadLastRequest;
    private @Nullable Future<?> uploadTimer;

    /** The idle checks since the last request. */
    private int idleCheckCount;

    BidRequestReader(BidServer server, TimedRequestDecoder decoder, ResponseQueue responses, BodyMemory bodyMemory) {
        this.server = server;
        this.decoder = decoder;
        this.responses = responses;
        this.body = new RequestBody(bodyMemory, this);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        long idleNanos = server.timeouts.idle().toNanos();
        Future<?> idleCheck = context.executor()
                .scheduleWithFixedDelay(() -> closeIfIdle(context), idleNanos, idleNanos, TimeUnit.NANOSECONDS);
        context.channel().closeFuture().addListener(_ -> idleCheck.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest request) {
                readHeaders(context, request);
            } else {
                readContent((HttpContent) message);
            }
        } catch (RequestRefusal refusal) {
            refuseRequest(refusal.status, refusal.error);
        } finally {
            if (message instanceof HttpContent content) {
                content.release();
            }
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        scheduleUploadTimeout(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        responses.updateBackpressure();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
            endConnection(400, "the body is incomplete");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        hasReadLastRequest = true;
        incompleteExchange = null;
        body.discardParts();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing HTTP connection from address={}", context.channel().remoteAddress(), cause);
        endConnection(400, "the request cannot be read");
    }

    private void readHeaders(ChannelHandlerContext context, HttpRequest request) throws RequestRefusal {
        if (hasReadLastRequest) {
            return;
        }
        idleCheckCount = 0;
        try {
            String path = request.uri().equals(BidServer.BID_PATH)
                    ? BidServer.BID_PATH
                    : RequestTarget.parse(request).rawPath();
            if (request.decoderResult().isFailure()) {
                throw new RequestRefusal(400, "the HTTP request line or a header is malformed or too long");
            } else if (!path.equals(BidServer.BID_PATH)) {
                answerHealthRequest(context, request, path);
                return;
            }
            checkBidRequest(request);
        } catch (RequestRefusal refusal) {
            incompleteExchange = addExchange(request);
            if (!request.decoderResult().isFailure() && !HttpUtil.is100ContinueExpected(request)) {
                throw refusal;
            }
            // It is unknown whether a body follows, and so where the next request starts.
            endConnection(refusal.status, refusal.error);
            return;
        }
        if (HttpUtil.is100ContinueExpected(request)) {
            responses
                    .addExchange(Persistence.DEFAULT, decoder.getArrivalNanos())
                    .sendContinue();
        }
        incompleteExchange = addExchange(request);
        incompleteExchange.setAwaitingBody(true);
    }

    private void checkBidRequest(HttpRequest request) throws RequestRefusal {
        if (!request.method().equals(HttpMethod.POST)) {
            throw new RequestRefusal(405, "method=" + request.method() + " must be POST");
        }
        requireToken(request, Scope.BID, "a bid token");
        body.readHeaders(request);
    }

    private void requireToken(HttpRequest request, Scope scope, String description) throws RequestRefusal {
        if (!server.tokens.isLoaded()) {
            throw new RequestRefusal(scope == Scope.BID ? 204 : 503, TokenStore.NOT_LOADED_ERROR);
        }
        Token token = server.tokens.authenticate(request.headers().get(HttpHeaderNames.AUTHORIZATION));
        if (token == null || !token.scope().includes(scope)) {
            throw new RequestRefusal(401, "header Authorization must be 'Bearer TOKEN' with " + description);
        }
    }

    private BidExchange addExchange(HttpRequest request) {
        hasReadLastRequest = !HttpUtil.isKeepAlive(request) || !server.isKeepAliveEnabled();
        if (hasReadLastRequest) {
            return responses.addExchange(Persistence.CLOSE, decoder.getArrivalNanos());
        }
        return responses.addExchange(
                request.protocolVersion().isKeepAliveDefault() ? Persistence.DEFAULT : Persistence.EXPLICIT_KEEP_ALIVE,
                decoder.getArrivalNanos());
    }

    private void readContent(HttpContent content) throws RequestRefusal {
        if (content.decoderResult().isFailure()) {
            endConnection(400, "the chunked body is malformed");
        } else if (incompleteExchange != null && content instanceof LastHttpContent) {
            byte[] json = body.finishBody(content.content());
            server.handler.onBidRequest(json, takeIncompleteExchange());
        } else if (incompleteExchange != null) {
            body.appendPart(content.content());
        }
    }

    private void answerHealthRequest(ChannelHandlerContext context, HttpRequest request, String path)
            throws RequestRefusal {
        boolean isHead = request.method().equals(HttpMethod.HEAD);
        if (!HealthEndpoints.PATHS.contains(path)
                || !(isHead || request.method().equals(HttpMethod.GET))) {
            throw new RequestRefusal(404, "no such endpoint; bid requests go to POST " + BidServer.BID_PATH);
        }
        if (path.equals(HealthEndpoints.METRICS_PATH)) {
            requireToken(request, Scope.READ_ONLY, "an admin or read-only token");
        }
        BidExchange exchange = addExchange(request);
        Thread.startVirtualThread(() -> {
            HealthEndpoints.Response response = server.health.createResponse(path);
            context.executor()
                    .execute(() ->
                            exchange.sendDocument(response.status(), response.contentType(), response.body(), isHead));
        });
    }

    /** Refuses the incomplete request, if there is one, and reads no further request. */
    private void endConnection(int status, String error) {
        hasReadLastRequest = true;
        if (incompleteExchange == null) {
            responses.closeAfterResponses();
        } else {
            incompleteExchange.markLast();
            refuseRequest(status, error);
        }
    }

    /** Starts no further request, and ends the connection after the responses. */
    void stopReading() {
        hasReadLastRequest = true;
        if (incompleteExchange != null) {
            incompleteExchange.markLast();
        }
        responses.closeAfterResponses();
    }

    @Override
    public void evictBody() {
        server.handler.onNoBid(takeIncompleteExchange(), NoBidReason.OVERLOAD);
    }

    private void refuseRequest(int status, String error) {
        if (status == 204) {
            server.handler.onNoBid(takeIncompleteExchange(), NoBidReason.UNAVAILABLE);
        } else {
            server.handler.onRefusal(status);
            takeIncompleteExchange().sendError(status, error);
        }
    }

    /** Any rest of the request's body is discarded as it arrives. */
    private BidExchange takeIncompleteExchange() {
        BidExchange exchange = Objects.requireNonNull(incompleteExchange);
        incompleteExchange = null;
        exchange.setAwaitingBody(false);
        body.discardParts();
        return exchange;
    }

    /** Restarts the timer of a request that has begun to arrive. */
    private void scheduleUploadTimeout(ChannelHandlerContext context) {
        if (uploadTimer != null) {
            uploadTimer.cancel(false);
            uploadTimer = null;
        }
        if (!decoder.isInsideRequest() || (hasReadLastRequest && incompleteExchange == null)) {
            return;
        }
        long remainingNanos = incompleteExchange != null
                ? decoder.getArrivalNanos() + server.timeouts.deadline().toNanos() - System.nanoTime()
                : server.timeouts.upload().toNanos();
        uploadTimer = context.executor().schedule(() -> expireUpload(context), remainingNanos, TimeUnit.NANOSECONDS);
    }

    private void expireUpload(ChannelHandlerContext context) {
        if (incompleteExchange != null) {
            server.handler.onBodyTimeout(takeIncompleteExchange());
        } else if (context.channel().config().isAutoRead()) {
            stopReading();
        }
        scheduleUploadTimeout(context);
    }

    /** The second check follows a whole period without a request, and the third a whole period for reading. */
    private void closeIfIdle(ChannelHandlerContext context) {
        idleCheckCount++;
        if (idleCheckCount == 2) {
            stopReading();
        } else if (idleCheckCount > 2) {
            context.close();
        }
    }
}
