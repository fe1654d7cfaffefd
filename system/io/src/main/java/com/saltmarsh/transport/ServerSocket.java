package com.saltmarsh.transport;

import com.saltmarsh.os.FileDescriptors;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A listening TCP socket and the connections that it accepted. */
public final class ServerSocket implements AutoCloseable {
    private final Channel serverChannel;
    private final Set<Channel> acceptedChannels;
    private final int port;

    private ServerSocket(Channel serverChannel, Set<Channel> acceptedChannels) {
        this.serverChannel = serverChannel;
        this.acceptedChannels = acceptedChannels;
        this.port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    /** Blocks until {@code address} is bound. Port 0 selects a free port. */
    public static ServerSocket bind(EventLoopGroup group, Address address, Consumer<Channel> channelInitializer)
            throws IOException {
        Set<Channel> acceptedChannels = ConcurrentHashMap.newKeySet();
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channelFactory((ChannelFactory<ServerChannel>) EventLoops::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (acceptedChannels.size() >= FileDescriptors.MAX_CONNECTIONS) {
                            channel.close();
                            return;
                        }
                        acceptedChannels.add(channel);
                        channel.closeFuture().addListener(_ -> acceptedChannels.remove(channel));
                        channelInitializer.accept(channel);
                    }
                })
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            Throwable cause = binding.cause();
            throw new IOException(
                    "cannot listen on address=%s: %s"
                            .formatted(address, cause.getMessage() == null ? cause : cause.getMessage()),
                    cause);
        }
        return new ServerSocket(binding.channel(), acceptedChannels);
    }

    public int getPort() {
        return port;
    }

    public int getConnectionCount() {
        return acceptedChannels.size();
    }

    /** Closes only the listening socket. Outside its event loop, this waits until the port is free. */
    public void stopAccepting() {
        ChannelFuture closing = serverChannel.close();
        if (!serverChannel.eventLoop().inEventLoop()) {
            closing.awaitUninterruptibly();
        }
    }

    /** Closes the listening socket and its connections. */
    @Override
    public void close() {
        stopAccepting();
        acceptedChannels.forEach(Channel::close);
    }
}
