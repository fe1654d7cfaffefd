package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.Http2Codecs;
import com.saltmarsh.socket.DuplexSocket;
import com.saltmarsh.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A connection that speaks HTTP/2, through Netty's codec. The responses of one loop iteration share a write. */
final class Http2Connection extends HttpConnection {
    private static final byte[] NO_BYTES = {};

    private final Http2ConnectionHandler codec;
    private final PropertyKey exchangeKey;
    private final SocketChannelAdapter channel;
    private final ChannelHandlerContext context;
    private final List<Exchange> startedExchanges = new ArrayList<>();
    private long inputArrivalNanos;

    /** The requests whose response has not been written, including those that the caller has reset. */
    private int openExchangeCount;

    private boolean isFlushScheduled;
    private boolean isEnding;

    Http2Connection(BidServer server, DuplexSocket socket) {
        super(server, socket);
        codec = Http2Codecs.createBuilder(/* isServer= */ true)
                .frameListener(new FrameListener())
                .initialSettings(new Http2Settings()
                        .maxConcurrentStreams(BidServer.MAX_REQUESTS_PER_CONNECTION)
                        .maxHeaderListSize(BidServer.MAX_HEADER_BYTES)
                        .initialWindowSize(Http2Codecs.WINDOW_BYTES))
                // A load balancer resets every stream whose caller gives up. openExchangeCount bounds their work.
                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                .build();
        exchangeKey = codec.connection().newKey();
        codec.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                Exchange exchange = stream.getProperty(exchangeKey);
                if (exchange != null && exchange.reader.isAwaitingBody()) {
                    exchange.reader.discardBody();
                    closeExchange();
                }
            }
        });
        channel = new SocketChannelAdapter(server, socket, codec);
        context = channel.pipeline().context(codec);
        Http2Codecs.enlargeWindow(codec);
    }

    @Override
    public void onInput(byte[] bytes, int offset, int length, long arrivalNanos) {
        inputArrivalNanos = arrivalNanos;
        channel.readInput(bytes, offset, length);
        startedExchanges.forEach(exchange -> exchange.reader.startDeadlineTimer());
        startedExchanges.clear();
        updateBackpressure();
    }

    @Override
    public void onInputEnd() {
        stopReading();
    }

    @Override
    public void onWritable() {
        updateBackpressure();
    }

    /** Short records carry flow control, and must not wait. */
    @Override
    public boolean isOutputDue() {
        return false;
    }

    @Override
    public void onClose() {
        detachSocket();
        EventLoops.runAfterIteration(server.loop, channel::close);
    }

    @Override
    void stopReading() {
        isEnding = true;
        sendGoAway(codec.connection().remote().lastStreamCreated());
    }

    private void sendGoAway(int lastStreamId) {
        codec.goAway(context, lastStreamId, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
        scheduleFlush();
    }

    private void closeExchange() {
        openExchangeCount--;
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            EventLoops.runAfterIteration(server.loop, this::flushOutput);
        }
    }

    private void flushOutput() {
        channel.flush();
        isFlushScheduled = false;
        if (isEnding && openExchangeCount == 0) {
            channel.close();
        }
        updateBackpressure();
    }

    private void updateBackpressure() {
        socket.setReading(!channel.isOpen()
                || (openExchangeCount <= BidServer.MAX_REQUESTS_PER_CONNECTION && socket.isWritable()));
    }

    private void startExchange(Http2Stream stream, Http2Headers headers) throws Http2Exception {
        // The codec enforces the limit only after the caller has acknowledged it.
        if (codec.connection().numActiveStreams() > BidServer.MAX_REQUESTS_PER_CONNECTION) {
            throw Http2Exception.streamError(stream.id(), Http2Error.REFUSED_STREAM, "too many streams");
        }
        recordRequest();
        if (!server.isKeepAliveEnabled() && !codec.connection().goAwaySent()) {
            // This refuses no stream, because the caller may have sent more already.
            sendGoAway(Integer.MAX_VALUE);
        }
        var exchange = new Exchange(stream);
        stream.setProperty(exchangeKey, exchange);
        startedExchanges.add(exchange);
        openExchangeCount++;
        var head = new RequestHead(
                Objects.toString(headers.method(), ""),
                Objects.toString(headers.path(), ""),
                getHeader(headers, HttpHeaderNames.AUTHORIZATION),
                getHeader(headers, HttpHeaderNames.CONTENT_TYPE),
                getHeader(headers, HttpHeaderNames.CONTENT_ENCODING),
                headers.getLong(HttpHeaderNames.CONTENT_LENGTH, 0),
                headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true));
        try {
            exchange.reader.readHead(head);
            if (head.expectsContinue()) {
                exchange.writeHeaders(ResponseHead.CONTINUE.http2Headers, false);
            }
        } catch (RequestRefusal refusal) {
            exchange.reader.refuseRequest(refusal);
        }
    }

    private static @Nullable String getHeader(Http2Headers headers, CharSequence name) {
        CharSequence value = headers.get(name);
        return value == null ? null : value.toString();
    }

    private final class FrameListener extends Http2FrameAdapter {
        /** The codec calls this form for all headers, and for trailers. */
        @Override
        public void onHeadersRead(
                ChannelHandlerContext frameContext,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isLast)
                throws Http2Exception {
            Http2Stream stream = codec.connection().stream(streamId);
            if (stream.getProperty(exchangeKey) == null) {
                startExchange(stream, headers);
            }
            if (isLast) {
                readContent(stream, NO_BYTES, true);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext frameContext, int streamId, ByteBuf data, int padding, boolean isLast) {
            readContent(codec.connection().stream(streamId), ByteBufUtil.getBytes(data), isLast);
            return data.readableBytes() + padding;
        }

        private void readContent(Http2Stream stream, byte[] bytes, boolean isLast) {
            Exchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) {
                exchange.reader.readContent(bytes, 0, bytes.length, isLast);
            }
        }
    }

    private final class Exchange extends BidExchange {
        final RequestReader reader = new RequestReader(server, this);

        private final Http2Stream stream;

        Exchange(Http2Stream stream) {
            super(inputArrivalNanos);
            this.stream = stream;
        }

        @Override
        protected void writeResponse(ResponseHead head, int contentLength, byte[] body, int sentLength) {
            if (stream.state() == Http2Stream.State.CLOSED || stream.isResetSent()) {
                closeExchange();
                return;
            }
            ChannelFuture write = writeHeaders(head.http2Headers, sentLength == 0);
            if (sentLength > 0) {
                ByteBuf data = Unpooled.copiedBuffer(body, 0, sentLength);
                write = codec.encoder().writeData(context, stream.id(), data, 0, true, context.newPromise());
            }
            write.addListener(_ -> closeExchange());
        }

        ChannelFuture writeHeaders(Http2Headers headers, boolean isLast) {
            scheduleFlush();
            return codec.encoder().writeHeaders(context, stream.id(), headers, 0, isLast, context.newPromise());
        }
    }
}
