package com.saltmarsh.http;

import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;

/** The HTTP/1.1 server of the admin API and the health endpoints. */
public final class HttpServer {
    /** A single sign-on proxy adds cookies and tokens of several KiB each. */
    static final int MAX_HEADER_BYTES = 64 << 10;

    private static final int IDLE_TIMEOUT_SECONDS = 300;

    private HttpServer() {}

    /** Blocks until the server listens. */
    public static ServerSocket start(EventLoopGroup group, HttpBinding binding, Router router, TokenStore tokens)
            throws IOException {
        return binding.listen(group, pipeline -> {
            pipeline.addLast(
                    new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                    // Reading pauses while a request is served, which bounds the depth. The codec would close the
                    // connection.
                    new HttpServerCodec(
                            new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES),
                            /* maxPipelineDepth= */ Integer.MAX_VALUE),
                    new FlowControlHandler(),
                    new HttpServerKeepAliveHandler(),
                    new RequestDispatcher(router, tokens));
        });
    }
}
