package com.saltmarsh.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alibaba.fastjson2.JSON;
import com.saltmarsh.load.BidResponseParser.BidJson;
import com.saltmarsh.load.BidResponseParser.ResponseJson;
import com.saltmarsh.load.BidResponseParser.SeatJson;
import com.saltmarsh.load.workload.GeneratedRequest;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerSocket;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;

/** A loopback server that gives {@link GeneratorWarmUp} arbitrary answers of every shape. */
final class WarmUpServer extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final List<String> NO_BID_REASONS =
            List.of("no-match", "budget", "timeout", "overload", "unavailable");

    private WarmUpServer() {}

    static ServerSocket startServer(EventLoopGroup group) throws IOException {
        return ServerSocket.bind(
                group,
                new Address("127.0.0.1", 0),
                channel -> channel.pipeline()
                        .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 16), new WarmUpServer()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        String requestId =
                JSON.parseObject(ByteBufUtil.getBytes(request.content())).getString("id");
        int variant = Math.floorMod(requestId.hashCode(), 64);
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        if (variant < NO_BID_REASONS.size()) {
            response.setStatus(HttpResponseStatus.NO_CONTENT)
                    .headers()
                    .set("X-No-Bid-Reason", NO_BID_REASONS.get(variant));
        } else {
            BidJson bid = new BidJson(
                    requestId,
                    GeneratedRequest.IMPRESSION_ID,
                    BigDecimal.valueOf(variant * 77L, variant % 4),
                    "campaign-" + variant,
                    "creative",
                    "<a href=\"/\">".repeat(variant / 4),
                    List.of("brand.example"),
                    variant % 3 == 0 ? null : "deal",
                    null,
                    null,
                    null);
            ResponseJson body = new ResponseJson(requestId, "USD", List.of(new SeatJson(List.of(bid))));
            response.content().writeCharSequence(JSON.toJSONString(body), UTF_8);
            response.headers().set("Content-Type", "application/json");
            HttpUtil.setContentLength(response, response.content().readableBytes());
        }
        context.writeAndFlush(response, context.voidPromise());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
