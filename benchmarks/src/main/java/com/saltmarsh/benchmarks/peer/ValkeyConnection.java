package com.saltmarsh.benchmarks.peer;

import com.saltmarsh.transport.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** A connection to Valkey on the caller's event loop. Any error ends the process, because it voids the measurement. */
final class ValkeyConnection {
    private static final int CRLF = ('\r' << Byte.SIZE) | '\n';

    private final Channel channel;

    /** Blocks until connected. */
    ValkeyConnection(EventLoop loop, int port, Consumer<List<RedisMessage>> arrayReplyConsumer) {
        channel = new Bootstrap()
                .group(loop)
                .channelFactory((ChannelFactory<Channel>) EventLoops::createClientChannel)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        newChannel
                                .pipeline()
                                .addLast(
                                        new RedisDecoder(),
                                        new RedisBulkStringAggregator(),
                                        new RedisArrayAggregator(Integer.MAX_VALUE, 2),
                                        new ReplyHandler(arrayReplyConsumer));
                    }
                })
                .connect(BareServer.HOST, port)
                .syncUninterruptibly()
                .channel();
    }

    /** Queues a command whose arguments are ASCII, in one buffer. */
    void writeCommand(List<String> arguments) {
        ByteBuf buffer = channel.alloc().directBuffer(16 * arguments.size() + 128);
        writeLine(buffer.writeByte('*'), Integer.toString(arguments.size()));
        for (String argument : arguments) {
            writeLine(buffer.writeByte('$'), Integer.toString(argument.length()));
            writeLine(buffer, argument);
        }
        var _ = channel.write(buffer, channel.voidPromise());
    }

    void flushCommands() {
        channel.flush();
    }

    private static void writeLine(ByteBuf buffer, String text) {
        buffer.writeCharSequence(text, StandardCharsets.US_ASCII);
        buffer.writeShort(CRLF);
    }

    private static final class ReplyHandler extends SimpleChannelInboundHandler<RedisMessage> {
        private final Consumer<List<RedisMessage>> arrayReplyConsumer;

        ReplyHandler(Consumer<List<RedisMessage>> arrayReplyConsumer) {
            this.arrayReplyConsumer = arrayReplyConsumer;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
            if (reply instanceof ArrayRedisMessage array) {
                arrayReplyConsumer.accept(array.children());
            } else if (!(reply instanceof IntegerRedisMessage)) {
                throw new IllegalStateException("Valkey reply=%s must be an array or an integer".formatted(reply));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            exceptionCaught(context, new IOException("Valkey closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            cause.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        }
    }
}
