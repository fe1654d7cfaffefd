package com.saltmarsh.load;

import com.saltmarsh.load.RequestBatch.PendingRequest;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection with at most one request in flight. */
final class Http1BidConnection extends BidConnection {
    private final byte[] requestHead;
    private final ByteBuf body = Unpooled.buffer(512, MAX_BODY_BYTES);
    private @Nullable PendingRequest inFlight;
    private RequestOutcome outcome = RequestOutcome.MALFORMED;
    private boolean isKeepAlive;

    Http1BidConnection(ConnectionPool pool, Channel channel, Gateway gateway) {
        super(pool, channel);
        requestHead = gateway.requestHead;
        channel.pipeline().addLast(new HttpResponseDecoder(), new ResponseHandler());
    }

    @Override
    boolean hasCapacity() {
        return inFlight == null && channel.isActive();
    }

    @Override
    void sendRequest(PendingRequest pending, WireWriter json) {
        inFlight = pending;
        String headEnd = json.size() + "\r\n\r\n";
        ByteBuf request = channel.alloc().directBuffer(requestHead.length + headEnd.length() + json.size());
        ByteBufUtil.writeAscii(request.writeBytes(requestHead), headEnd);
        channel.writeAndFlush(request.writeBytes(json.array(), 0, json.size()), channel.voidPromise());
    }

    @Override
    boolean hasRequestDueBefore(long limitNanos) {
        return inFlight != null && inFlight.getDueNanos() < limitNanos;
    }

    private void readResponse(HttpObject message, PendingRequest pending) {
        if (message instanceof HttpResponse response) {
            outcome = classifyResponse(
                    response.status().code(), response.headers().get(NO_BID_REASON));
            isKeepAlive = HttpUtil.isKeepAlive(response);
            body.clear();
        }
        if (message instanceof HttpContent content) {
            body.writeBytes(content.content());
        }
        if (message instanceof LastHttpContent) {
            inFlight = null;
            completeRequest(pending, outcome, ByteBufUtil.getBytes(body));
            if (isKeepAlive) {
                pool.releaseConnection(this);
            } else {
                pool.avoidGateway();
                channel.close();
            }
        }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (inFlight == null || message.decoderResult().isFailure()) {
                channel.close();
            } else {
                readResponse(message, inFlight);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (inFlight != null) {
                pool.completeRequest(inFlight, RequestOutcome.LOST, null);
                inFlight = null;
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeAfterFailure(cause);
        }
    }
}
