package com.saltmarsh.transport;

import com.saltmarsh.os.TimeSlices;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Creates Netty event loops and their channels: epoll on Linux, NIO elsewhere. The threads are daemons. */
public final class EventLoops {
    private EventLoops() {}

    public static EventLoopGroup createGroup(String threadName, int threadCount) {
        return createGroup(threadName, threadCount, Duration.ZERO);
    }

    private static EventLoopGroup createGroup(String threadName, int threadCount, Duration pollInterval) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), createHandlerFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new MeteredEventLoop(
                        this, executor, factory, pollInterval.toNanos(), new BusyMeter(System.nanoTime()));
            }
        };
    }

    private static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Creates event loops on the bid path, whose threads preempt other work when they wake up. */
    public static EventLoopGroup createLowLatencyGroup(String threadName, int threadCount) {
        return shortenTimeSlices(createGroup(threadName, threadCount));
    }

    /** Creates low-latency event loops that, while they are busy, poll their sockets only once per {@code pollInterval}. */
    public static EventLoopGroup createPacedGroup(String threadName, int threadCount, Duration pollInterval) {
        return shortenTimeSlices(createGroup(threadName, threadCount, pollInterval));
    }

    private static EventLoopGroup shortenTimeSlices(EventLoopGroup group) {
        group.forEach(loop ->
                loop.execute(() -> TimeSlices.trySetSlice(TimeSlices.CURRENT_THREAD, TimeSlices.EVENT_LOOP_SLICE)));
        return group;
    }

    public static EventLoop createLoop(String threadName) {
        return createGroup(threadName, 1).next();
    }

    /** Returns the share of the last 20 ms in which {@code loop} had work. This class must have created it. Any thread may call this. */
    public static double getBusyShare(EventLoop loop) {
        return ((MeteredEventLoop) loop).meter.getBusyShare();
    }

    /** Runs {@code task} once the loop has handled its ready sockets and tasks, before it waits for more. */
    public static void runAfterIteration(EventLoop loop, Runnable task) {
        if (!loop.isShuttingDown()) {
            ((SingleThreadEventLoop) loop).executeAfterEventLoopIteration(task);
        }
    }

    static ServerSocketChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    public static SocketChannel createClientChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }
}
