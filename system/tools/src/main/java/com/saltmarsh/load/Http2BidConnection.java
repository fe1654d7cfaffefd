package com.saltmarsh.load;

import com.saltmarsh.http.Http2Codecs;
import com.saltmarsh.load.RequestBatch.PendingRequest;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** An HTTP/2 connection. The requests of one loop iteration share a write. */
final class Http2BidConnection extends BidConnection {
    /** The least limit that RFC 9113 recommends to servers. */
    static final int MAX_STREAMS = 100;

    private final Http2Headers requestHeaders;
    private final Http2ConnectionHandler codec;
    private final ChannelHandlerContext context;
    private final Int2ObjectMap<Response> responsesByStreamId = new Int2ObjectOpenHashMap<>();
    private boolean hasSettings;
    private boolean isFlushScheduled;

    private static final class Response {
        final PendingRequest pending;
        final ByteBuf body = Unpooled.buffer(0, MAX_BODY_BYTES);
        RequestOutcome outcome = RequestOutcome.MALFORMED;

        Response(PendingRequest pending) {
            this.pending = pending;
        }
    }

    Http2BidConnection(ConnectionPool pool, Channel channel, Gateway gateway) {
        super(pool, channel);
        requestHeaders = gateway.http2Headers;
        codec = Http2Codecs.createBuilder(/* isServer= */ false)
                .frameListener(new FrameListener())
                .initialSettings(new Http2Settings().pushEnabled(false))
                .build();
        codec.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                finishStream(stream.id(), /* hasResponse= */ false);
            }

            @Override
            public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
                pool.avoidGateway();
                scheduleFlush();
            }
        });
        channel.pipeline().addLast(codec, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
                closeAfterFailure(cause);
            }
        });
        context = channel.pipeline().context(codec);
    }

    @Override
    boolean hasCapacity() {
        return hasSettings
                && channel.isActive()
                && !codec.connection().goAwayReceived()
                && responsesByStreamId.size() < getMaxStreamCount();
    }

    private int getMaxStreamCount() {
        return Math.min(MAX_STREAMS, codec.connection().local().maxActiveStreams());
    }

    @Override
    void sendRequest(PendingRequest pending, WireWriter json) {
        int streamId = codec.connection().local().incrementAndGetNextStreamId();
        responsesByStreamId.put(streamId, new Response(pending));
        if (codec.encoder()
                        .writeHeaders(context, streamId, requestHeaders, 0, false, context.newPromise())
                        .cause()
                != null) {
            finishStream(streamId, /* hasResponse= */ false);
            channel.close();
            return;
        }
        ByteBuf body = channel.alloc().directBuffer(json.size()).writeBytes(json.array(), 0, json.size());
        codec.encoder().writeData(context, streamId, body, 0, true, context.newPromise());
        scheduleFlush();
    }

    @Override
    boolean hasRequestDueBefore(long limitNanos) {
        return responsesByStreamId.values().stream().anyMatch(response -> response.pending.getDueNanos() < limitNanos);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            EventLoops.runAfterIteration(channel.eventLoop(), this::flushRequests);
        }
    }

    /** The codec has closed the answered streams by now, so their capacity is free. */
    private void flushRequests() {
        pool.releaseConnection(this);
        isFlushScheduled = false;
        channel.flush();
        if (codec.connection().goAwayReceived() && responsesByStreamId.isEmpty()) {
            channel.close();
        }
    }

    private void finishStream(int streamId, boolean hasResponse) {
        Response response = responsesByStreamId.remove(streamId);
        if (response != null) {
            completeRequest(
                    response.pending,
                    hasResponse ? response.outcome : RequestOutcome.LOST,
                    ByteBufUtil.getBytes(response.body));
            scheduleFlush();
        }
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext frameContext, Http2Settings settings) {
            if (!hasSettings) {
                hasSettings = true;
                Http2Codecs.enlargeWindow(codec);
            }
            scheduleFlush();
        }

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
            if (headers.status() != null) {
                responsesByStreamId.get(streamId).outcome = classifyResponse(
                        HttpResponseStatus.parseLine(headers.status()).code(), headers.get(NO_BID_REASON));
            }
            if (isLast) {
                finishStream(streamId, /* hasResponse= */ true);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext frameContext, int streamId, ByteBuf data, int padding, boolean isLast) {
            int byteCount = data.readableBytes();
            responsesByStreamId.get(streamId).body.writeBytes(data, data.readerIndex(), byteCount);
            if (isLast) {
                finishStream(streamId, /* hasResponse= */ true);
            }
            return byteCount + padding;
        }
    }
}
