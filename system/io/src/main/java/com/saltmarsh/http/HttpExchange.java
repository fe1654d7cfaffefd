package com.saltmarsh.http;

import com.saltmarsh.security.Scope;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request and its response. One thread uses it at a time. */
public final class HttpExchange {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int WRITE_TIMEOUT_SECONDS = 300;

    private final Channel channel;
    private final HttpRequest request;
    private final QueryStringDecoder uri;
    private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
    private Map<String, String> pathParameters = Map.of();
    private String tokenName = "";
    private @Nullable Scope tokenScope;
    private byte[] body = new byte[0];
    private Runnable authorizationCheck = () -> {};
    private @Nullable OutputStream responseStream;
    private boolean isResponseStarted;
    private boolean isCloseDelimited;

    HttpExchange(Channel channel, HttpRequest request) {
        this.channel = channel;
        this.request = request;
        this.uri = RequestTarget.parse(request.uri());
    }

    public String getMethod() {
        return request.method().name();
    }

    /** Returns the decoded value of a parameter of the route's path template. */
    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    public @Nullable String getQueryParameter(String name) {
        List<String> values = getQueryParameters().get(name);
        return values == null ? null : values.getLast();
    }

    public Map<String, List<String>> getQueryParameters() {
        return uri.parameters();
    }

    public @Nullable String getHeader(String name) {
        return request.headers().get(name);
    }

    public byte[] getBody() {
        return body;
    }

    /** Returns the name of the caller's token, which is empty on a public route. */
    public String getTokenName() {
        return tokenName;
    }

    /** Must not be called on a public route. */
    public Scope getTokenScope() {
        return Objects.requireNonNull(tokenScope, "tokenScope");
    }

    /** Returns false once the caller has closed the connection, as it does after a timeout. */
    public boolean isCallerConnected() {
        return channel.isActive();
    }

    /** Sets a response header, which is also sent with a problem that the handler throws later. */
    public void setHeader(String name, String value) {
        responseHeaders.set(name, value);
    }

    /** Sets the whole response, which is sent when the handler returns. */
    public void sendResponse(int status, String contentType, byte[] responseBody) {
        responseHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, responseBody.length);
        startResponse(status, contentType);
        channel.write(new DefaultHttpContent(Unpooled.wrappedBuffer(responseBody)));
    }

    /**
     * Starts a response of unknown length. Writes block while the caller reads slowly. The response ends when the
     * handler returns, not when the stream is closed. If the handler throws or the process dies, the caller cannot take
     * a part of the response for the whole: the last chunk is missing or, since HTTP/1.0 ends a response by closing the
     * connection, the connection is reset.
     */
    public OutputStream openResponseStream(int status, String contentType) {
        isCloseDelimited = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        if (isCloseDelimited) {
            setResetOnClose(true);
        } else {
            responseHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        startResponse(status, contentType);
        responseStream = new BufferedOutputStream(new ChunkOutputStream(), CHUNK_BYTES);
        return responseStream;
    }

    /**
     * Blocks until the socket has accepted all bytes of the response stream so far, and throws if the caller has closed
     * the connection. A handler calls it before it records that it has sent them.
     */
    public void awaitResponseWritten() throws IOException {
        if (responseStream != null) {
            responseStream.flush();
        }
        awaitWrite(channel.writeAndFlush(new DefaultHttpContent(Unpooled.EMPTY_BUFFER)));
    }

    public String getRawPath() {
        return uri.rawPath();
    }

    void setPathParameters(Map<String, String> pathParameters) {
        this.pathParameters = pathParameters;
    }

    void setToken(String tokenName, Scope tokenScope) {
        this.tokenName = tokenName;
        this.tokenScope = tokenScope;
    }

    void setAuthorizationCheck(Runnable authorizationCheck) {
        this.authorizationCheck = authorizationCheck;
    }

    void setBody(byte[] body) {
        this.body = body;
    }

    ChannelFuture finishResponse() throws IOException {
        if (!isResponseStarted) {
            throw new IllegalStateException("the handler of path=%s sent no response".formatted(getRawPath()));
        }
        if (isCloseDelimited) {
            awaitResponseWritten();
            setResetOnClose(false);
        } else if (responseStream != null) {
            responseStream.flush();
        }
        return channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    ChannelFuture sendProblem(HttpProblem problem) {
        if (isResponseStarted) {
            // Closing from the first handler skips the TLS close_notify, which would mark the response as complete.
            ChannelHandlerContext firstContext = channel.pipeline().firstContext();
            return firstContext == null ? channel.closeFuture() : firstContext.close();
        }
        sendResponse(problem.getStatus(), HttpProblem.CONTENT_TYPE, problem.toJson());
        return channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    private void setResetOnClose(boolean isReset) {
        channel.config().setOption(ChannelOption.SO_LINGER, isReset ? 0 : -1);
    }

    private static void awaitWrite(ChannelFuture write) throws IOException {
        if (!write.awaitUninterruptibly(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !write.isSuccess()) {
            throw new IOException("the caller stopped reading the response", write.cause());
        }
    }

    private void startResponse(int status, String contentType) {
        if (isResponseStarted) {
            throw new IllegalStateException("the handler of path=%s sent two responses".formatted(getRawPath()));
        }
        isResponseStarted = true;
        responseHeaders.set(HttpHeaderNames.CONTENT_TYPE, contentType);
        responseHeaders.set(HttpHeaderNames.DATE, HttpDate.getCurrent().text());
        channel.write(new DefaultHttpResponse(
                request.protocolVersion(), HttpResponseStatus.valueOf(status), responseHeaders.copy()));
    }

    /** Keeps one chunk in flight while the handler produces the next. */
    private final class ChunkOutputStream extends OutputStream {
        private ChannelFuture previousWrite = channel.newSucceededFuture();

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            awaitWrite(previousWrite);
            try {
                authorizationCheck.run();
            } catch (HttpProblem problem) {
                throw new IOException("token name=%s was revoked during the response".formatted(tokenName), problem);
            }
            previousWrite = channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
        }
    }
}
