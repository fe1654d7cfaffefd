package com.saltmarsh.node.gateway;

import com.saltmarsh.os.ReceiveTimestamps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.UnixChannel;

/**
 * Knows when the bytes of a connection's current read reached this machine. It is the only source of arrival times, and
 * is a buffer allocator because Netty has no other hook before a read. See journal/bid-port.md.
 */
final class ArrivalClock extends DefaultMaxMessagesRecvByteBufAllocator {
    /** Set to 1 on the listening socket, so that connections have timestamps before they are accepted. */
    static final ChannelOption<Integer> TIMESTAMP_OPTION = new IntegerUnixChannelOption(
            "SO_TIMESTAMPNS", ReceiveTimestamps.SOL_SOCKET, ReceiveTimestamps.SO_TIMESTAMPNS);

    private static final int MIN_READ_BYTES = 4 << 10;

    /** A connection gets one read per loop iteration, so that a large upload delays other connections little. */
    private static final int MAX_READ_BYTES = 32 << 10;

    private final Channel channel;
    private final ReceiveTimestamps timestamps;
    private final StallDetector stalls;
    private long arrivalNanos;

    ArrivalClock(Channel channel, ReceiveTimestamps timestamps, StallDetector stalls) {
        this.channel = channel;
        this.timestamps = timestamps;
        this.stalls = stalls;
        channel.config().setRecvByteBufAllocator(this);
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return Math.clamp(2L * lastBytesRead(), MIN_READ_BYTES, MAX_READ_BYTES);
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                recordArrival();
                return super.allocate(allocator);
            }
        };
    }

    private void recordArrival() {
        long ageNanos = channel instanceof UnixChannel socket
                ? timestamps.peekAgeNanos(socket.fd().intValue())
                : 0;
        long nowNanos = System.nanoTime();
        stalls.recordTick(nowNanos);
        arrivalNanos = stalls.getEarliestArrivalNanos(nowNanos - ageNanos);
    }
}
