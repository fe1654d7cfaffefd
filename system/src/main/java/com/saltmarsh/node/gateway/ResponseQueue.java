package com.saltmarsh.node.gateway;

import com.saltmarsh.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Writes one connection's responses in request order, and stops reading while too many are outstanding. */
final class ResponseQueue {
    private static final int MAX_PIPELINED_REQUESTS = 256;

    /** The TCP state in which the peer has acknowledged all output and its end. */
    private static final int TCP_FIN_WAIT2 = 5;

    private final DuplexChannel channel;
    private final ArrayDeque<BidExchange> exchanges = new ArrayDeque<>(2);
    private final Runnable flushTask = this::flushResponses;
    private boolean isFlushScheduled;
    private boolean isEnding;
    private @Nullable Runnable taskAfterDueResponses;

    ResponseQueue(Channel channel) {
        this.channel = (DuplexChannel) channel;
    }

    BidExchange addExchange(BidExchange.Persistence persistence, long arrivalNanos) {
        var exchange = new BidExchange(this, persistence, arrivalNanos);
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
        if (taskAfterDueResponses != null && !isResponseDue()) {
            Runnable task = taskAfterDueResponses;
            taskAfterDueResponses = null;
            runAfterWrites(channel, () -> channel.eventLoop().execute(task));
        }
    }

    /** Returns whether a response will be written without further input. */
    boolean isResponseDue() {
        return !exchanges.isEmpty() && !exchanges.element().isAwaitingBody();
    }

    /** Replaces the task that runs once {@link #isResponseDue} is false and the responses are written. */
    void runAfterDueResponses(Runnable task) {
        taskAfterDueResponses = task;
    }

    /** Returns whether the process can exit without discarding output of {@code channel}. */
    static boolean isOutputDelivered(Channel channel) {
        return !channel.isOpen()
                || (channel instanceof EpollSocketChannel socket
                        ? socket.tcpInfo().state() == TCP_FIN_WAIT2
                        : ((DuplexChannel) channel).isOutputShutdown());
    }

    /** Ends the output once every queued request is answered. Call it again when the input ends. */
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

    /**
     * Input that reaches a closed socket resets the connection, which discards the responses that are in transit. So
     * this ends only the output, and input is discarded until the caller closes too.
     */
    private void closeIfEnded() {
        if (!isEnding || !exchanges.isEmpty() || !channel.isOpen()) {
            return;
        }
        channel.config().setAutoRead(true);
        runAfterWrites(channel, this::endOutput);
    }

    private void endOutput() {
        if (!channel.isOpen()) {
            return;
        }
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            tls.closeOutbound();
        }
        // A closed TLS handler fails a write at once, so this one starts below it.
        runAfterWrites(channel.pipeline().firstContext(), () -> {
            if (channel.isInputShutdown()) {
                channel.close();
            } else if (!channel.isOutputShutdown()) {
                channel.shutdownOutput();
            }
        });
    }

    private static void runAfterWrites(ChannelOutboundInvoker output, Runnable task) {
        output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> task.run());
    }
}
