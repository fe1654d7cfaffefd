package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.Http2Codecs;
import com.saltmarsh.protocol.model.NoBidReason;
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
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection that speaks HTTP/2, through Netty's codec. The responses of one loop iteration share a write. */
final class Http2Connection extends HttpConnection {
    private static final byte[] NO_BYTES = {};

    private final Http2ServerCodec codec;
    private final PropertyKey exchangeKey;
    private final SocketChannelAdapter channel;
    private final ChannelHandlerContext context;
    private final List<Exchange> startedExchanges = new ArrayList<>();

    /** The requests whose response has not been written, including those that the caller has reset. */
    private int openExchangeCount;

    private boolean isFlushScheduled;
    private boolean hasUnflushedResponse;
    private boolean hasInputEnded;
    private boolean isEnding;

    Http2Connection(BidServer server, DuplexSocket socket) {
        super(server, socket);
        codec = new Http2ServerCodec(this::scheduleFlush);
        codec.decoder().frameListener(new FrameListener());
        exchangeKey = codec.connection().newKey();
        codec.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                Exchange exchange = stream.getProperty(exchangeKey);
                if (exchange != null) {
                    exchange.onStreamClosed();
                }
            }
        });
        channel = new SocketChannelAdapter(server, socket, codec);
        context = channel.pipeline().context(codec);
        Http2Codecs.enlargeWindow(codec);
    }

    @Override
    public void onInput(byte[] bytes, int offset, int length, long arrivalNanos) {
        if (codec.hasFailed()) {
            return;
        }
        inputArrivalNanos = arrivalNanos;
        channel.readInput(bytes, offset, length);
        startedExchanges.forEach(exchange -> exchange.reader.startDeadlineTimer());
        startedExchanges.clear();
        updateBackpressure();
    }

    @Override
    public void onInputEnd() {
        hasInputEnded = true;
        stopReading();
    }

    @Override
    public void onWritable() {
        updateBackpressure();
    }

    /** Short records carry flow control, and must not wait for an auction. */
    @Override
    public boolean isOutputDue() {
        return hasUnflushedResponse;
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
        if (hasInputEnded || codec.hasFailed()) {
            codec.disableFlowControl();
        }
        channel.flush();
        isFlushScheduled = false;
        hasUnflushedResponse = false;
        // Even an empty write makes a TLS socket read the record that it held back.
        server.flushOutput(socket);
        if ((isEnding || codec.hasFailed()) && openExchangeCount == 0 && channel.isOpen()) {
            codec.reportFailure();
            channel.flush();
            channel.close();
        }
        updateBackpressure();
    }

    private void updateBackpressure() {
        unsentResponses.releaseWrittenBytes();
        socket.setReading(!channel.isOpen()
                || (openExchangeCount <= BidServer.MAX_REQUESTS_PER_CONNECTION && socket.isWritable()));
    }

    private void startExchange(Http2Stream stream, Http2Headers headers) {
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
            exchange.expectsBody = !head.expectsContinue();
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
                boolean isLast) {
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
                if (exchange.uploadTimer != null) {
                    exchange.restartUploadTimer();
                }
            }
        }
    }

    private final class Exchange extends BidExchange {
        final RequestReader reader = new RequestReader(Http2Connection.this, this);

        private final Http2Stream stream;
        private boolean expectsBody = true;
        private @Nullable Future<?> uploadTimer;

        Exchange(Http2Stream stream) {
            super(inputArrivalNanos);
            this.stream = stream;
        }

        @Override
        public @Nullable NoBidReason findNoBidReason(int responseBytes) {
            // A caller that gets an error frame may drop the responses that it has not consumed yet.
            return isReset() || codec.hasFailed()
                    ? NoBidReason.UNAVAILABLE
                    : unsentResponses.findNoBidReason(responseBytes);
        }

        @Override
        public void flushResponse() {
            if (hasUnflushedResponse) {
                flushOutput();
            }
        }

        private boolean isReset() {
            return stream.state() == Http2Stream.State.CLOSED || stream.isResetSent();
        }

        @Override
        protected void writeResponse(ResponseHead head, int contentLength, byte[] body, int sentLength) {
            if (isReset()) {
                closeExchange();
                return;
            }
            ChannelFuture write = writeHeaders(head.http2Headers, sentLength == 0);
            if (sentLength > 0) {
                ByteBuf data = Unpooled.copiedBuffer(body, 0, sentLength);
                write = codec.encoder().writeData(context, stream.id(), data, 0, true, context.newPromise());
            }
            hasUnflushedResponse |= sentLength > 0;
            unsentResponses.addBytes(sentLength);
            write.addListener(_ -> {
                unsentResponses.markWritten(sentLength);
                restartUploadTimer();
                closeExchange();
            });
        }

        /** A stream that is answered before its request ends counts toward the limit on streams until it is reset. */
        void restartUploadTimer() {
            cancelUploadTimer();
            if (stream.state().remoteSideOpen()) {
                long delayNanos = expectsBody ? server.timeouts.upload().toNanos() : 0;
                uploadTimer = server.loop.schedule(this::resetStream, delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        private void cancelUploadTimer() {
            if (uploadTimer != null) {
                uploadTimer.cancel(false);
            }
        }

        private void resetStream() {
            codec.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
            scheduleFlush();
        }

        void onStreamClosed() {
            cancelUploadTimer();
            if (reader.isAwaitingBody()) {
                reader.discardBody();
                closeExchange();
            }
        }

        ChannelFuture writeHeaders(Http2Headers headers, boolean isLast) {
            scheduleFlush();
            return codec.encoder().writeHeaders(context, stream.id(), headers, 0, isLast, context.newPromise());
        }
    }
}
