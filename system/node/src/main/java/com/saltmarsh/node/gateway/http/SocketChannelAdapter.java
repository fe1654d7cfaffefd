package com.saltmarsh.node.gateway.http;

import com.saltmarsh.socket.DuplexSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a Netty codec over a {@link DuplexSocket}. Closing the channel ends the socket's output. */
final class SocketChannelAdapter extends EmbeddedChannel {
    private static final Logger LOG = LoggerFactory.getLogger(SocketChannelAdapter.class);
    private static final ByteBufAllocator HEAP_ALLOCATOR = new UnpooledByteBufAllocator(/* preferDirect= */ false);

    private final BidServer server;
    private final DuplexSocket socket;

    SocketChannelAdapter(BidServer server, DuplexSocket socket, ChannelHandler codec) {
        this.server = server;
        this.socket = socket;
        config().setAllocator(HEAP_ALLOCATOR);
        closeFuture().addListener(_ -> {
            // A close may follow a write inside doWrite.
            server.flushOutput(socket);
            socket.endOutput();
        });
        pipeline().addLast(codec, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                LOG.debug("Ending an HTTP/2 connection", cause);
                context.close();
            }
        });
    }

    void readInput(byte[] bytes, int offset, int length) {
        if (isOpen()) {
            writeInbound(alloc().heapBuffer(length).writeBytes(bytes, offset, length));
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer messages) throws Exception {
        super.doWrite(messages);
        server.flushOutput(socket);
    }

    @Override
    protected void handleOutboundMessage(Object message) {
        ByteBuf buffer = (ByteBuf) message;
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        server.outputBuffer.writeRaw(bytes, 0, bytes.length);
    }
}
