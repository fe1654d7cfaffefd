package com.saltmarsh.node.gateway;

import com.saltmarsh.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Writes one connection's responses in request order, and stops reading while too many are outstanding. */
final class ResponseQueue {
    private static final int MAX_PIPELINED_REQUESTS = 256;
    private static final int LINGER_SECONDS = 2;

    private final DuplexChannel channel;
    private final ArrayDeque<BidExchange> exchanges = new ArrayDeque<>(2);
    private final Runnable flushTask = this::flushResponses;
    private boolean isFlushScheduled;
    private boolean isEnding;

    ResponseQueue(Channel channel) {
        this.channel = (DuplexChannel) channel;
    }

    BidExchange addExchange(BidExchange.Persistence persistence) {
        var exchange = new BidExchange(this, persistence);
        exchanges.add(exchange);
        updateBackpressure();
        return exchange;
    }

    ByteBuf allocateBuffer(int byteCount) {
        return channel.alloc().directBuffer(byteCount);
    }

    void writeReadyResponses() {
        while (!exchanges.isEmpty()) {
            ByteBuf response = exchanges.element().getResponse();
            if (response == null) {
                break;
            }
            isEnding |= exchanges.remove().isLast();
            channel.write(response, channel.voidPromise());
        }
        if (exchanges.isEmpty()) {
            channel.flush();
            closeIfEnded();
        } else if (!isFlushScheduled) {
            // More responses of this connection are likely to follow in this iteration, and can share the write.
            isFlushScheduled = true;
            EventLoops.runAfterIteration(channel.eventLoop(), flushTask);
        }
        updateBackpressure();
    }

    /** Closes the connection once every queued request is answered. */
    void closeAfterResponses() {
        isEnding = true;
        closeIfEnded();
    }

    void updateBackpressure() {
        boolean canRead = exchanges.size() < MAX_PIPELINED_REQUESTS && channel.isWritable();
        if (canRead != channel.config().isAutoRead() && !isEnding) {
            channel.config().setAutoRead(canRead);
        }
    }

    private void flushResponses() {
        isFlushScheduled = false;
        channel.flush();
    }

    /** Closing with unread input would reset the connection, which can discard responses that are in transit. */
    private void closeIfEnded() {
        if (!isEnding || !exchanges.isEmpty()) {
            return;
        }
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            if (channel.isInputShutdown()) {
                channel.close();
            } else {
                channel.config().setAutoRead(true);
                channel.shutdownOutput();
                channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
            }
        });
    }
}
