package com.saltmarsh.node.gateway;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.RequestTarget;
import com.saltmarsh.node.gateway.BidExchange.Persistence;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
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
final class BidRequestReader extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(BidRequestReader.class);
    private static final int IDLE_CHECK_MINUTES = 10;

    private final BidServer server;
    private final ResponseQueue responses;
    private final RequestBody body;

    /** The unanswered request whose body is being read. */
    private @Nullable BidExchange incompleteExchange;

    private boolean hasReadLastRequest;
    private boolean isIdle = true;

    BidRequestReader(BidServer server, ResponseQueue responses) {
        this.server = server;
        this.responses = responses;
        this.body = new RequestBody(server.bodyMemory);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Future<?> idleCheck = context.executor()
                .scheduleWithFixedDelay(
                        () -> closeIfIdle(context), IDLE_CHECK_MINUTES, IDLE_CHECK_MINUTES, TimeUnit.MINUTES);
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
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        responses.updateBackpressure();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endConnection(400, "the body is incomplete");
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        body.discardParts();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing HTTP connection from address={}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private void readHeaders(ChannelHandlerContext context, HttpRequest request) throws RequestRefusal {
        if (hasReadLastRequest) {
            return;
        }
        isIdle = false;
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
            responses.addExchange(Persistence.DEFAULT).sendContinue();
        }
        incompleteExchange = addExchange(request);
    }

    private void checkBidRequest(HttpRequest request) throws RequestRefusal {
        if (!request.method().equals(HttpMethod.POST)) {
            throw new RequestRefusal(405, "method=" + request.method() + " must be POST");
        }
        requireToken(request, Scope.BID, "a bid token");
        body.readHeaders(request);
    }

    private void requireToken(HttpRequest request, Scope scope, String description) throws RequestRefusal {
        Token token = server.tokens.authenticate(request.headers().get(HttpHeaderNames.AUTHORIZATION));
        if (token == null || !token.scope().includes(scope)) {
            throw new RequestRefusal(401, "header Authorization must be 'Bearer TOKEN' with " + description);
        }
    }

    private BidExchange addExchange(HttpRequest request) {
        hasReadLastRequest = !HttpUtil.isKeepAlive(request) || !server.isKeepAliveEnabled();
        if (hasReadLastRequest) {
            return responses.addExchange(Persistence.CLOSE);
        }
        return responses.addExchange(
                request.protocolVersion().isKeepAliveDefault() ? Persistence.DEFAULT : Persistence.EXPLICIT_KEEP_ALIVE);
    }

    private void readContent(HttpContent content) throws RequestRefusal {
        BidExchange exchange = incompleteExchange;
        if (content.decoderResult().isFailure()) {
            endConnection(400, "the chunked body is malformed");
        } else if (exchange != null && content instanceof LastHttpContent) {
            byte[] json = body.finishBody(content.content());
            incompleteExchange = null;
            server.handler.onBidRequest(json, exchange);
        } else if (exchange != null) {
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

    private void refuseRequest(int status, String error) {
        BidExchange exchange = Objects.requireNonNull(incompleteExchange);
        incompleteExchange = null;
        body.discardParts();
        server.handler.onRefusal(status);
        if (status == 204) {
            exchange.sendNoBid(NoBidReason.OVERLOAD);
        } else {
            exchange.sendError(status, error);
        }
    }

    private void closeIfIdle(ChannelHandlerContext context) {
        if (isIdle) {
            context.close();
        }
        isIdle = true;
    }
}
