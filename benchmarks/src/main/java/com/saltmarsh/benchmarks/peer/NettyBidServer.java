package com.saltmarsh.benchmarks.peer;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.node.gateway.http.BidHandler;
import com.saltmarsh.node.gateway.http.BidServer;
import com.saltmarsh.node.gateway.http.ResponseHead;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.util.List;

/** A bid port of Netty's stock handlers, for HTTP/1.1 without pipelining, and for HTTP/2 by prior knowledge. */
@ChannelHandler.Sharable
final class NettyBidServer extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final int HTTP2_PREFACE_START = 'P' << 16 | 'R' << 8 | 'I';

    private final TokenStore tokens;
    private final BidHandler handler;

    NettyBidServer(TokenStore tokens, BidHandler handler) {
        this.tokens = tokens;
        this.handler = handler;
    }

    void listen(EventLoop loop, Address address) throws IOException {
        ServerSocket.bind(loop, address, channel -> channel.pipeline().addLast(new VersionDetector()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        var exchange = new Exchange(context);
        if (!request.uri().equals(BidServer.BID_PATH)) {
            exchange.sendError(404, "no such endpoint");
        } else if (tokens.authenticate(request.headers().get(HttpHeaderNames.AUTHORIZATION)) == null) {
            exchange.sendError(401, "the bid token is invalid");
        } else {
            handler.onBidRequest(ByteBufUtil.getBytes(request.content()), exchange);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void addHandlers(Channel channel, ChannelHandler codec) {
        channel.pipeline().addLast(codec, new HttpObjectAggregator(BidServer.MAX_BODY_BYTES), this);
    }

    private final class VersionDetector extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
            if (input.readableBytes() < 3) {
                return;
            }
            if (input.getMedium(input.readerIndex()) == HTTP2_PREFACE_START) {
                context.pipeline()
                        .addLast(
                                new FlushConsolidationHandler(256, /* consolidateWhenNoReadInProgress= */ true),
                                Http2FrameCodecBuilder.forServer().build(),
                                new Http2MultiplexHandler(new ChannelInitializer<>() {
                                    @Override
                                    protected void initChannel(Channel stream) {
                                        addHandlers(stream, new Http2StreamFrameToHttpObjectCodec(true));
                                    }
                                }));
            } else {
                addHandlers(context.channel(), new HttpServerCodec());
            }
            context.pipeline().remove(this);
        }
    }

    private static final class Exchange extends BidExchange {
        private final ChannelHandlerContext context;

        Exchange(ChannelHandlerContext context) {
            super(System.nanoTime());
            this.context = context;
        }

        @Override
        protected void writeResponse(ResponseHead head, int contentLength, byte[] body, int sentLength) {
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(head.getStatus()),
                    context.alloc().buffer(sentLength).writeBytes(body, 0, sentLength));
            head.getHeaders().forEach(header -> response.headers().add(header.getKey(), header.getValue()));
            if (head.hasContentLength()) {
                HttpUtil.setContentLength(response, contentLength);
            }
            var _ = context.writeAndFlush(response);
        }
    }
}
