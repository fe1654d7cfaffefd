package com.saltmarsh.http;

import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The HTTP/1.1 server of the admin API and the health endpoints. */
public final class HttpServer {
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    private HttpServer() {}

    /** Blocks until the server listens. */
    public static ServerSocket start(EventLoopGroup group, HttpBinding binding, Router router, TokenStore tokens)
            throws IOException {
        return start(group, binding, router, tokens, null);
    }

    /** Starts a server whose {@link HttpExchange#getArrivalNanos} also holds after a pause. It wakes {@code loop} often. */
    public static ServerSocket startWithArrivalClock(
            EventLoop loop, HttpBinding binding, Router router, TokenStore tokens) throws IOException {
        return start(loop, binding, router, tokens, ArrivalClock.start(loop));
    }

    private static ServerSocket start(
            EventLoopGroup group, HttpBinding binding, Router router, TokenStore tokens, @Nullable ArrivalClock clock)
            throws IOException {
        return binding.listen(group, pipeline -> {
            ArrivalClock.InputTracker tracker = clock == null ? null : clock.trackConnection(pipeline.channel());
            if (tracker != null) {
                pipeline.addFirst(tracker);
            }
            pipeline.addLast(
                    new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                    new HttpServerCodec(),
                    new FlowControlHandler(),
                    new HttpServerKeepAliveHandler(),
                    new RequestDispatcher(router, tokens, tracker));
        });
    }
}
