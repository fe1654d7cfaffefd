package com.saltmarsh.http;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where an HTTP server listens, and its TLS context if it serves HTTPS. */
public record HttpBinding(Address address, @Nullable SslContext tlsContext) {
    /** Binds {@code address}. {@code pipelineInitializer} adds the handlers that follow TLS. */
    public ServerSocket listen(EventLoopGroup group, Consumer<ChannelPipeline> pipelineInitializer) throws IOException {
        return ServerSocket.bind(group, address, channel -> {
            if (tlsContext != null) {
                channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
            }
            pipelineInitializer.accept(channel.pipeline());
        });
    }
}
