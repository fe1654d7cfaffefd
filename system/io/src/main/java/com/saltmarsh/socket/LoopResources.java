package com.saltmarsh.socket;

import com.saltmarsh.os.TimestampedReceiver;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** What the sockets of one listener share. An idle socket therefore holds no buffer. */
final class LoopResources {
    /** A socket gets one read per turn, so that a large upload delays other sockets little. */
    private static final int MAX_READ_BYTES = 32 << 10;

    private static final int MAX_SEND_BYTES = 64 << 10;

    final IoEventLoop loop;
    final SocketReader reader;
    final byte[] input = new byte[MAX_READ_BYTES];
    final TimestampedReceiver receiver = new TimestampedReceiver(input);
    final ByteBuffer output = ByteBuffer.allocateDirect(MAX_SEND_BYTES);
    StallDetector stalls = new StallDetector(System.nanoTime());

    LoopResources(EventLoop loop, BooleanSupplier hasLastingBacklog) {
        this.loop = (IoEventLoop) loop;
        reader = new SocketReader(loop, hasLastingBacklog);
    }
}
