package com.saltmarsh.http;

import com.saltmarsh.http.Router.Route;
import com.saltmarsh.security.TokenStore;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection, one request at a time. A request is routed and authorized from its headers alone, and the
 * body of a refused request is discarded as it arrives. The caller decides how long the body and a streamed response
 * take, so the authorization is repeated after the body and before each chunk.
 */
final class RequestDispatcher extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);

    private record AcceptedRequest(
            HttpExchange exchange, Route route, ContentCoding coding, ByteArrayOutputStream body) {}

    private final Router router;
    private final TokenStore tokens;
    private @Nullable AcceptedRequest acceptedRequest;

    /** Sends the refusal of the current request once its body has ended. */
    private @Nullable Runnable pendingRefusal;

    RequestDispatcher(Router router, TokenStore tokens) {
        super(HttpObject.class);
        this.router = router;
        this.tokens = tokens;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            readHeaders(context, request);
        } else if (message.decoderResult().isFailure()) {
            context.close();
        } else {
            readContent(context, (HttpContent) message);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && context.channel().config().isAutoRead()) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing HTTP connection from address={}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private void readHeaders(ChannelHandlerContext context, HttpRequest request) {
        var exchange = new HttpExchange(context.channel(), request);
        boolean isContinueExpected = HttpUtil.is100ContinueExpected(request);
        try {
            Route route = selectRoute(exchange, request);
            acceptedRequest = new AcceptedRequest(
                    exchange, route, ContentCoding.parseHeader(exchange), new ByteArrayOutputStream());
            if (isContinueExpected) {
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        } catch (HttpProblem problem) {
            if (isContinueExpected || request.decoderResult().isFailure()) {
                exchange.setHeader("Connection", "close");
                exchange.sendProblem(problem);
            } else {
                refuseAfterBody(context, exchange, problem);
            }
        }
    }

    private Route selectRoute(HttpExchange exchange, HttpRequest request) {
        if (request.decoderResult().cause() instanceof TooLongHttpHeaderException) {
            throw new HttpProblem(431, "the request's headers exceed maxHeaderBytes=" + HttpServer.MAX_HEADER_BYTES);
        }
        if (request.decoderResult().isFailure()) {
            throw new HttpProblem(400, "the request line is malformed or too long, or a header is malformed");
        }
        try {
            Route route = router.selectRoute(exchange, tokens);
            if (HttpUtil.getContentLength(request, 0L) > route.maxBodyBytes()) {
                throw createTooLargeProblem(route);
            }
            // Decodes the query now, so that a bad escape is the caller's error and not the handler's.
            var _ = exchange.getQueryParameters();
            return route;
        } catch (IllegalArgumentException exception) {
            throw new HttpProblem(400, "the request target is malformed: " + exception.getMessage());
        }
    }

    private void readContent(ChannelHandlerContext context, HttpContent content) {
        AcceptedRequest request = acceptedRequest;
        if (request != null) {
            if (content.content().readableBytes()
                    > request.route().maxBodyBytes() - request.body().size()) {
                refuseAfterBody(context, request.exchange(), createTooLargeProblem(request.route()));
            } else {
                request.body().writeBytes(ByteBufUtil.getBytes(content.content()));
            }
        }
        if (!(content instanceof LastHttpContent)) {
            return;
        }
        Runnable refusal = pendingRefusal;
        acceptedRequest = null;
        pendingRefusal = null;
        context.channel().config().setAutoRead(false);
        if (refusal != null) {
            refusal.run();
        } else if (request != null) {
            Thread.ofVirtual()
                    .name("http-handler")
                    .start(() -> resumeReadingAfter(context, runHandler(context, request)));
        }
    }

    private void refuseAfterBody(ChannelHandlerContext context, HttpExchange exchange, HttpProblem problem) {
        acceptedRequest = null;
        pendingRefusal = () -> resumeReadingAfter(context, exchange.sendProblem(problem));
    }

    private ChannelFuture runHandler(ChannelHandlerContext context, AcceptedRequest request) {
        HttpExchange exchange = request.exchange();
        try {
            Runnable authorizationCheck = () -> router.selectRoute(exchange, tokens);
            exchange.setBody(request.coding()
                    .decodeBody(request.body().toByteArray(), request.route().maxBodyBytes()));
            authorizationCheck.run();

            exchange.setAuthorizationCheck(authorizationCheck);
            return ScopedValue.where(CallerAuthorization.CHECK, authorizationCheck)
                    .call(() -> {
                        request.route().handler().handle(exchange);
                        return exchange.finishResponse();
                    });
        } catch (HttpProblem problem) {
            return exchange.sendProblem(problem);
        } catch (Exception exception) {
            if (context.channel().isActive()) {
                LOG.error("Request method={} path={} failed", exchange.getMethod(), exchange.getRawPath(), exception);
            }
            return exchange.sendProblem(new HttpProblem(500, "internal error; the node's log has the cause"));
        }
    }

    private void resumeReadingAfter(ChannelHandlerContext context, ChannelFuture response) {
        response.addListener(
                _ -> context.executor().execute(() -> context.channel().config().setAutoRead(true)));
    }

    private static HttpProblem createTooLargeProblem(Route route) {
        return new HttpProblem(413, "the request body exceeds maxBodyBytes=" + route.maxBodyBytes());
    }
}
