package com.saltmarsh.node.gateway;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** The HTTP/1.1 server of {@code POST /openrtb2/bid} and the health endpoints. A bid never leaves its event loop. */
public final class BidServer {
    public static final String BID_PATH = "/openrtb2/bid";
    public static final int MAX_BODY_BYTES = 256 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_INCOMPLETE_BODY_BYTES = 64 << 20;

    final TokenStore tokens;
    final HealthEndpoints health;
    final BidHandler handler;

    /** One permit for each byte that the incomplete bodies of all connections may hold. */
    final Semaphore bodyMemory = new Semaphore(MAX_INCOMPLETE_BODY_BYTES);

    private volatile boolean isKeepAliveEnabled = true;

    public BidServer(TokenStore tokens, HealthEndpoints health, BidHandler handler) {
        this.tokens = tokens;
        this.health = health;
        this.handler = handler;
    }

    public ServerSocket listen(EventLoopGroup group, HttpBinding binding) throws IOException {

        HttpDecoderConfig config =
                new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES).setMaxChunkSize(MAX_BODY_BYTES);
        return binding.listen(group, pipeline -> {
            // A caller that has shut down its output still expects the responses that it is charged for.
            pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            pipeline.addLast(
                    new HttpRequestDecoder(config), new BidRequestReader(this, new ResponseQueue(pipeline.channel())));
        });
    }

    /** Makes the next request of each connection its last. */
    public void disableKeepAlive() {
        isKeepAliveEnabled = false;
    }

    boolean isKeepAliveEnabled() {
        return isKeepAliveEnabled;
    }
}
