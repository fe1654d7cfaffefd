package com.saltmarsh.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;

/** An event loop that knows its {@linkplain BusyMeter busy share}. */
final class MeteredEventLoop extends SingleThreadIoEventLoop {
    final BusyMeter meter;

    MeteredEventLoop(
            IoEventLoopGroup group, Executor executor, IoHandlerFactory factory, long intervalNanos, BusyMeter meter) {
        super(group, executor, loop -> new PacedIoHandler(factory.newHandler(loop), intervalNanos, meter));
        this.meter = meter;
    }
}
