package com.saltmarsh.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The data that the kernel has received on a connection, whether or not it was read.
 *
 * @param segmentCount the segments with data, modulo 2^32
 * @param lastDataAgeMillis the time since the last of them
 */
record TcpInputStatistics(long byteCount, int segmentCount, long lastDataAgeMillis) {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    // Offsets in Linux's struct tcp_info. Netty's EpollTcpInfo ends before the last two.
    private static final int LAST_DATA_RECV_OFFSET = 52;
    private static final int BYTES_RECEIVED_OFFSET = 128;
    private static final int DATA_SEGS_IN_OFFSET = 152;

    private static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, DATA_SEGS_IN_OFFSET + Integer.BYTES);

    /** Returns null if {@code connection} is closed or does not use epoll. */
    static @Nullable TcpInputStatistics readStatistics(Channel connection) {
        if (!(connection instanceof EpollSocketChannel && connection.isOpen())) {
            return null;
        }
        ByteBuffer info = connection.config().getOption(OPTION).order(ByteOrder.nativeOrder());
        return new TcpInputStatistics(
                info.getLong(BYTES_RECEIVED_OFFSET),
                info.getInt(DATA_SEGS_IN_OFFSET),
                Integer.toUnsignedLong(info.getInt(LAST_DATA_RECV_OFFSET)));
    }
}
